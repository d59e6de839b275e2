#include "sql/statement_cache.h"

namespace sidedb {
namespace {

constexpr uint64_t kTotalCapacityBytes = uint64_t{48} << 20;
constexpr uint64_t kRoutineMemoryDivisor = 4;

}  // namespace

StatementCache::StatementCache(size_t loop_count, uint64_t memory_bytes)
    : statements_(kTotalCapacityBytes / std::max<size_t>(loop_count, 1)),
      routines_(memory_bytes / kRoutineMemoryDivisor / std::max<size_t>(loop_count, 1)) {}

void StatementCache::insert_statement(std::string_view key, std::shared_ptr<SqlStatement> statement,
                                      uint64_t size_bytes) {
  if (can_hold_key(key.size())) statements_.insert_value(key, std::move(statement), size_bytes);
}

}  // namespace sidedb
