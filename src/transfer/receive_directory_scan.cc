#include "transfer/receive_directory_scan.h"

#include "transfer/file_operations.h"

namespace roamlink {
namespace {

struct ScanResult {
  bool is_on_mount = false;
  std::vector<TransferId> marked_ids;
};

}  // namespace

void start_receive_directory_scan(TransferContext& context, const TransferTable& table,
                                  TaskScope& tasks, TimePoint now) {
  const std::string path = context.settings.receive_directory;
  if (path.empty() || context.settings.is_temporary) return;
  tasks.run_detached_task(
      [path, staging_paths =
                 context.receive_directory->list_staging_paths(path)](FileSystem& file_system) {
        ScanResult result{.is_on_mount = find_mount_depth(file_system, path) > 0};
        for (const std::string& directory : staging_paths) {
          std::ranges::copy(list_intent_markers(file_system, directory),
                            std::back_inserter(result.marked_ids));
        }
        return result;
      },
      [&context, &table, path](const ScanResult& result, TimePoint time) {
        for (const TransferId id : result.marked_ids) {
          const auto transfer = table.find_transfer<IncomingTransfer>(id);
          if (transfer) transfer->delete_intent_marker(time);
        }
        if (!result.is_on_mount) return;
        TaskScope(context.storage, TransferId{std::hash<std::string>()(path)})
            .run_task(
                [directory = context.receive_directory, path](FileSystem& file_system) {
                  directory->register_directory(file_system, path);
                },
                time);
      },
      now);
}

}  // namespace roamlink
