#include <linux/capability.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <thread>

#include "local_pool_test.h"

namespace roamlink::test {
namespace {

constexpr std::uint32_t get_argument_offset(std::size_t index) {
  return offsetof(seccomp_data, args) + index * sizeof(std::uint64_t);  // The low half.
}

/// Restricts the calling thread and its future threads as a phone restricts an application: no
/// capabilities, no netlink socket and no device binding.
bool enter_application_sandbox() {
  std::array<sock_filter, 12> instructions{{
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_socket, 0, 2),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, get_argument_offset(0)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, AF_NETLINK, 6, 7),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_setsockopt, 0, 6),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, get_argument_offset(1)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SOL_SOCKET, 0, 4),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, get_argument_offset(2)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SO_BINDTODEVICE, 1, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SO_BINDTOIFINDEX, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EACCES),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
  }};
  const sock_fprog program{instructions.size(), instructions.data()};
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
  const std::array<__user_cap_data_struct, 2> no_capabilities{};
  return syscall(SYS_capset, &header, no_capabilities.data()) == 0 &&
         prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 &&
         prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) == 0;
}

class ApplicationLinkTest : public LocalPoolTest {
 protected:
  void move_call_between_supplied_sockets() {
    ASSERT_TRUE(enter_application_sandbox());
    EXPECT_THAT(Endpoint::open({.state_directory = get_path("alice")}),
                IsError(ErrorCode::kPermissionDenied, "netlink"));
    EXPECT_THAT(UdpSocket::open({.interface_index = 1}), IsError(ErrorCode::kPermissionDenied, ""));

    Endpoint alice = open_endpoint("alice", {.discovers_links = false});
    Endpoint bob = open_endpoint("bob", {.discovers_links = false});
    const auto add_socket = [&](const LinkConfig& config, std::string_view address) {
      const UdpSocket socket = UdpSocket::open({parse_address(address)}).value();
      return alice.add_link(config, std::array{socket.get_descriptor()}).value();
    };
    const LinkId wifi = add_socket({.name = "wifi", .kind = LinkKind::kWifi}, "127.0.0.2:0");
    ASSERT_THAT(bob.add_link({.name = "wired", .addresses = {parse_address("127.0.0.4:0")}}),
                IsOk());
    wait_for_event<RegisteredEvent>(bob);
    const Call caller = alice.open_call("bob").value();
    const Call callee = bob.get_call(wait_for_event<IncomingCallEvent>(bob).call);
    EXPECT_TRUE(carry_frame(caller, callee, {1}));

    ASSERT_THAT(alice.remove_link(wifi), IsOk());
    add_socket({.name = "lte", .kind = LinkKind::kCellular}, "0.0.0.0:0");
    EXPECT_TRUE(carry_frame(caller, callee, {2}));
    EXPECT_TRUE(carry_frame(callee, caller, {3}));
    EXPECT_TRUE(carry_file(alice, bob));
    EXPECT_EQ(alice.get_peer_status("bob").value().handshake_count, 1U);
  }

  /// Neither device has a route to the pool or the other's address.
  void call_over_supplied_mesh(const std::string& link_name, std::string_view alice_address,
                               std::string_view bob_address) {
    ASSERT_TRUE(enter_application_sandbox());
    Endpoint alice = open_endpoint("alice", {.discovers_links = false});
    Endpoint bob = open_endpoint("bob", {.discovers_links = false});
    const auto make_config = [&](std::string_view address) {
      return LinkConfig{link_name, LinkKind::kMesh, {parse_address(address)}};
    };
    const LinkConfig config = make_config(alice_address);
    const UdpSocket wildcard_socket =
        UdpSocket::open({make_wildcard_address(config.addresses[0].get_family(), 0)}).value();
    ASSERT_THAT(alice.add_link(config, std::array{wildcard_socket.get_descriptor()}), IsOk());
    ASSERT_THAT(bob.add_link(make_config(bob_address)), IsOk());

    const Call caller = alice.open_call("bob").value();
    const Call callee = bob.get_call(wait_for_event<IncomingCallEvent>(bob).call);
    EXPECT_TRUE(carry_frame(caller, callee, {1}));
    EXPECT_TRUE(carry_file(bob, alice));
  }

  void add_mesh_without_pool() {
    start_pool();
    relay_.reset();
    registry_.reset();
    run_ip("link add mesh0 up type veth peer name mesh1");
    run_ip("link set mesh1 up");
    for (const std::string host : {"1", "2"}) {
      run_ip("address add 10.9.0." + host + "/24 dev mesh0");
      run_ip("address add fd09::" + host + "/64 dev mesh0 nodad");
    }
  }
};

TEST_F(ApplicationLinkTest, ReplacesLinkOnItsOwnPortAndKeepsItIfRejected) {
  start_pool();
  Endpoint alice = open_endpoint("alice", {.discovers_links = false});
  Endpoint bob = open_endpoint("bob", {.discovers_links = false});
  LinkConfig config{.name = "wifi", .addresses = {parse_address("127.0.0.2:24000")}};
  const LinkId id = alice.add_link(config).value();
  ASSERT_THAT(bob.add_link({.name = "wired", .addresses = {parse_address("127.0.0.4:0")}}), IsOk());
  wait_for_event<RegisteredEvent>(bob);
  const Call caller = alice.open_call("bob").value();
  const Call callee = bob.get_call(wait_for_event<IncomingCallEvent>(bob).call);

  config.is_metered = true;
  EXPECT_EQ(alice.add_link(config).value_or(LinkId{0xff}), id);
  config.addresses = {parse_address("127.0.0.2:0")};
  config.mtu = 500;
  EXPECT_THAT(alice.add_link(config), IsError(ErrorCode::kInvalidArgument, "500"));
  EXPECT_TRUE(carry_frame(caller, callee, {1}));
  EXPECT_TRUE(carry_frame(callee, caller, {2}));
}

TEST_F(ApplicationLinkTest, AddsLinkOnThePortOfARemovedOne) {
  start_pool();
  Endpoint alice = open_endpoint("alice", {.discovers_links = false});
  for (int round = 0; round < 100; ++round) {
    const Result<LinkId> id =
        alice.add_link({.name = "wifi", .addresses = {parse_address("127.0.0.2:24000")}});
    ASSERT_THAT(id, IsOk());
    std::this_thread::sleep_for(1ms);  // Lets the media thread take the socket.
    ASSERT_THAT(alice.remove_link(*id), IsOk());
  }
}

TEST_F(ApplicationLinkTest, BeaconsFindAPeerByTheIpv4AddressOfTheLink) {
  add_mesh_without_pool();
  std::thread([this] { call_over_supplied_mesh("radio", "10.9.0.1:0", "10.9.0.2:0"); }).join();
}

TEST_F(ApplicationLinkTest, BeaconsFindAPeerOverIpv6ByTheNameOfTheLink) {
  add_mesh_without_pool();
  std::thread([this] { call_over_supplied_mesh("mesh0", "[fd09::1]:0", "[fd09::2]:0"); }).join();
}

TEST_F(ApplicationLinkTest, CallMovesBetweenSuppliedSocketsWithoutPrivileges) {
  start_pool();
  std::thread([this] { move_call_between_supplied_sockets(); }).join();
}

}  // namespace
}  // namespace roamlink::test
