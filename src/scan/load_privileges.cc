#include "scan/load_privileges.h"

#include "bulk_load/input/default_evaluator.h"
#include "catalog/relation_privileges.h"

namespace sidedb {

Status check_default_privileges(const SessionAuthorization& authorization, const Catalog& catalog, const Table& table,
                                const LoadOptions& options) {
  if (!takes_defaults(options.mode, options.policy)) return Ok{};
  for (const Column& column : table.columns) {
    const std::optional<SequenceId> id = find_default_sequence(catalog, column);
    if (!id || column.identity != IdentityKind::kNone ||
        std::ranges::count(options.read_options.columns, column.name) > 0) {
      continue;
    }
    const CatalogRelation sequence = find_relation(catalog, ObjectId(id->value));
    if (sequence && !authorization.has_any_privilege(ObjectKind::kSequence, sequence.get_object_id(),
                                                     kUsagePrivilege | kUpdatePrivilege)) {
      return make_permission_error(describe_object(sequence));
    }
  }
  return Ok{};
}

Error hide_unreadable_values(Error error, const SessionAuthorization& authorization, const Table& table) {
  const bool may_show_stored_values = error.code == ErrorCode::kCheckViolation ||
                                      error.code == ErrorCode::kUniqueViolation ||
                                      error.code == ErrorCode::kForeignKeyViolation;
  if (may_show_stored_values &&
      !authorization.has_any_privilege(ObjectKind::kTable, table.get_object_id(), kSelectPrivilege))
    error.detail.clear();
  return error;
}

}  // namespace sidedb
