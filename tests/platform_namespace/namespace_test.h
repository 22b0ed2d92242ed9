#pragma once

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sched.h>
#include <unistd.h>

#include <cstdlib>
#include <fstream>
#include <string>

namespace roamlink::test {

/// Moves the test process into a new network namespace that has only loopback.
class NamespaceTest : public testing::Test {
 protected:
  void SetUp() override {
    if (geteuid() != 0) {
      const std::string user_map = fmt::format("0 {} 1", geteuid());
      const std::string group_map = fmt::format("0 {} 1", getegid());
      ASSERT_EQ(unshare(CLONE_NEWUSER), 0) << "the test needs root or user namespaces";
      std::ofstream("/proc/self/uid_map") << user_map;
      std::ofstream("/proc/self/setgroups") << "deny";
      std::ofstream("/proc/self/gid_map") << group_map;
    }
    ASSERT_EQ(unshare(CLONE_NEWNET), 0);
    run_ip("link set lo up");
  }

  static void run_ip(const std::string& arguments) {
    // NOLINTNEXTLINE(cert-env33-c,concurrency-mt-unsafe)
    ASSERT_EQ(std::system(("PATH=$PATH:/usr/sbin ip " + arguments).c_str()), 0) << arguments;
  }
};

}  // namespace roamlink::test
