#pragma once

#include "roamlink/transfer_storage.h"

namespace roamlink {

/// A File with operations that only some file systems support. Transfers also work without them.
class ExtendedFile : public File {
 public:
  /// Makes every later write change the FileInfo, also one through a memory mapping. Returns false
  /// if that is not possible.
  [[nodiscard]] virtual bool track_writes() = 0;
  /// Tries to attach a few bytes to the file, which stay with it in a rename.
  virtual void set_tag(ByteView /*tag*/) {}
  /// Returns the bytes of `set_tag`, or none.
  [[nodiscard]] virtual Bytes get_tag() { return {}; }
};

}  // namespace roamlink
