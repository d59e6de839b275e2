// Prepared statements by their text and compiled routines, shared by the connections of one event loop. Not
// thread-safe.
#pragma once

#include "runtime/detachable_section.h"
#include "sql/lru_cache.h"
#include "sql/parser/query_templates.h"

namespace sidedb {

struct CompiledRoutine;
struct SqlStatement;

class StatementCache {
 public:
  // The caches of loop_count event loops divide one capacity among them. That of routines is a share of memory_bytes.
  explicit StatementCache(size_t loop_count = 1, uint64_t memory_bytes = 0);

  // A larger statement is not worth keeping, and its destructor may be detached from the loop.
  static bool can_hold_key(size_t key_bytes) { return key_bytes < DetachableSection::kMinimumBytes; }

  // Null if key is not cached.
  std::shared_ptr<SqlStatement> find_statement(std::string_view key) { return statements_.find_value(key); }
  // Replaces any statement under key. It is ignored if key or size_bytes is too large to be worth keeping.
  void insert_statement(std::string_view key, std::shared_ptr<SqlStatement> statement, uint64_t size_bytes);

  LruCache<const CompiledRoutine>& get_routines() { return routines_; }
  QueryTemplates& get_query_templates() { return query_templates_; }

 private:
  LruCache<SqlStatement> statements_;
  LruCache<const CompiledRoutine> routines_;
  QueryTemplates query_templates_;
};

}  // namespace sidedb
