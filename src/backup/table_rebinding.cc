#include "backup/table_rebinding.h"

#include "catalog/user_object_lookup.h"
#include "sql/binder/bind_context.h"
#include "sql/ddl/dependencies.h"
#include "sql/ddl/sequence_definition.h"
#include "sql/ddl/table_expressions.h"
#include "sql/ddl/user_object_usage.h"
#include "sql/parser/expression_text.h"
#include "sql/parser/quoting.h"
#include "sql/parser/tokens.h"
#include "sql/system/object_literals.h"
#include "types/oid_qualifier.h"

namespace sidedb {
namespace {

class TableRebinder {
 public:
  TableRebinder(const ArchivedObjects& objects, FinishTableRestore step)
      : objects_(objects), archived_(step.table), step_(std::move(step)) {}

  Result<FinishTableRestore> rebind_definition() {
    assign_ids();
    SIDEDB_TRY(record_dependencies());
    Table& table = step_.table;
    for (std::string* text : list_column_expressions(table)) {
      SIDEDB_ASSIGN(*text, rebind_expression(*text));
    }
    for (Column& column : table.columns) SIDEDB_TRY(rebind_column(column));
    for (Index& index : table.indexes) {
      for (KeyColumn& part : index.columns) part.expression_type.id = map_type(part.expression_type.id);
    }
    update_environment(objects_.get_target(), table);
    return std::move(step_);
  }

 private:
  // In the order of the changes that create the objects.
  void assign_ids() {
    uint32_t last_id = step_.last_object_id = objects_.get_target().last_object_id;
    const auto assign_id = [&](ObjectId archived_id) { return own_ids_[archived_id] = ObjectId(++last_id); };
    for (Sequence& sequence : step_.sequences) sequence.id = SequenceId(assign_id(sequence.get_object_id()).value);
    step_.table.object_id = assign_id(step_.table.get_object_id());
    for (Index& index : step_.table.indexes) index.object_id = assign_id(index.get_object_id());
    for (CheckConstraint& check : step_.table.checks) check.id = ObjectId(++last_id);
  }

  Status record_dependencies() {
    for (const uint32_t source_oid : list_dependencies(objects_.get_source(), archived_)) {
      const std::optional<Dependency> archived = find_dependency(objects_.get_source(), source_oid);
      if (!archived || find_own_oid(source_oid)) continue;
      const std::optional<uint32_t> oid = objects_.find_oid(source_oid);
      if (!oid) {
        Error error =
            make_error(ErrorCode::kUndefinedObject, R"(table "{}" needs "{}", which is missing or has changed)",
                       archived_.name, archived->name);
        error.hint = "Create it as it was at the restored position, and repeat the restore.";
        return error;
      }
      if (const auto dependency = find_dependency(objects_.get_target(), *oid)) step_.dependencies[*oid] = *dependency;
    }
    return Ok{};
  }

  std::optional<uint32_t> find_own_oid(uint32_t source_oid) const {
    if (source_oid < kFirstUserOid) return std::nullopt;
    const auto entry = own_ids_.find(ObjectId((source_oid - kFirstUserOid) / kOidsPerObject));
    if (entry == own_ids_.end()) return std::nullopt;
    return compute_oid(entry->second) + source_oid % kOidsPerObject;
  }

  // Zero for a missing object that is no dependency, such as an element of an array literal.
  uint32_t map_oid(uint32_t source_oid) const {
    return find_own_oid(source_oid).value_or(objects_.find_oid(source_oid).value_or(0));
  }

  TypeId map_type(TypeId type) const { return static_cast<TypeId>(map_oid(static_cast<uint32_t>(type))); }

  SequenceId map_sequence(SequenceId sequence) const {
    return SequenceId((map_oid(compute_oid(ObjectId(sequence.value))) - kFirstUserOid) / kOidsPerObject);
  }

  Result<std::string> rebind_expression(std::string_view archived_text) {
    const auto map_literal_oid = [&](uint32_t oid) {
      step_.has_literal_of_own_id |= find_own_oid(oid).has_value();
      return map_oid(oid);
    };
    const auto map_enum_literal = [&](TypeId type, std::string_view text) {
      return objects_.convert_enum_text(type, text);
    };
    SIDEDB_ASSIGN(std::string text, map_catalog_literals(objects_.get_source(), archived_, archived_text,
                                                         map_literal_oid, map_enum_literal));
    SIDEDB_ASSIGN(const std::vector<Token> tokens, scan_tokens(text));
    for (size_t i = tokens.size(); i-- > 1;) {
      const Token& qualifier = tokens[i - 1];
      const size_t size = qualifier.end - qualifier.begin;
      const std::optional<uint32_t> oid = parse_oid_qualifier(std::string_view(text).substr(qualifier.begin, size));
      if (oid && tokens[i].kind == PG_QUERY__TOKEN__ASCII_46)
        text.replace(qualifier.begin, size, format_oid_qualifier(map_oid(*oid)));
    }
    return text;
  }

  Result<std::string> map_sequence_name(std::string_view text) const {
    SIDEDB_ASSIGN(const QualifiedName name, parse_qualified_name(text));
    const Sequence* archived = find_relation(objects_.get_source(), name).sequence;
    const auto& sequences = objects_.get_target().sequences;
    const auto current = sequences.find(archived != nullptr ? map_sequence(archived->id) : SequenceId());
    return current == sequences.end() ? std::string(text) : format_sequence_name(current->second);
  }

  Status rebind_column(Column& column) {
    ColumnDefault& value = column.default_value;
    if (value.kind == DefaultKind::kSequence) {
      value.sequence = map_sequence(value.sequence);
    } else if (value.kind == DefaultKind::kConstant && is_enum_type(get_scalar_type(column.type.id))) {
      SIDEDB_ASSIGN(value.constant_text, objects_.convert_enum_text(column.type.id, value.constant_text));
      value.expression = quote_literal(value.constant_text);
    } else if (!value.expression.empty()) {
      SIDEDB_ASSIGN(value.expression, rebind_expression(value.expression));
      SIDEDB_ASSIGN(value.expression, map_sequence_names(value.expression, [&](std::string_view text) {
                      return map_sequence_name(text);
                    }));
    }
    column.type.id = map_type(column.type.id);
    column.absent_value = {};  // every restored row stores all columns
    return Ok{};
  }

  const ArchivedObjects& objects_;
  const Table archived_;
  FinishTableRestore step_;
  std::map<ObjectId, ObjectId> own_ids_;  // by archived id
};

}  // namespace

Result<FinishTableRestore> rebind_table(const ArchivedObjects& objects, FinishTableRestore step) {
  return TableRebinder(objects, std::move(step)).rebind_definition();
}

}  // namespace sidedb
