#include "sql/ddl/domain_statements.h"

#include "catalog/user_object_lookup.h"
#include "sql/ddl/column_definition.h"
#include "sql/ddl/constraint_definition.h"
#include "sql/ddl/row_validation.h"
#include "sql/ddl/user_object_statements.h"
#include "sql/ddl/user_object_usage.h"
#include "sql/parser/expression_text.h"

namespace sidedb {
namespace {

// Edits a copy of a domain.
class DomainEditor {
 public:
  // next_id and the following ones are free for new constraints.
  DomainEditor(const DdlContext& context, UserObject object, uint32_t next_id)
      : context_(context),
        object_(std::move(object)),
        domain_(std::get<DomainType>(object_.definition)),
        next_id_(next_id) {}

  const UserObject& get_object() const { return object_; }

  // expression is null for DROP DEFAULT.
  Status set_default(const ParseNode* expression) {
    domain_.default_value = {};
    if (expression == nullptr) return Ok{};
    Column column{.name = object_.name, .type = domain_.base_type};
    SIDEDB_ASSIGN(column.default_value, build_column_default(context_, column, *expression));
    if (!list_default_sequences(*context_.get_catalog(), column).empty())
      return make_unsupported_error("a sequence in the default of a domain");
    domain_.default_value = std::move(column.default_value);
    return check_has_no_cycle();
  }

  Status set_not_null(std::string_view name) {
    if (domain_.not_null) return Ok{};
    SIDEDB_ASSIGN(std::string chosen_name, choose_constraint_name(name, "not_null"));
    domain_.not_null = {.id = ObjectId(next_id_++), .name = std::move(chosen_name)};
    return Ok{};
  }

  void drop_not_null() { domain_.not_null.reset(); }

  // Returns the new check, which is empty for NOT NULL.
  Result<std::optional<CheckConstraint>> add_constraint(const PgQuery__Constraint& node) {
    if (node.contype == PG_QUERY__CONSTR_TYPE__CONSTR_NOTNULL) {
      SIDEDB_TRY(set_not_null(node.conname));
      return std::nullopt;
    }
    if (node.contype >= PG_QUERY__CONSTR_TYPE__CONSTR_ATTR_DEFERRABLE)
      return make_unsupported_error("deferring a constraint of a domain");
    if (node.contype != PG_QUERY__CONSTR_TYPE__CONSTR_CHECK)
      return Error{ErrorCode::kSyntaxError, "a domain can have only CHECK and NOT NULL constraints"};
    if (node.skip_validation != 0 || node.is_no_inherit != 0)
      return make_unsupported_error("NOT VALID or NO INHERIT for a constraint of a domain");
    SIDEDB_ASSIGN(CheckConstraint check,
                  build_check(context_, std::make_shared<Table>(make_domain_table(object_)), node));
    SIDEDB_ASSIGN(check.name, choose_constraint_name(check.name, "check"));
    check.id = ObjectId(next_id_++);
    domain_.checks.insert(std::ranges::lower_bound(domain_.checks, check.name, {}, &CheckConstraint::name), check);
    SIDEDB_TRY(check_has_no_cycle());
    return std::optional(std::move(check));
  }

  Result<CheckConstraint*> get_constraint(std::string_view name) {
    if (domain_.not_null && domain_.not_null->name == name) return &*domain_.not_null;
    const auto check = std::ranges::find(domain_.checks, name, &CheckConstraint::name);
    if (check != domain_.checks.end()) return &*check;
    return make_error(ErrorCode::kUndefinedObject, R"(constraint "{}" of domain "{}" does not exist)", name,
                      object_.name);
  }

  Status drop_constraint(std::string_view name) {
    SIDEDB_TRY(get_constraint(name));
    if (std::erase_if(domain_.checks, [&](const CheckConstraint& check) { return check.name == name; }) == 0)
      drop_not_null();
    return Ok{};
  }

  Status rename_constraint(std::string_view name, std::string_view new_name) {
    SIDEDB_ASSIGN(CheckConstraint* const constraint, get_constraint(name));
    SIDEDB_ASSIGN(constraint->name, choose_constraint_name(new_name, ""));
    std::ranges::sort(domain_.checks, {}, &CheckConstraint::name);
    return Ok{};
  }

 private:
  Result<std::string> choose_constraint_name(std::string_view written_name, std::string_view suffix) {
    if (!written_name.empty()) {
      if (!get_constraint(written_name)) return std::string(written_name);
      return make_error(ErrorCode::kDuplicateObject, R"(constraint "{}" for domain "{}" already exists)", written_name,
                        object_.name);
    }
    for (size_t attempt = 0;; ++attempt) {
      std::string name = context_.generate_name(
          make_domain_table(object_), std::string_view(),
          fmt::format("{}{}", suffix, attempt == 0 ? "" : std::to_string(attempt)), DdlContext::NameKind::kConstraint);
      if (!get_constraint(name)) return name;
    }
  }

  // The binder expands the checks of a domain in each cast to it, which would never end.
  Status check_has_no_cycle() const {
    std::set<uint32_t> visited_oids;
    for (std::set<uint32_t> oids = list_used_objects(object_); !oids.empty();) {
      const uint32_t oid = oids.extract(oids.begin()).value();
      if (oid == get_object_oid(object_)) return make_unsupported_error("a domain that depends on itself");
      const UserObjectPointer used = find_user_object(*context_.get_catalog(), oid);
      if (used && visited_oids.insert(oid).second) oids.merge(list_used_objects(*used));
    }
    return Ok{};
  }

  const DdlContext& context_;
  UserObject object_;
  DomainType& domain_;
  uint32_t next_id_;
};

// Checks the columns of domain, and of the domains over it, against check, or against NOT NULL if that is empty.
Task<Status> validate_domain_columns(DdlContext& context, const UserObject& domain,
                                     std::optional<CheckConstraint> check) {
  const CatalogPointer catalog = context.get_catalog();
  for (const ObjectId id : list_using_tables(*catalog, domain)) {
    const std::shared_ptr<const Table> table = catalog->find_table(id);
    for (const Column& column : table->columns) {
      if (std::ranges::count(list_domains(*catalog, column.type), domain.id, &UserObject::id) == 0) continue;
      if (!check) {
        SIDEDB_CO_TRY(co_await validate_not_null(context, id, column.id));
        continue;
      }
      CheckConstraint column_check{.name = check->name, .columns = {column.id}};
      const auto get_column_name = [&](std::string_view /*name*/) { return column.name; };
      SIDEDB_CO_ASSIGN(column_check.expression, map_column_names(check->expression, get_column_name));
      SIDEDB_CO_TRY(co_await validate_check(context, id, column_check));
    }
  }
  co_return Ok{};
}

}  // namespace

Task<Status> replace_domain(DdlContext& context, UserObject domain) {
  const std::vector<ObjectId> tables = list_using_tables(*context.get_catalog(), domain);
  for (const ObjectId table : tables) SIDEDB_CO_TRY(co_await context.lock_table(table));
  SIDEDB_CO_TRY(context.change_catalog(PutUserObject{std::move(domain)}));
  for (const ObjectId table : tables) SIDEDB_CO_TRY(context.edit_table(table, [](Table& /*unchanged*/) {}));
  co_return Ok{};
}

Task<Status> create_domain(DdlContext& context, const PgQuery__CreateDomainStmt& statement) {
  SIDEDB_CO_TRY(co_await context.lock_schema());
  if (statement.coll_clause != nullptr) co_return make_unsupported_error("COLLATE for a domain");
  SIDEDB_CO_ASSIGN(QualifiedName name, read_relation_name(SIDEDB_NODE_LIST(statement, domainname)));
  SIDEDB_CO_ASSIGN(name, context.qualify_new_name(std::move(name)));
  const CatalogPointer catalog = context.get_catalog();
  DomainType domain;
  SIDEDB_CO_ASSIGN(domain.base_type, resolve_type(*statement.type_name, *catalog, context.get_search_path()));
  SIDEDB_CO_TRY(check_column_type(domain.base_type.id));
  // As in PostgreSQL, later changes of the base domain's default have no effect on this one.
  if (const UserObjectPointer base = find_user_type(*catalog, domain.base_type.domain))
    domain.default_value = base->get_domain()->default_value;
  SIDEDB_CO_ASSIGN(const ObjectId id, add_user_object(context, {{}, name.schema_name, name.name, std::move(domain)}));
  DomainEditor editor(context, *context.get_catalog()->user_objects.at(id), context.get_next_id());
  std::multiset<PgQuery__ConstrType> kinds;
  for (const ParseNode* node : SIDEDB_NODE_LIST(statement, constraints)) {
    const PgQuery__Constraint& constraint = *node->constraint;
    kinds.insert(constraint.contype);
    if (constraint.contype == PG_QUERY__CONSTR_TYPE__CONSTR_DEFAULT) {
      SIDEDB_CO_TRY(editor.set_default(constraint.raw_expr));
    } else if (constraint.contype != PG_QUERY__CONSTR_TYPE__CONSTR_NULL) {
      SIDEDB_CO_TRY(editor.add_constraint(constraint));
    }
  }
  if (kinds.count(PG_QUERY__CONSTR_TYPE__CONSTR_DEFAULT) > 1)
    co_return Error{ErrorCode::kSyntaxError, "multiple default expressions"};
  if (kinds.contains(PG_QUERY__CONSTR_TYPE__CONSTR_NULL) && kinds.contains(PG_QUERY__CONSTR_TYPE__CONSTR_NOTNULL))
    co_return Error{ErrorCode::kSyntaxError, "conflicting NULL/NOT NULL constraints"};
  co_return context.change_catalog(PutUserObject{editor.get_object()});
}

Task<Status> alter_domain(DdlContext& context, const PgQuery__AlterDomainStmt& statement) {
  SIDEDB_CO_TRY(co_await context.lock_schema());
  PgQuery__List name_parts{.n_items = statement.n_type_name, .items = statement.type_name};
  const ParseNode name{.node_case = PG_QUERY__NODE__NODE_LIST, .list = &name_parts};
  SIDEDB_CO_ASSIGN(const auto domain, resolve_owned_object(context, PG_QUERY__OBJECT_TYPE__OBJECT_DOMAIN, name));
  DomainEditor editor(context, *domain, context.get_next_id());
  std::optional<CheckConstraint> new_check;
  switch (*statement.subtype) {
    case 'T':
      SIDEDB_CO_TRY(editor.set_default(statement.def));
      break;
    case 'N':
      editor.drop_not_null();
      break;
    case 'O':
      SIDEDB_CO_TRY(editor.set_not_null(""));
      break;
    case 'C': {
      SIDEDB_CO_ASSIGN(new_check, editor.add_constraint(*statement.def->constraint));
      break;
    }
    case 'X':
      if (const Status status = editor.drop_constraint(statement.name); !status)
        co_return context.fail_unless_skipped(status.get_error(), statement.missing_ok != 0);
      break;
    default:  // VALIDATE CONSTRAINT; every constraint is valid
      SIDEDB_CO_TRY(editor.get_constraint(statement.name));
      co_return Ok{};
  }
  SIDEDB_CO_TRY(co_await replace_domain(context, editor.get_object()));
  const bool adds_not_null = editor.get_object().get_domain()->not_null && !domain->get_domain()->not_null;
  if (!new_check && !adds_not_null) co_return Ok{};
  co_return co_await validate_domain_columns(context, *domain, std::move(new_check));
}

Task<Status> rename_domain_constraint(DdlContext& context, const PgQuery__RenameStmt& statement) {
  SIDEDB_CO_TRY(co_await context.lock_schema());
  SIDEDB_CO_ASSIGN(const auto domain,
                   resolve_owned_object(context, PG_QUERY__OBJECT_TYPE__OBJECT_DOMAIN, *statement.object));
  DomainEditor editor(context, *domain, context.get_next_id());
  SIDEDB_CO_TRY(editor.rename_constraint(statement.subname, statement.newname));
  co_return co_await replace_domain(context, editor.get_object());
}

}  // namespace sidedb
