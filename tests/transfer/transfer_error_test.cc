#include "transfer/transfer_error.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace roamlink {
namespace {

using testing::EndsWith;

TEST(TransferErrorTest, StreamThatExpiresAfterItsLastByteWarnsOfASecondCopy) {
  TransferRecord record;
  record.kind = TransferKind::kStream;
  record.direction = TransferDirection::kOutgoing;
  EXPECT_THAT(make_failed_event(record, {TransferFailure::kExpired}).message,
              EndsWith("was deleted; send again"));
  record.may_be_delivered = true;
  EXPECT_THAT(make_failed_event(record, {TransferFailure::kExpired}).message,
              EndsWith("can make a second copy"));
}

}  // namespace
}  // namespace roamlink
