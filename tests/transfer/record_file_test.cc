#include "transfer/record_file.h"

#include <gmock/gmock.h>

#include "support/result_matchers.h"
#include "virtual_storage/virtual_file_system.h"

namespace roamlink::test {
namespace {

TEST(RecordFileTest, LoadedVersionSurvivesPowerLossAfterKillBeforeSync) {
  VirtualFileSystem disk;
  const auto store = std::make_shared<TransferStore>("/records");
  RecordFile file(store, TransferId{1});
  TransferRecord record{.id = TransferId{1}, .peer = "bob", .name = "map"};
  ASSERT_THAT(file.save(disk, record), IsOk());
  record.acknowledged.size = 1000;
  disk.set_operation_limit(disk.get_operation_count() + 1);
  ASSERT_FALSE(file.save(disk, record));
  disk.set_operation_limit(std::nullopt);

  ASSERT_EQ(load_records(disk, store).at(0).record, record);
  disk.lose_power(0);
  EXPECT_EQ(load_records(disk, store).at(0).record, record);
}

}  // namespace
}  // namespace roamlink::test
