// The views of information_schema. Their columns have the base types of the standard's domains.
#include "sql/system/system_relation.h"

namespace sidedb {
namespace {

constexpr std::pair<std::string_view, std::string_view> kViews[] = {
    {"information_schema_catalog_name", "SELECT current_database() AS catalog_name"},
    {"schemata", R"(
SELECT current_database() AS catalog_name, nspname AS schema_name, pg_get_userbyid(nspowner) AS schema_owner,
       NULL::name AS default_character_set_catalog, NULL::name AS default_character_set_schema,
       NULL::name AS default_character_set_name, NULL::varchar AS sql_path
FROM pg_namespace WHERE pg_has_role(nspowner, 'USAGE') OR has_schema_privilege(oid, 'CREATE, USAGE'))"},
    {"tables", R"(
SELECT current_database() AS table_catalog, nspname AS table_schema, relname AS table_name,
       CASE relkind WHEN 'r' THEN 'BASE TABLE' ELSE 'VIEW' END::varchar AS table_type,
       NULL::name AS self_referencing_column_name, NULL::varchar AS reference_generation,
       NULL::name AS user_defined_type_catalog, NULL::name AS user_defined_type_schema,
       NULL::name AS user_defined_type_name,
       CASE relkind WHEN 'r' THEN 'YES' ELSE 'NO' END::varchar(3) AS is_insertable_into, 'NO'::varchar(3) AS is_typed,
       NULL::varchar AS commit_action
FROM pg_class, pg_namespace WHERE pg_namespace.oid = relnamespace AND relkind IN ('r', 'v')
      AND NOT pg_is_other_temp_schema(relnamespace)
      AND (pg_has_role(relowner, 'USAGE')
           OR has_table_privilege(pg_class.oid, 'SELECT, INSERT, UPDATE, DELETE, TRUNCATE, REFERENCES, TRIGGER')))"},
    {"columns", R"(
SELECT current_database() AS table_catalog, nspname AS table_schema, relname AS table_name, attname AS column_name,
       attnum::int AS ordinal_position,
       CASE attgenerated WHEN '' THEN pg_get_expr(adbin, adrelid) END::varchar AS column_default,
       CASE WHEN attnotnull THEN 'NO' ELSE 'YES' END::varchar(3) AS is_nullable,
       CASE typcategory WHEN 'A' THEN 'ARRAY' WHEN 'E' THEN 'USER-DEFINED' ELSE format_type(atttypid, NULL) END::varchar AS data_type,
       CASE WHEN typcategory = 'S' AND atttypmod >= 0 THEN atttypmod - 4 END AS character_maximum_length,
       CASE WHEN typcategory <> 'S' OR typname = 'name' THEN NULL WHEN atttypmod >= 0 THEN (atttypmod - 4) * 4
            ELSE 1 << 30 END AS character_octet_length,
       CASE WHEN typname IN ('int2', 'int4', 'int8') THEN typlen * 8 WHEN typname = 'float4' THEN 24
            WHEN typname = 'float8' THEN 53 WHEN typname = 'numeric' AND atttypmod >= 0 THEN (atttypmod - 4) >> 16
       END AS numeric_precision,
       CASE WHEN typname IN ('int2', 'int4', 'int8', 'float4', 'float8') THEN 2 WHEN typname = 'numeric' THEN 10
       END AS numeric_precision_radix,
       CASE WHEN typname IN ('int2', 'int4', 'int8') THEN 0
            WHEN typname = 'numeric' AND atttypmod >= 0 THEN (atttypmod - 4) % 65536 END AS numeric_scale,
       CASE WHEN typname = 'date' THEN 0 WHEN typcategory IN ('D', 'T') THEN coalesce(nullif(atttypmod, -1), 6)
       END AS datetime_precision,
       NULL::varchar AS interval_type, NULL::int AS interval_precision, NULL::name AS character_set_catalog,
       NULL::name AS character_set_schema, NULL::name AS character_set_name,
       CASE attcollation WHEN 950 THEN current_database() END AS collation_catalog,
       CASE attcollation WHEN 950 THEN 'pg_catalog'::name END AS collation_schema,
       CASE attcollation WHEN 950 THEN 'C'::name END AS collation_name, NULL::name AS domain_catalog,
       NULL::name AS domain_schema, NULL::name AS domain_name, current_database() AS udt_catalog,
       (SELECT nspname FROM pg_namespace WHERE oid = typnamespace) AS udt_schema, typname AS udt_name, NULL::name AS scope_catalog, NULL::name AS scope_schema,
       NULL::name AS scope_name, NULL::int AS maximum_cardinality, attnum::name AS dtd_identifier,
       'NO'::varchar(3) AS is_self_referencing,
       CASE attidentity WHEN '' THEN 'NO' ELSE 'YES' END::varchar(3) AS is_identity,
       CASE attidentity WHEN 'a' THEN 'ALWAYS' WHEN 'd' THEN 'BY DEFAULT' END::varchar AS identity_generation,
       seqstart::varchar AS identity_start, seqincrement::varchar AS identity_increment,
       seqmax::varchar AS identity_maximum, seqmin::varchar AS identity_minimum, 'NO'::varchar(3) AS identity_cycle,
       CASE attgenerated WHEN '' THEN 'NEVER' ELSE 'ALWAYS' END::varchar AS is_generated,
       CASE attgenerated WHEN 's' THEN pg_get_expr(adbin, adrelid) END::varchar AS generation_expression,
       CASE relkind WHEN 'r' THEN 'YES' ELSE 'NO' END::varchar(3) AS is_updatable
FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace JOIN pg_attribute ON attrelid = pg_class.oid
     JOIN pg_type ON pg_type.oid = atttypid LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
     LEFT JOIN (pg_sequence JOIN pg_depend ON objid = seqrelid AND deptype = 'i')
            ON refobjid = attrelid AND refobjsubid = attnum
WHERE relkind IN ('r', 'v') AND attnum > 0 AND NOT pg_is_other_temp_schema(relnamespace)
      AND (pg_has_role(relowner, 'USAGE')
           OR has_table_privilege(pg_class.oid, 'SELECT, INSERT, UPDATE, DELETE, TRUNCATE, REFERENCES, TRIGGER')))"},
    {"views", R"(
SELECT current_database() AS table_catalog, nspname AS table_schema, relname AS table_name,
       CASE WHEN pg_has_role(relowner, 'USAGE') THEN pg_get_viewdef(pg_class.oid) END::varchar AS view_definition,
       'NONE'::varchar AS check_option, 'NO'::varchar(3) AS is_updatable,
       'NO'::varchar(3) AS is_insertable_into, 'NO'::varchar(3) AS is_trigger_updatable,
       'NO'::varchar(3) AS is_trigger_deletable, 'NO'::varchar(3) AS is_trigger_insertable_into
FROM pg_class, pg_namespace WHERE pg_namespace.oid = relnamespace AND relkind = 'v'
      AND (pg_has_role(relowner, 'USAGE')
           OR has_table_privilege(pg_class.oid, 'SELECT, INSERT, UPDATE, DELETE, TRUNCATE, REFERENCES, TRIGGER')))"},
    {"sequences", R"(
SELECT current_database() AS sequence_catalog, nspname AS sequence_schema, relname AS sequence_name,
       format_type(seqtypid, NULL)::varchar AS data_type, typlen * 8 AS numeric_precision,
       2 AS numeric_precision_radix, 0 AS numeric_scale, seqstart::varchar AS start_value,
       seqmin::varchar AS minimum_value, seqmax::varchar AS maximum_value, seqincrement::varchar AS increment,
       'NO'::varchar(3) AS cycle_option
FROM pg_sequence, pg_class, pg_namespace, pg_type
WHERE pg_class.oid = seqrelid AND pg_namespace.oid = relnamespace AND pg_type.oid = seqtypid
      AND seqrelid NOT IN (SELECT objid FROM pg_depend WHERE deptype = 'i')
      AND (pg_has_role(relowner, 'USAGE') OR has_sequence_privilege(seqrelid, 'SELECT, UPDATE, USAGE')))"},
    {"table_constraints", R"(
SELECT current_database() AS constraint_catalog, nspname AS constraint_schema, conname AS constraint_name,
       current_database() AS table_catalog, nspname AS table_schema, relname AS table_name,
       CASE contype WHEN 'p' THEN 'PRIMARY KEY' WHEN 'u' THEN 'UNIQUE' WHEN 'f' THEN 'FOREIGN KEY' ELSE 'CHECK'
       END::varchar AS constraint_type,
       CASE WHEN condeferrable THEN 'YES' ELSE 'NO' END::varchar(3) AS is_deferrable,
       CASE WHEN condeferred THEN 'YES' ELSE 'NO' END::varchar(3) AS initially_deferred, 'YES'::varchar(3) AS enforced,
       CASE WHEN contype <> 'u' THEN NULL WHEN indnullsnotdistinct THEN 'NO' ELSE 'YES' END::varchar(3) AS nulls_distinct
FROM (SELECT conrelid, conname, contype, condeferrable, condeferred, indnullsnotdistinct
      FROM pg_constraint LEFT JOIN pg_index ON indexrelid = conindid
      UNION ALL
      SELECT table_oid, constraint_name, 'c', false, false, NULL FROM information_schema._not_null_constraints
     ) constraints, pg_class, pg_namespace
WHERE pg_class.oid = conrelid AND pg_namespace.oid = relnamespace
      AND (pg_has_role(relowner, 'USAGE')
           OR has_table_privilege(pg_class.oid, 'INSERT, UPDATE, DELETE, TRUNCATE, REFERENCES, TRIGGER')))"},
    {"check_constraints", R"(
SELECT current_database() AS constraint_catalog, nspname AS constraint_schema, conname AS constraint_name,
       pg_get_expr(conbin, conrelid)::varchar AS check_clause
FROM pg_constraint, pg_class, pg_namespace
WHERE pg_class.oid = conrelid AND pg_namespace.oid = connamespace AND contype = 'c' AND pg_has_role(relowner, 'USAGE')
UNION
SELECT current_database(), nspname, constraint_name, (attname || ' IS NOT NULL')::varchar
FROM information_schema._not_null_constraints WHERE pg_has_role(relowner, 'USAGE'))"},
    {"_not_null_constraints", R"(
SELECT attrelid AS table_oid, relowner, nspname, attname,
       concat_ws('_', relnamespace, attrelid, attnum, 'not_null')::name AS constraint_name
FROM pg_attribute, pg_class, pg_namespace
WHERE attnotnull AND attnum > 0 AND pg_class.oid = attrelid AND relkind = 'r' AND pg_namespace.oid = relnamespace)"},
    {"key_column_usage", R"(
SELECT current_database() AS constraint_catalog, nspname AS constraint_schema, conname AS constraint_name,
       current_database() AS table_catalog, nspname AS table_schema, relname AS table_name, attname AS column_name,
       array_position(conkey, attnum) AS ordinal_position,
       array_position(indkey::int2[], confkey[array_position(conkey, attnum)]) + 1 AS position_in_unique_constraint
FROM pg_constraint, pg_index, pg_class, pg_namespace, pg_attribute
WHERE indexrelid = conindid AND pg_class.oid = conrelid AND pg_namespace.oid = connamespace AND attrelid = conrelid
      AND attnum = ANY (conkey)
      AND (pg_has_role(relowner, 'USAGE')
           OR has_table_privilege(pg_class.oid, 'SELECT, INSERT, UPDATE, DELETE, TRUNCATE, REFERENCES, TRIGGER')))"},
    {"referential_constraints", R"(
WITH actions (code, rule) AS (
  VALUES ('a'::"char", 'NO ACTION'::varchar), ('r', 'RESTRICT'), ('c', 'CASCADE'), ('n', 'SET NULL'),
         ('d', 'SET DEFAULT')
), constraints AS (
  SELECT current_database() AS catalog_name, nspname, conname, contype, conindid, confmatchtype, confupdtype, confdeltype,
         conrelid
  FROM pg_constraint, pg_namespace WHERE pg_namespace.oid = connamespace
)
SELECT own.catalog_name AS constraint_catalog, own.nspname AS constraint_schema, own.conname AS constraint_name,
       target.catalog_name AS unique_constraint_catalog, target.nspname AS unique_constraint_schema,
       target.conname AS unique_constraint_name,
       CASE own.confmatchtype WHEN 'f' THEN 'FULL' ELSE 'NONE' END::varchar AS match_option,
       (SELECT rule FROM actions WHERE code = own.confupdtype) AS update_rule,
       (SELECT rule FROM actions WHERE code = own.confdeltype) AS delete_rule
FROM constraints own LEFT JOIN constraints target ON target.conindid = own.conindid AND target.contype <> 'f'
     JOIN pg_class ON pg_class.oid = own.conrelid
WHERE own.contype = 'f'
      AND (pg_has_role(relowner, 'USAGE')
           OR has_table_privilege(pg_class.oid, 'INSERT, UPDATE, DELETE, TRUNCATE, REFERENCES, TRIGGER')))"},
    {"constraint_column_usage", R"(
SELECT current_database() AS table_catalog, table_schemas.nspname AS table_schema, relname AS table_name,
       attname AS column_name, current_database() AS constraint_catalog, own_schemas.nspname AS constraint_schema,
       conname AS constraint_name
FROM pg_constraint, pg_class, pg_attribute, pg_namespace own_schemas, pg_namespace table_schemas
WHERE pg_class.oid = CASE contype WHEN 'f' THEN confrelid ELSE conrelid END AND attrelid = pg_class.oid
      AND attnum = ANY (coalesce(confkey, conkey)) AND own_schemas.oid = connamespace
      AND table_schemas.oid = relnamespace AND pg_has_role(relowner, 'USAGE'))"},
};

}  // namespace

std::vector<SystemRelation> define_information_schema_views() {
  std::vector<SystemRelation> views;
  for (const auto& [name, query] : kViews)
    views.push_back({.name = name, .view_query = query, .schema_name = kInformationSchemaName});
  return views;
}

}  // namespace sidedb
