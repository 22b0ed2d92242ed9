#include "platform/network/link_table.h"

#include <gmock/gmock.h>

#include "platform/socket_helpers.h"
#include "support/result_matchers.h"

namespace roamlink::test {
namespace {

Result<OpenLink> open_link(const LinkConfig& config, std::span<const int> descriptors) {
  return open_application_link(config, descriptors, [](LogLevel, std::string_view) {});
}

using testing::ElementsAre;
using testing::HasSubstr;

class LinkTableTest : public testing::Test {
 protected:
  Result<LinkId> add_link(const std::string& name) {
    return table_.set_link(
        open_link({.name = name, .addresses = {parse_address("127.0.0.1:0")}}, {}).value());
  }

  void send_payload(LinkId link, TrafficClass traffic_class, const Bytes& payload) {
    table_.send_datagram({link, receiver_.get_local_address()}, traffic_class, payload);
  }

  /// Makes the sends of `link` fail with `error_number` while `is_failing_` is set.
  void inject_error(LinkId link, int error_number) {
    table_.find_link(link)->sockets[0].unicast->set_send_function(
        make_failing_send_function(error_number, [this](const msghdr&) { return is_failing_; }));
  }

  std::vector<std::string> log_lines_;
  LinkTable table_{[this](LogLevel, std::string_view line) { log_lines_.emplace_back(line); }};
  UdpSocket receiver_ = open_loopback_socket();
  LinkId wifi_ = add_link("wlan0").value();
  LinkId lte_ = add_link("lte0").value();
  TimePoint now_{1h};
  bool is_failing_ = true;
};

TEST_F(LinkTableTest, SendsVoiceBeforeFileData) {
  send_payload(wifi_, TrafficClass::kFile, {1});
  send_payload(wifi_, TrafficClass::kVoice, {2});
  EXPECT_EQ(table_.flush(now_), kNever);
  EXPECT_THAT(receive_payloads(receiver_, 2), ElementsAre(Bytes{2}, Bytes{1}));
}

TEST_F(LinkTableTest, ConfinesSendErrorsToTheirLinkAndLimitsLogRate) {
  for (const int error_number : {ENETUNREACH, EPERM}) {
    log_lines_.clear();
    inject_error(wifi_, error_number);
    for (const TimePoint end_time = now_ + 60s; now_ < end_time; now_ += 20ms) {
      send_payload(wifi_, TrafficClass::kVoice, {1});
      send_payload(lte_, TrafficClass::kVoice, {2});
      ASSERT_EQ(table_.flush(now_), kNever);
      ASSERT_THAT(receive_payloads(receiver_, 1), ElementsAre(Bytes{2}));
    }
    const auto names_cause =
        AllOf(HasSubstr("wlan0"), HasSubstr(fmt::format("errno {}", error_number)));
    EXPECT_THAT(log_lines_, ElementsAre(names_cause, names_cause));
  }
  is_failing_ = false;
  send_payload(wifi_, TrafficClass::kVoice, {3});
  table_.flush(now_);
  EXPECT_THAT(receive_payloads(receiver_, 1), ElementsAre(Bytes{3}));
}

TEST_F(LinkTableTest, RetriesVoiceOnTimerAndDropsFileDataWithoutBufferSpace) {
  inject_error(wifi_, ENOBUFS);
  send_payload(wifi_, TrafficClass::kVoice, {1});
  send_payload(wifi_, TrafficClass::kFile, {2});
  int flush_count = 0;
  for (const TimePoint end_time = now_ + 50ms; now_ != kNever; ++flush_count) {
    ASSERT_LT(flush_count, 20);
    is_failing_ = now_ < end_time;
    now_ = table_.flush(now_);
  }
  EXPECT_THAT(receive_payloads(receiver_, 1), ElementsAre(Bytes{1}));
}

TEST_F(LinkTableTest, DropsVoiceThatExpiredWithoutBufferSpace) {
  inject_error(wifi_, ENOBUFS);
  send_payload(wifi_, TrafficClass::kVoice, {1});
  table_.flush(now_);
  is_failing_ = false;
  now_ += UdpLink::kMaxQueueDelay + 1ms;
  EXPECT_EQ(table_.flush(now_), kNever);
  send_payload(wifi_, TrafficClass::kVoice, {2});
  table_.flush(now_);
  EXPECT_THAT(receive_payloads(receiver_, 1), ElementsAre(Bytes{2}));
}

TEST_F(LinkTableTest, GivesReturningLinkItsIdAndANewNetworkThatOfTheLastLostLink) {
  EXPECT_THAT(add_link("mesh0").value(), testing::Not(testing::AnyOf(wifi_, lte_)));
  table_.remove_link(wifi_);
  table_.remove_link(lte_);
  EXPECT_EQ(add_link("wlan0"), wifi_);
  table_.remove_link(wifi_);
  EXPECT_EQ(add_link("usb0"), wifi_);
  EXPECT_EQ(add_link("lte0"), lte_);
}

TEST_F(LinkTableTest, RefusesLinksBeyondLimit) {
  for (std::size_t index = 2; index < kMaxPhysicalLinkCount; ++index) {
    ASSERT_THAT(add_link(fmt::format("eth{}", index)), IsOk());
  }
  EXPECT_THAT(add_link("extra"), IsError(ErrorCode::kLimitExceeded, "13 links"));
}

TEST_F(LinkTableTest, TcpLinksLeaveASlotForEachOfEightInterfaces) {
  for (int index = 0; index < 7; ++index) {
    const auto id = table_.set_link(
        {.config = {.name = fmt::format("eth{}/tcp", index), .is_relay_only = true}});
    EXPECT_EQ(id.has_value(), index < 5);
  }
  for (int index = 2; index < 8; ++index)
    EXPECT_THAT(add_link(fmt::format("eth{}", index)), IsOk());
}

TEST(OpenApplicationLinkTest, RejectsInvalidArguments) {
  const SocketAddress address = parse_address("127.0.0.1:0");
  EXPECT_THAT(open_link({.addresses = {address}}, {}),
              IsError(ErrorCode::kInvalidArgument, "name"));
  EXPECT_THAT(open_link({.name = "wlan0"}, {}),
              IsError(ErrorCode::kInvalidArgument, "neither an address nor a socket"));
  EXPECT_THAT(open_link({.name = "wlan0", .addresses = {address, address}}, {}),
              IsError(ErrorCode::kInvalidArgument, "two sockets"));
  EXPECT_THAT(open_link({.name = "wlan0"}, std::array{-1}),
              IsError(ErrorCode::kIo, "Bad file descriptor"));
}

}  // namespace
}  // namespace roamlink::test
