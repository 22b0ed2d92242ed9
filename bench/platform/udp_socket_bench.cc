// The CPU cost of sending and receiving datagrams on loopback, with and without segmentation.

#include <benchmark/benchmark.h>

#include "platform/io/udp_socket.h"

namespace roamlink {
namespace {

constexpr std::size_t kDatagramSize = 1400;
constexpr std::size_t kDatagramsPerIteration = 32;

enum class SendMethod : std::uint8_t { kOneByOne, kBatched, kSegmented };

void transfer_datagrams(benchmark::State& state, SendMethod method) {
  const UdpSocketOptions options{.address = SocketAddress::parse("127.0.0.1:0").value()};
  UdpSocket sender = UdpSocket::open(options).value();
  const UdpSocket receiver = UdpSocket::open(options).value();
  const Bytes payload(kDatagramSize);
  SendBatch send_batch;
  ReceiveBatch receive_batch(method == SendMethod::kOneByOne ? 1 : kDatagramsPerIteration);
  std::size_t received_count = 0;
  while (state.KeepRunning()) {
    for (std::size_t index = 0; index < kDatagramsPerIteration; ++index) {
      send_batch.add_datagram({receiver.get_local_address()}, payload);
      if (method == SendMethod::kOneByOne) sender.send_batch(send_batch);
    }
    if (method == SendMethod::kBatched) send_batch.split_messages(0);
    sender.send_batch(send_batch);
    do {
      received_count += receiver.receive_batch(receive_batch).size();
    } while (receive_batch.is_full());
  }
  state.SetItemsProcessed(static_cast<std::int64_t>(received_count));
  state.SetBytesProcessed(static_cast<std::int64_t>(received_count * kDatagramSize));
}

BENCHMARK_CAPTURE(transfer_datagrams, one_by_one, SendMethod::kOneByOne);
BENCHMARK_CAPTURE(transfer_datagrams, batched, SendMethod::kBatched);
BENCHMARK_CAPTURE(transfer_datagrams, segmented, SendMethod::kSegmented);

}  // namespace
}  // namespace roamlink
