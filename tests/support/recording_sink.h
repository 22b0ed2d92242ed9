#pragma once

#include <utility>
#include <vector>

#include "roamlink/environment.h"

namespace roamlink::test {

struct RecordedDatagram {
  Route route;
  TrafficClass traffic_class{};
  Bytes payload;
};

/// Keeps every datagram that is sent to it.
class RecordingSink final : public DatagramSink {
 public:
  void send_datagram(const Route& route, TrafficClass traffic_class, ByteView payload) override {
    datagrams_.push_back({route, traffic_class, Bytes(payload.begin(), payload.end())});
  }

  [[nodiscard]] const std::vector<RecordedDatagram>& get_datagrams() const { return datagrams_; }
  /// Removes and returns the recorded datagrams, oldest first.
  std::vector<RecordedDatagram> take_datagrams() { return std::exchange(datagrams_, {}); }

 private:
  std::vector<RecordedDatagram> datagrams_;
};

}  // namespace roamlink::test
