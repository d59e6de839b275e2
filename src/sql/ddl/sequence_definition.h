// Builds and changes the definitions of sequences, those of serial and identity columns too.
#pragma once

#include "sql/ddl/ddl_context.h"

namespace sidedb {

// The options of CREATE or ALTER SEQUENCE, or of an identity column, by the parser's names.
class SequenceOptions {
 public:
  // extra_names are allowed besides those that apply() reads.
  static Result<SequenceOptions> read(ParseNodeList nodes, std::initializer_list<std::string_view> extra_names);

  // Null if the option is not given.
  const PgQuery__DefElem* find_option(std::string_view name) const;
  // A new sequence gets defaults for its type, and an existing one keeps what is not given.
  Status apply(Sequence& sequence, bool is_new) const;
  // Whether an option that apply() reads is given.
  bool has_value_option() const;

 private:
  // absent_value if the option is not given, and default_value if it has no argument, as in NO MAXVALUE.
  Result<int64_t> get_number(std::string_view name, int64_t absent_value, int64_t default_value) const;
  Status apply_limits(Sequence& sequence, bool is_new) const;

  std::map<std::string_view, const PgQuery__DefElem*> options_;
};

Status check_sequence_type(TypeId type);
// Limits that were those of the previous type become those of type.
Status set_sequence_type(Sequence& sequence, TypeId type);
// Gives sequence an id and creates it.
Result<SequenceId> add_sequence(DdlContext& context, Sequence sequence);
// Applies options to an existing sequence and stores it. As in PostgreSQL, unless only its owner changes, its position
// then belongs to the transaction: a rollback undoes later calls of nextval() and setval() too.
Task<Status> change_sequence(DdlContext& context, Sequence sequence, const SequenceOptions& options);

// Creates sequence, with a generated name unless it has one, as owned by the column, and makes it the column's default.
Status add_column_sequence(DdlContext& context, ObjectId table, ColumnId column, IdentityKind identity,
                           Sequence sequence);
// The same for GENERATED AS IDENTITY, or for a serial column if identity is null.
Status add_column_sequence(DdlContext& context, ObjectId table, ColumnId column, const PgQuery__Constraint* identity);

// The sequences of table, or only of column if it is set.
std::vector<Sequence> list_owned_sequences(const Catalog& catalog, const Table& table, ColumnId column = {});
bool is_identity_sequence(const Catalog& catalog, const Sequence& sequence);
// The qualified name as the argument of nextval().
std::string format_sequence_name(const Sequence& sequence);

}  // namespace sidedb
