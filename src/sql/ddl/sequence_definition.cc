#include "sql/ddl/sequence_definition.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "sql/parser/quoting.h"

namespace sidedb {
namespace {

constexpr std::string_view kOptionNames[] = {"as", "start", "restart", "increment", "minvalue", "maxvalue", "cache"};

int64_t get_integer_maximum(TypeId type) {
  return std::numeric_limits<int64_t>::max() >> (64 - 8 * get_type_size(type));
}
int64_t get_integer_minimum(TypeId type) { return -get_integer_maximum(type) - 1; }

Status check_within_limits(const Sequence& sequence, std::string_view option, int64_t value) {
  if (value >= sequence.minimum && value <= sequence.maximum) return Ok{};
  return make_error(ErrorCode::kInvalidParameterValue, "{} value ({}) must be between MINVALUE ({}) and MAXVALUE ({})",
                    option, value, sequence.minimum, sequence.maximum);
}

}  // namespace

Result<SequenceOptions> SequenceOptions::read(ParseNodeList nodes,
                                              std::initializer_list<std::string_view> extra_names) {
  SequenceOptions result;
  for (const ParseNode* node : nodes) {
    const std::string_view name = node->def_elem->defname;
    if (!result.options_.emplace(name, node->def_elem).second)
      return Error{ErrorCode::kSyntaxError, "conflicting or redundant options"};
    if (name == "cycle" && node->def_elem->arg->boolean->boolval == 0) continue;
    if (std::ranges::count(kOptionNames, name) + std::ranges::count(extra_names, name) == 0) {
      return make_unsupported_error(fmt::format("sequence option {}", absl::AsciiStrToUpper(name)));
    }
  }
  return result;
}

const PgQuery__DefElem* SequenceOptions::find_option(std::string_view name) const {
  const auto found = options_.find(name);
  return found == options_.end() ? nullptr : found->second;
}

Result<int64_t> SequenceOptions::get_number(std::string_view name, int64_t absent_value, int64_t default_value) const {
  const PgQuery__DefElem* option = find_option(name);
  if (option == nullptr) return absent_value;
  if (option->arg == nullptr) return default_value;
  SIDEDB_ASSIGN(const std::string text, get_constant_text(*option->arg));
  SIDEDB_ASSIGN(const Value number, parse_text_value(TypeId::kBigint, text));
  return number.get_integer();
}

Status SequenceOptions::apply_limits(Sequence& sequence, bool is_new) const {
  if (const PgQuery__DefElem* option = find_option("as")) {
    SIDEDB_ASSIGN(const SqlType type, resolve_type(*option->arg->type_name));
    SIDEDB_TRY(set_sequence_type(sequence, type.id));
  }
  const int64_t type_minimum = get_integer_minimum(sequence.type);
  const int64_t type_maximum = get_integer_maximum(sequence.type);
  const int64_t default_minimum = sequence.increment > 0 ? 1 : type_minimum;
  const int64_t default_maximum = sequence.increment > 0 ? type_maximum : -1;
  SIDEDB_ASSIGN(sequence.minimum, get_number("minvalue", is_new ? default_minimum : sequence.minimum, default_minimum));
  SIDEDB_ASSIGN(sequence.maximum, get_number("maxvalue", is_new ? default_maximum : sequence.maximum, default_maximum));
  if (sequence.minimum >= type_minimum && sequence.maximum <= type_maximum && sequence.minimum < sequence.maximum)
    return Ok{};
  return make_error(ErrorCode::kInvalidParameterValue,
                    "MINVALUE ({}) must be less than MAXVALUE ({}), and both of type {}", sequence.minimum,
                    sequence.maximum, format_type_name(sequence.type));
}

Status SequenceOptions::apply(Sequence& sequence, bool is_new) const {
  SIDEDB_ASSIGN(sequence.increment, get_number("increment", sequence.increment, 1));
  if (sequence.increment == 0) return Error{ErrorCode::kInvalidParameterValue, "INCREMENT must not be zero"};
  SIDEDB_ASSIGN(sequence.cache_size, get_number("cache", sequence.cache_size, 1));
  if (sequence.cache_size < 1) return Error{ErrorCode::kInvalidParameterValue, "CACHE must be greater than zero"};
  SIDEDB_TRY(apply_limits(sequence, is_new));
  const int64_t default_start = sequence.increment > 0 ? sequence.minimum : sequence.maximum;
  SIDEDB_ASSIGN(sequence.declared_start,
                get_number("start", is_new ? default_start : sequence.declared_start, default_start));
  SIDEDB_TRY(check_within_limits(sequence, "START", sequence.declared_start));
  if (!is_new && find_option("restart") == nullptr) return Ok{};
  SIDEDB_ASSIGN(sequence.start, get_number("restart", sequence.declared_start, sequence.declared_start));
  sequence.reserved_count = 0;
  return check_within_limits(sequence, "RESTART", sequence.start);
}

bool SequenceOptions::has_value_option() const {
  return std::ranges::any_of(kOptionNames, [&](std::string_view name) { return options_.contains(name); });
}

Status check_sequence_type(TypeId type) {
  if (is_integer_type(type)) return Ok{};
  return Error{ErrorCode::kInvalidParameterValue,
               "the type of a sequence or identity column must be smallint, integer, or bigint"};
}

Status set_sequence_type(Sequence& sequence, TypeId type) {
  SIDEDB_TRY(check_sequence_type(type));
  if (sequence.minimum == get_integer_minimum(sequence.type)) sequence.minimum = get_integer_minimum(type);
  if (sequence.maximum == get_integer_maximum(sequence.type)) sequence.maximum = get_integer_maximum(type);
  sequence.type = type;
  return Ok{};
}

Result<SequenceId> add_sequence(DdlContext& context, Sequence sequence) {
  const SequenceId id = sequence.id = SequenceId(context.allocate_ids());
  context.get_session().current_sequence_values.erase(id);  // the id may be that of a sequence that was rolled back
  SIDEDB_TRY(context.change_catalog(PutSequence{std::move(sequence)}));
  return id;
}

Task<Status> change_sequence(DdlContext& context, Sequence sequence, const SequenceOptions& options) {
  SIDEDB_CO_TRY(options.apply(sequence, false));
  SIDEDB_CO_TRY(co_await context.lock_sequence(sequence.id));
  if (options.find_option("restart") != nullptr) {
    SIDEDB_CO_TRY(context.change_catalog(PutSequence{sequence}));
    // kPosition marks a RESTART, whose rollback also discards the values drawn after it.
    co_return context.change_catalog(PutSequence{std::move(sequence), SequencePart::kPosition});
  }

  SIDEDB_CO_ASSIGN(Sequence state, context.get_session().engine.get_sequence_state(sequence.id));
  const PutSequence change{std::move(sequence), SequencePart::kAllButPosition};
  if (!options.has_value_option() && state.type == change.sequence.type) co_return context.change_catalog(change);
  const int64_t position = get_last_reserved_value(state).value_or(state.start);
  // A rolled back ALTER SEQUENCE can leave the position beyond the limit. The sequence may stay exhausted like that.
  const bool is_beyond_limit = change.sequence.increment > 0
                                   ? position > std::max(state.maximum, change.sequence.maximum)
                                   : position < std::min(state.minimum, change.sequence.minimum);
  apply_sequence_change(state, change);
  if (!is_beyond_limit) SIDEDB_CO_TRY(check_within_limits(state, "RESTART", position));
  co_return context.change_catalog(PutSequence{std::move(state)});
}

Status add_column_sequence(DdlContext& context, ObjectId table, ColumnId column, IdentityKind identity,
                           Sequence sequence) {
  SIDEDB_ASSIGN(const auto definition, context.get_table(table));
  sequence.schema_name = definition->schema_name;
  sequence.owner_table = definition->id;
  sequence.owner_column = column;
  if (sequence.name.empty())
    sequence.name = context.generate_name(*definition, {&column, 1}, "seq", DdlContext::NameKind::kRelation);
  SIDEDB_TRY(context.check_relation_name_unused({sequence.schema_name, sequence.name}));
  ColumnDefault default_value{DefaultKind::kSequence};
  SIDEDB_ASSIGN(default_value.sequence, add_sequence(context, std::move(sequence)));
  return context.edit_column(table, column, [&](Column& edited) {
    edited.default_value = default_value;
    edited.identity = identity;
  });
}

Status add_column_sequence(DdlContext& context, ObjectId table, ColumnId column, const PgQuery__Constraint* identity) {
  SIDEDB_ASSIGN(const auto definition, context.get_table(table));
  Sequence sequence;
  SIDEDB_TRY(set_sequence_type(sequence, definition->get_column(column).type.id));
  if (identity == nullptr) return add_column_sequence(context, table, column, IdentityKind::kNone, std::move(sequence));
  SIDEDB_ASSIGN(const auto options, SequenceOptions::read(SIDEDB_NODE_LIST(*identity, options), {"sequence_name"}));
  if (options.find_option("as") != nullptr) return Error{ErrorCode::kSyntaxError, "conflicting or redundant options"};
  SIDEDB_TRY(options.apply(sequence, true));
  if (const PgQuery__DefElem* option = options.find_option("sequence_name")) {
    SIDEDB_ASSIGN(const QualifiedName name, read_relation_name(SIDEDB_NODE_LIST(*option->arg->list, items)));
    if (!name.schema_name.empty() && name.schema_name != definition->schema_name)
      return make_unsupported_error("an identity column's sequence in another schema");
    sequence.name = name.name;
  }
  return add_column_sequence(context, table, column,
                             *identity->generated_when == 'a' ? IdentityKind::kAlways : IdentityKind::kByDefault,
                             std::move(sequence));
}

std::vector<Sequence> list_owned_sequences(const Catalog& catalog, const Table& table, ColumnId column) {
  std::vector<Sequence> sequences;
  for (const auto& [id, sequence] : catalog.sequences) {
    if (sequence.owner_table == table.id && (!column || sequence.owner_column == column)) sequences.push_back(sequence);
  }
  return sequences;
}

bool is_identity_sequence(const Catalog& catalog, const Sequence& sequence) {
  const std::shared_ptr<const Table> table = catalog.find_table(sequence.owner_table);
  return table && std::ranges::any_of(table->columns, [&](const Column& column) {
           return column.identity != IdentityKind::kNone && column.default_value.sequence == sequence.id;
         });
}

std::string format_sequence_name(const Sequence& sequence) {
  return quote_identifier(sequence.schema_name) + "." + quote_identifier(sequence.name);
}

}  // namespace sidedb
