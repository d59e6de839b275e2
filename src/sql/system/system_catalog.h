// A catalog as pg_catalog presents it: with OIDs, with primary keys as indexes, and with the built-in objects.
#pragma once

#include "sql/system/system_relation.h"

namespace sidedb {

constexpr uint32_t kCatalogSchemaOid = 11;
constexpr uint32_t kHeapMethodOid = 2;
constexpr uint32_t kBtreeMethodOid = 403;

// The OIDs of the catalogs that pg_description and pg_depend refer to.
constexpr uint32_t kPgClassOid = 1259;
constexpr uint32_t kPgConstraintOid = 2606;
constexpr uint32_t kPgNamespaceOid = 2615;
constexpr uint32_t kPgRewriteOid = 2618;

// A value of a generated row. nullptr is NULL, and the character '\0' is the empty "char".
struct SystemValue {
  // NOLINTBEGIN(google-explicit-constructor)
  SystemValue(Value initial_value) : value(std::move(initial_value)) {}
  SystemValue(std::nullptr_t) {}
  SystemValue(std::integral auto integer) : value(Value::make_integer(static_cast<int64_t>(integer))) {}
  SystemValue(TypeId type) : SystemValue(static_cast<uint32_t>(type)) {}
  SystemValue(char character) : value(Value::make_string(std::string(character == '\0' ? 0 : 1, character))) {}
  SystemValue(std::string text) : value(Value::make_string(std::move(text))) {}
  SystemValue(std::string_view text) : SystemValue(std::string(text)) {}
  SystemValue(const char* text) : SystemValue(std::string(text)) {}
  // NOLINTEND(google-explicit-constructor)

  Value value;
};

// An array or vector of an integer type or of oid.
Value make_integer_array(TypeId array_type, std::span<const int64_t> elements);

// The values are those of pg_class.relkind.
enum class ClassKind : char { kTable = 'r', kView = 'v', kSequence = 'S', kIndex = 'i' };

// A row of pg_class. It points into the catalog.
struct RelationEntry {
  uint32_t oid = 0;
  ClassKind kind = ClassKind::kTable;
  std::string_view schema_name;
  std::string_view name;
  std::string_view comment;
  const Table* table = nullptr;  // also of an index
  const Index* index = nullptr;  // null for the index of a primary key
  const View* view = nullptr;    // also of a materialized view, which is a kTable
  const Sequence* sequence = nullptr;
  const SystemRelation* system = nullptr;

  bool is_user_table() const { return kind == ClassKind::kTable && table != nullptr; }
  // Zero unless it is a user's table or view.
  uint32_t get_row_type_oid() const;
  // These four require an index.
  std::span<const ColumnId> get_included_columns() const {
    return index != nullptr ? index->included_columns : std::span<const ColumnId>();
  }
  std::span<const KeyColumn> get_key_columns() const { return index != nullptr ? index->columns : table->primary_key; }
  const IndexHints& get_index_hints() const { return index != nullptr ? index->hints : table->primary_key_hints; }
  bool is_unique_index() const { return index == nullptr || index->is_unique; }
  std::string format_qualified_name() const;
  // Empty unless it is a user's table or view.
  std::span<const Column> get_user_columns() const;
  // The rows of pg_attribute.
  std::vector<Column> list_columns() const;
};

// The names of an index's columns, in which a repeated column gets a number.
std::vector<std::string> list_index_column_names(const Table& table, std::span<const KeyColumn> key,
                                                 std::span<const ColumnId> included_columns);

// A row of pg_constraint. With none of index, check and foreign_key, it is the primary key.
struct ConstraintEntry {
  uint32_t oid = 0;
  char type = 'p';  // pg_constraint.contype
  std::string_view name;
  std::string_view comment;
  std::vector<ColumnId> columns;
  uint32_t index_oid = 0;  // of a foreign key: the referenced index
  const Table* table = nullptr;
  const Index* index = nullptr;
  const CheckConstraint* check = nullptr;
  const ForeignKey* foreign_key = nullptr;

  bool is_validated() const {
    return (check == nullptr || check->is_validated) && (foreign_key == nullptr || foreign_key->is_validated);
  }
};

std::vector<ConstraintEntry> list_constraints(const Table& table);

struct SchemaEntry {
  uint32_t oid = 0;
  std::string_view name;
  std::string_view comment;
};

// Belongs to one statement. The find_ functions return null for an unknown OID or name.
class SystemCatalog {
 public:
  // A null catalog means the newest one.
  explicit SystemCatalog(const SessionState& session, const CatalogPointer& catalog = nullptr);

  const Catalog& get_catalog() const { return *catalog_; }
  const SessionState& get_session() const { return session_; }
  const SearchPath& get_search_path() const { return session_.connection.get_settings().get_search_path(); }
  // The schemas of the search path that exist, after pg_catalog if that is implicit and includes_implicit is set.
  std::vector<std::string_view> list_searched_schemas(bool includes_implicit) const;

  std::span<const SchemaEntry> list_schemas() const;
  const SchemaEntry* find_schema(int64_t oid) const;
  const SchemaEntry* find_schema(std::string_view name) const;

  std::span<const RelationEntry> list_relations() const;
  const RelationEntry* find_relation(int64_t oid) const;
  // Searches the path if schema_name is empty.
  const RelationEntry* find_relation(std::string_view schema_name, std::string_view name) const;
  bool is_visible(const RelationEntry& relation) const { return find_relation("", relation.name) == &relation; }
  // Quoted where necessary, and qualified unless the relation is visible.
  std::string format_relation_name(const RelationEntry& relation) const;

  const RelationEntry* find_row_type(int64_t type_oid) const;
  const Column* find_user_column(int64_t relation_oid, int64_t column_number) const;
  const ConstraintEntry* find_constraint(int64_t oid) const;

 private:
  struct Entries;

  const SessionState& session_;
  const CatalogPointer catalog_;
  const std::shared_ptr<const Entries> entries_;  // shared by all statements that read catalog_
  // These are filled on first use.
  mutable std::vector<std::string_view> searched_schemas_;
  mutable std::optional<uint64_t> search_path_hash_;  // for searched_schemas_; it can change between two fetches
};

// Created on first use, so all parts of a statement see one catalog. context has a session.
const SystemCatalog& get_system_catalog(ExecutionContext& context);
// The one whose rows the system relations have. As in PostgreSQL, only they follow the transaction's snapshot.
const SystemCatalog& get_snapshot_catalog(ExecutionContext& context);

// The name that pg_attribute shows.
inline std::string format_dropped_column_name(int64_t column_number) {
  return fmt::format("........pg.dropped.{}........", column_number);
}

}  // namespace sidedb
