// Passes the input to the reader of the control socket, as a byte stream and as one message body.

#include <sys/mman.h>
#include <unistd.h>

#include "common/output.h"
#include "platform/control/message_codec.h"
#include "platform/io/file_descriptor.h"
#include "support/fuzz_input.h"

namespace roamlink::fuzz {
namespace {

void read_messages(ByteView stream) {
  const FileDescriptor file = require_descriptor(memfd_create("stream", 0), "memfd_create");
  check_invariant(pwrite(file.get(), stream.data(), stream.size(), 0) == std::ssize(stream),
                  "pwrite succeeds");
  MessageReader reader;
  while (reader.read_descriptor(file.get())) {
    Result<std::optional<Json>> message;
    while ((message = reader.poll_message()) && message->has_value()) {
      std::ignore = format_json(**message);
    }
    if (!message) return;
  }
}

}  // namespace
}  // namespace roamlink::fuzz

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  roamlink::fuzz::read_messages({data, size});
  roamlink::Bytes stream(sizeof(std::uint32_t) + size);
  roamlink::ByteWriter writer(stream);
  writer.write(static_cast<std::uint32_t>(size));
  writer.write_bytes({data, size});
  roamlink::fuzz::read_messages(stream);
  return 0;
}
