#include "registry/operator_requests.h"

#include "registry/tombstone.h"

namespace roamlink {
namespace {

using replication::PageEnd;

replication::CertificatePage build_certificate_page(
    const ReplicaContext& context, const replication::CertificatePageRequest& request) {
  replication::CertificatePage page{
      .request_id = request.request_id,
      .start_id = context.start_id,
      .begin_cursor = request.start_id == context.start_id ? request.cursor : 0,
      .end_cursor = context.table.get_last_sequence(),
      .end = PageEnd::kLog};
  for (const RecordEntry& entry : context.table.get_changes(page.begin_cursor)) {
    if (!entry.record ||
        (request.stripe &&
         to_underlying(entry.record->get_device()) % kCertificateStripeCount != *request.stripe)) {
      continue;
    }
    page.certificates.push_back(entry.record->get_view().certificate);
    if (page.certificates.size() < kMaxPageCertificateCount) continue;
    page.end_cursor = entry.sequence;
    page.end = PageEnd::kBurst;
    break;
  }
  return page;
}

/// Returns as many of the overwritten certificates of `device` that are not revoked as fit the
/// content of a record.
Bytes list_overwritten_certificates(const ReplicaContext& context, DeviceId device) {
  Bytes certificates;
  for (const DeviceId id : context.table.get_tombstone_ids(device)) {
    const ByteView encoded = context.table.find_entry(id)->record->get_view().certificate;
    const std::optional<Certificate> certificate = decode_certificate(encoded);
    if (certificate && !context.pool.get_map()->is_revoked(*certificate) &&
        certificates.size() + encoded.size() <= kMaxRecordContentSize) {
      certificates.insert(certificates.end(), encoded.begin(), encoded.end());
    }
  }
  return certificates;
}

}  // namespace

void answer_operator_request(ReplicaContext& context, const Synchronizer& synchronizer,
                             const Route& route, const ReplicationMessage& message, TimePoint now) {
  if (const auto* read = std::get_if<replication::Read>(&message)) {
    replication::ReadReply reply{.request_id = read->request_id};
    const Bytes certificates = list_overwritten_certificates(context, read->device);
    if (const RecordEntry* entry = context.table.find_entry(read->device)) {
      reply.newer_record = entry->get_view(now);
      reply.newer_record->content = certificates;
    } else if (!synchronizer.is_caught_up(context.pool.compute_placement(read->device))) {
      context.transport.send_reply(route, kOperatorId,
                                   replication::Confirmation{read->request_id, /*version=*/0});
      return;
    } else if (!certificates.empty()) {
      // The name has never registered, and has a replacement.
      const DeviceId id = *context.table.get_tombstone_ids(read->device).begin();
      reply.newer_record = context.table.find_entry(id)->get_view(now);
      reply.newer_record->content = certificates;
    }
    context.transport.send_reply(route, kOperatorId, reply);
  } else if (const auto* forward = std::get_if<replication::Forward>(&message);
             forward != nullptr && forward->record.serial == kTombstoneSerial) {
    const RecordEntry* entry = context.table.apply_record(forward->record, now);
    if (entry == nullptr || !context.log.get_error().empty()) return;
    // The operator repeats the request until the version is durable.
    const std::uint64_t version =
        context.log.is_durable(entry->sequence) ? entry->record->get_version() : 0;
    context.transport.send_reply(route, kOperatorId,
                                 replication::Confirmation{forward->request_id, version});
  } else if (const auto* request = std::get_if<replication::CertificatePageRequest>(&message);
             request != nullptr && context.log.is_loaded()) {
    context.transport.send_reply(route, kOperatorId, build_certificate_page(context, *request));
  }
}

}  // namespace roamlink
