#include "sql/session/session_change_search.h"

#include "sql/ddl/user_object_usage.h"
#include "sql/routines/plpgsql_tokens.h"
#include "sql/session/sql_statement.h"
#include "sql/system/user_object_names.h"

namespace sidedb {
namespace {

bool is_one_of(std::string_view word, PlTokenCursor::Words words) { return std::ranges::count(words, word) > 0; }

// cursor is after the name set_config.
bool has_local_argument(const PlTokenCursor& cursor) {
  int depth = 0;
  for (size_t offset = 0; !cursor.peek_word(offset).empty(); ++offset) {
    const std::string word = cursor.peek_word(offset);
    depth += word == "(" ? 1 : word == ")" ? -1 : 0;
    if (depth <= 0) return offset > 2 && cursor.peek_word(offset - 2) == "," && cursor.peek_word(offset - 1) == "true";
  }
  return false;
}

// cursor is after name, which follows previous_word.
bool is_session_change(std::string_view previous_word, std::string_view name, const PlTokenCursor& cursor) {
  if (name == "set_config") return !has_local_argument(cursor);
  if (is_one_of(name, {"temp", "temporary"}))
    return is_one_of(previous_word, {"create", "replace", "local", "global", "into"});
  if (is_one_of(name, {"set", "reset", "discard", "listen"})) {
    return is_one_of(previous_word, {"", ";", "begin", "then", "else", "loop"}) &&
           !cursor.is_at_any({"local", "transaction", "constraints"});
  }
  return is_one_of(name, {"pg_temp", "pg_advisory_lock", "pg_advisory_lock_shared", "pg_try_advisory_lock",
                          "pg_try_advisory_lock_shared"});
}

class SessionChangeSearch {
 public:
  SessionChangeSearch(const Catalog& catalog, const PortalStore& portals) : catalog_(catalog), portals_(portals) {}

  bool search_statement(std::string_view sql) {
    pending_texts_.push_back({std::string(sql)});
    for (size_t visited_count = 0;; visited_count = visited_objects_.size()) {
      while (!pending_texts_.empty()) {
        const Text text = std::move(pending_texts_.back());
        pending_texts_.pop_back();
        if (search_text(text)) return true;
      }
      add_referenced_objects();
      if (visited_objects_.size() == visited_count) return false;
    }
  }

 private:
  struct Text {
    std::string sql;
    bool is_routine_body = false;
  };

  bool search_text(const Text& text) {
    Result<std::vector<Token>> tokens = scan_tokens(text.sql);
    if (!tokens) return true;
    oids_.merge(list_named_oids(text.sql));
    PlTokenCursor cursor(text.sql, *std::move(tokens));
    const bool is_anonymous_block = cursor.is_at_any({"do"});
    for (std::string previous_word; !cursor.is_at_end();) {
      const size_t position = cursor.get_position();
      std::string word = cursor.peek_word();
      if (is_anonymous_block && cursor.is_at_string()) {
        Result<std::string> body = cursor.read_string();
        if (!body) return true;
        pending_texts_.push_back({*std::move(body), /*is_routine_body=*/true});
      } else if (const Result<std::string> name = cursor.read_name()) {
        if (is_session_change(previous_word, *name, cursor)) return true;
        if (word == "execute" && !cursor.is_at_any({"on", ",", "function", "procedure"}) &&
            (text.is_routine_body || !add_prepared_statement(cursor)))
          return true;
        names_.insert(*name);
      }
      cursor.set_position(position + 1);
      previous_word = std::move(word);
    }
    return false;
  }

  // cursor is at the statement's name. Returns false if the session has no such statement.
  bool add_prepared_statement(PlTokenCursor& cursor) {
    const Result<std::string> name = cursor.read_name();
    if (!name) return false;
    const Result<const WireStatementPointer*> pointer = portals_.get_statement(*name);
    if (!pointer) return false;
    const auto& statement = static_cast<const SqlStatement&>(***pointer);
    if (visited_statements_.insert(*name).second) pending_texts_.push_back({std::string(statement.get_text())});
    return true;
  }

  bool visit_if_referenced(ObjectId id, const std::string& name) {
    return (names_.contains(name) || oids_.contains(compute_oid(id))) && visited_objects_.insert(id).second;
  }

  void add_referenced_objects() {
    for (const auto& [id, object] : catalog_.user_objects) {
      if (!object->has_body() || !visit_if_referenced(id, object->name)) continue;
      pending_texts_.push_back({object->get_routine()->body, /*is_routine_body=*/true});
      for (const RoutineParameter& parameter : object->get_routine()->parameters)
        add_expression(parameter.default_expression);
    }
    for (const auto& [id, view] : catalog_.views) {
      if (visit_if_referenced(id, view->name)) add_query(view->definition, view->relations);
    }
    for (const auto& [map, table] : catalog_.tables) {
      if (visit_if_referenced(table->get_object_id(), table->name)) add_table(*table);
    }
  }

  void add_expression(const std::string& expression) {
    if (!expression.empty()) pending_texts_.push_back({expression});
  }

  void add_query(const std::string& definition, std::span<const ViewRelation> relations) {
    add_expression(definition);
    for (const ViewRelation& relation : relations) oids_.insert(compute_oid(relation.object_id));
  }

  void add_table(const Table& table) {
    oids_.merge(list_used_objects(table));
    for (const Column& column : table.columns) add_expression(column.default_value.expression);
    for (const CheckConstraint& check : table.checks) add_expression(check.expression);
    for (const Trigger& trigger : table.triggers) add_expression(trigger.condition);
    for (const ObjectId child : table.referencing_tables) oids_.insert(compute_oid(child));  // for their actions
    add_query(table.view_definition, table.view_relations);
  }

  const Catalog& catalog_;
  const PortalStore& portals_;
  std::vector<Text> pending_texts_;
  std::set<std::string> names_;
  std::set<uint32_t> oids_;
  std::set<ObjectId> visited_objects_;
  std::set<std::string> visited_statements_;
};

}  // namespace

bool may_change_session(std::string_view sql, const Catalog& catalog, const PortalStore& portals) {
  return SessionChangeSearch(catalog, portals).search_statement(sql);
}

}  // namespace sidedb
