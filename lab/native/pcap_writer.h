#pragma once

#include <cstdint>
#include <fstream>
#include <string>

#include "lab/native/packet_socket.h"

namespace roamlink::lab {

enum class Direction : std::uint8_t { kSent, kReceived };

/// Writes a pcap file (Linux cooked capture, which has the direction) with true-clock timestamps.
class PcapWriter {
 public:
  /// Throws if `path` cannot be written.
  explicit PcapWriter(const std::string& path);
  void write_packet(const Packet& packet, Direction direction, TimePoint time);
  void flush() { file_.flush(); }

 private:
  template <typename... Fields>
  void write_fields(Fields... fields) {
    (file_.write(reinterpret_cast<const char*>(&fields), sizeof(fields)), ...);
  }

  std::ofstream file_;
};

}  // namespace roamlink::lab
