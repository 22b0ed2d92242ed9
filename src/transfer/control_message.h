#pragma once

#include <array>

#include "transfer/peer_channel.h"
#include "wire/transfer_messages.h"

namespace roamlink {

inline void send_transfer_message(PeerChannel& channel, std::optional<PathId> path,
                                  const TransferMessage& message, TimePoint now) {
  std::array<std::uint8_t, kMaxTransferMessageSize> buffer;  // NOLINT(*-member-init)
  ByteWriter writer(buffer);
  encode_transfer_message(message, writer);
  channel.send_transfer_control(path, writer.get_written(), now);
}

}  // namespace roamlink
