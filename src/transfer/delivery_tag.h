#pragma once

#include <optional>
#include <string>

#include "transfer/directory_chain.h"
#include "transfer/transfer_record.h"

// A received file carries the id and the hash of its transfer, so that the receiver recognizes it
// after the loss of the record. All functions block.

namespace roamlink {

struct TaggedFile {
  std::string name;
  PrefixDigest digest;  ///< Of the delivered bytes. The file may have been edited since.
};

/// Has no effect on a file system that cannot store the tag.
/// Precondition: `record.acknowledged` is the digest of the whole file.
void write_delivery_tag(File& file, const TransferRecord& record);

/// Returns the file of `directory` that has the tag and the size of `record`, and one of the names
/// that a new delivery would skip.
[[nodiscard]] std::optional<TaggedFile> find_tagged_file(Directory& directory,
                                                         const TransferRecord& record);

}  // namespace roamlink
