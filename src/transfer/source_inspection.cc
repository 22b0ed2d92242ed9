#include "transfer/source_inspection.h"

#include <tuple>

#include "transfer/source_reader.h"

namespace roamlink {

Inspection inspect_record(FileSystem& file_system, const TransferRecord& record,
                          bool is_submission) {
  if (record.kind == TransferKind::kStream) return {record};
  const TransferResult<TransferRecord> source = inspect_source(file_system, record);
  // The receiver's answer decides whether a queued resubmission needs its source.
  if (!source && record.is_resubmitted && !is_submission) return {record};
  if (!source) return {record, source.error()};
  const bool is_replaceable = !record.is_inspected || (is_submission && !record.is_offered);
  if (!is_replaceable && std::tie(source->kind, source->size, source->source_stamp) !=
                             std::tie(record.kind, record.size, record.source_stamp)) {
    return {record, TransferError{TransferFailure::kSourceChanged}};
  }
  return {*source};
}

}  // namespace roamlink
