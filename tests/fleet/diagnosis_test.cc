#include "roamlink/diagnosis.h"

#include <gmock/gmock.h>

#include "wire/version_range.h"

namespace roamlink::test {
namespace {

TEST(DiagnosisTest, NamesVersionMismatchOnlyForItsPeer) {
  const Json error = describe_version_mismatch("device", "bob2", {2, 2});
  const auto get_remedy = [&](const std::string& name) {
    return diagnose_peer(name, Json::object(), Json(), error).value("remedy", "");
  };
  EXPECT_THAT(get_remedy("bob2"), testing::HasSubstr("upgrade that device"));
  EXPECT_THAT(get_remedy("bob2"), testing::HasSubstr("If that is done, run 'roamlink up'"));
  EXPECT_THAT(get_remedy("bob"), testing::Not(testing::HasSubstr("upgrade")));
  EXPECT_THAT(get_remedy("bob"), testing::HasSubstr("roamlink up"));
}

}  // namespace
}  // namespace roamlink::test
