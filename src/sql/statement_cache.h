// Prepared statements by their text, shared by the connections of one event loop. Not thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <memory>
#include <string>

#include "runtime/detachable_section.h"
#include "sql/parser/query_templates.h"

namespace sidedb {

struct SqlStatement;

// Bounded by the total size of its statements. It evicts the least recently used one.
class StatementCache {
 public:
  // The caches of loop_count event loops divide one capacity among them.
  explicit StatementCache(size_t loop_count = 1);

  // A larger statement is not worth keeping, and its destructor may be detached from the loop.
  static bool can_hold_key(size_t key_bytes) { return key_bytes < DetachableSection::kMinimumBytes; }

  // Null if key is not cached.
  std::shared_ptr<SqlStatement> find_statement(std::string_view key);
  // Replaces any statement under key. It is ignored if key or size_bytes is too large to be worth keeping.
  void insert_statement(std::string_view key, std::shared_ptr<SqlStatement> statement, uint64_t size_bytes);

  QueryTemplates& get_query_templates() { return query_templates_; }

 private:
  struct Entry {
    std::string key;
    std::shared_ptr<SqlStatement> statement;
    uint64_t size_bytes = 0;
  };

  void erase_entry(std::list<Entry>::iterator entry);

  const uint64_t capacity_bytes_;
  std::list<Entry> entries_;  // the most recently used first
  absl::flat_hash_map<std::string_view, std::list<Entry>::iterator> entries_by_key_;
  uint64_t size_bytes_ = 0;
  QueryTemplates query_templates_;
};

}  // namespace sidedb
