// What pg_catalog reports about users' functions, procedures and triggers.
#pragma once

#include "sql/functions/function.h"
#include "sql/system/system_catalog.h"

namespace sidedb {

constexpr uint32_t kPgTriggerOid = 2620;

// pg_proc, pg_language, pg_trigger and their views in information_schema.
std::vector<SystemRelation> define_routine_catalogs();

// As pg_get_function_arguments(), or without the defaults as pg_get_function_identity_arguments().
std::string format_routine_arguments(const SystemCatalog& catalog, const UserRoutine& routine, bool has_defaults);
// As pg_get_function_result(); empty for a procedure.
std::string format_routine_result(const SystemCatalog& catalog, const UserRoutine& routine);
std::string format_routine_definition(const SystemCatalog& catalog, const UserObject& object);
// As pg_get_triggerdef(); empty if no trigger has the OID.
std::string format_trigger_definition(const SystemCatalog& catalog, int64_t oid, bool is_pretty);

}  // namespace sidedb
