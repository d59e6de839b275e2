#include "sql/statement_cache.h"

namespace sidedb {
namespace {

constexpr uint64_t kTotalCapacityBytes = uint64_t{48} << 20;
constexpr uint64_t kMinimumEntryCount = 4;  // of a full cache
constexpr uint64_t kEntryOverheadBytes = 1024;

}  // namespace

StatementCache::StatementCache(size_t loop_count)
    : capacity_bytes_(kTotalCapacityBytes / std::max<size_t>(loop_count, 1)) {}

std::shared_ptr<SqlStatement> StatementCache::find_statement(std::string_view key) {
  const auto found = entries_by_key_.find(key);
  if (found == entries_by_key_.end()) return nullptr;
  entries_.splice(entries_.begin(), entries_, found->second);
  return found->second->statement;
}

void StatementCache::insert_statement(std::string_view key, std::shared_ptr<SqlStatement> statement,
                                      uint64_t size_bytes) {
  size_bytes += key.size() + kEntryOverheadBytes;
  if (!can_hold_key(key.size()) || size_bytes > capacity_bytes_ / kMinimumEntryCount) return;
  if (const auto found = entries_by_key_.find(key); found != entries_by_key_.end()) erase_entry(found->second);
  entries_.push_front({std::string(key), std::move(statement), size_bytes});
  entries_by_key_.emplace(entries_.front().key, entries_.begin());
  size_bytes_ += size_bytes;
  while (size_bytes_ > capacity_bytes_) erase_entry(std::prev(entries_.end()));
}

void StatementCache::erase_entry(std::list<Entry>::iterator entry) {
  size_bytes_ -= entry->size_bytes;
  entries_by_key_.erase(entry->key);
  entries_.erase(entry);
}

}  // namespace sidedb
