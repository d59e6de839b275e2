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

// Bounded by the total size of its keys, to which the size of parse trees and plans is proportional. It evicts the
// least recently used statement.
class StatementCache {
 public:
  // A larger statement is not worth keeping, and its destructor may be detached from the loop.
  static bool can_hold_key(size_t key_bytes) { return key_bytes < DetachableSection::kMinimumBytes; }

  // Null if key is not cached.
  std::shared_ptr<SqlStatement> find_statement(std::string_view key);
  // Replaces any statement under key. A key too large to be worth keeping is ignored.
  void insert_statement(std::string_view key, std::shared_ptr<SqlStatement> statement);

  QueryTemplates& get_query_templates() { return query_templates_; }

 private:
  struct Entry {
    std::string key;
    std::shared_ptr<SqlStatement> statement;
  };

  std::list<Entry> entries_;  // the most recently used first
  absl::flat_hash_map<std::string_view, std::list<Entry>::iterator> entries_by_key_;
  size_t key_bytes_ = 0;
  QueryTemplates query_templates_;
};

}  // namespace sidedb
