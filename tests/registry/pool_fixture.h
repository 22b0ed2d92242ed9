#pragma once

#include <gmock/gmock.h>

#include "support/result_matchers.h"
#include "test_pool.h"

namespace roamlink::test {

MATCHER_P(IsCurrentVersion, version, "") {
  if (!arg) {
    *result_listener << "error: " << arg.error().message;
    return false;
  }
  *result_listener << "version " << arg->version << (arg->is_stale ? ", stale" : "");
  return arg->version == version && !arg->is_stale;
}

/// Three servers, named in the writer's order of preference. Checks P4 at the end of each test.
class ThreeServerTest : public testing::Test {
 protected:
  void TearDown() override { EXPECT_THAT(pool.check_histories(), testing::IsEmpty()); }

  Result<DirectoryRecord> look_up_writer() { return pool.run_lookup(reader, writer.get_id()); }

  void isolate_server(Node server) {
    pool.should_hold = [=](const Packet& packet) { return packet.has_endpoint(server); };
  }

  void deliver_held_packets() {
    for (Packet& packet : std::exchange(pool.held_packets, {})) pool.deliver_packet(packet);
  }

  // NOLINTBEGIN(readability-identifier-naming,*-non-private-member-variables-in-classes)
  TestPool pool;
  TestDevice& writer = pool.add_device();
  TestDevice& reader = pool.add_device();
  const Node first = pool.get_homes(writer)[0];
  const Node second = pool.get_homes(writer)[1];
  const Node third = pool.get_homes(writer)[2];
  // NOLINTEND(readability-identifier-naming,*-non-private-member-variables-in-classes)
};

}  // namespace roamlink::test
