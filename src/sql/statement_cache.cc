#include "sql/statement_cache.h"

namespace sidedb {
namespace {

constexpr size_t kMaximumTotalKeyBytes = size_t{256} << 10;

}  // namespace

std::shared_ptr<SqlStatement> StatementCache::find_statement(std::string_view key) {
  const auto found = entries_by_key_.find(key);
  if (found == entries_by_key_.end()) return nullptr;
  entries_.splice(entries_.begin(), entries_, found->second);
  return found->second->statement;
}

void StatementCache::insert_statement(std::string_view key, std::shared_ptr<SqlStatement> statement) {
  if (!can_hold_key(key.size())) return;
  if (const auto found = entries_by_key_.find(key); found != entries_by_key_.end()) {
    found->second->statement = std::move(statement);
    return;
  }
  entries_.push_front({std::string(key), std::move(statement)});
  entries_by_key_.emplace(entries_.front().key, entries_.begin());
  key_bytes_ += key.size();
  while (key_bytes_ > kMaximumTotalKeyBytes) {
    key_bytes_ -= entries_.back().key.size();
    entries_by_key_.erase(entries_.back().key);
    entries_.pop_back();
  }
}

}  // namespace sidedb
