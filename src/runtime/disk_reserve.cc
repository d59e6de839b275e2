#include "runtime/disk_reserve.h"

#include "runtime/file_system.h"
#include "runtime/future.h"

namespace sidedb {
namespace {

const NodeConfig* disk_reserve_node = nullptr;

}  // namespace

void set_disk_reserve_node(const NodeConfig& config) { disk_reserve_node = &config; }

Task<Result<DiskReserve>> read_disk_reserve() {
  if (disk_reserve_node == nullptr) co_return Error{ErrorCode::kUndefinedObject, "this process runs no node"};
  static Executor& pool = get_environment().create_thread_pool("disk-reserve", 1, Priority::kForeground);
  FileSystem& file_system = get_environment().get_file_system();
  SIDEDB_CO_ASSIGN(const uint64_t free_bytes, co_await run_blocking(pool, [&] {
                     return file_system.get_free_bytes(disk_reserve_node->data_directory);
                   }));
  co_return DiskReserve{free_bytes, disk_reserve_node->settings.reserved_disk_bytes};
}

}  // namespace sidedb
