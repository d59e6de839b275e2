// The catalogs that only pg_dump and the introspection of some frameworks read.
#include "sql/system/system_catalog.h"
#include "types/cast.h"

namespace sidedb {
namespace {

// As in PostgreSQL, casts of arrays and casts through the text form have no row. No cast has a row of pg_proc.
void generate_casts(const SystemCatalog& /*catalog*/, SystemRowSink add_row) {
  uint32_t next_oid = 10'000;
  const std::vector<TypeId> types = list_types();
  for (const TypeId source : types) {
    for (const TypeId target : types) {
      if (source == target || source == TypeId::kUnknown || is_array_type(source) || is_array_type(target) ||
          !is_cast_allowed(source, target, CastContext::kExplicit))
        continue;
      const bool is_implicit = is_cast_allowed(source, target, CastContext::kImplicit);
      if (is_string_type(source) != is_string_type(target) && !is_implicit) continue;
      const bool is_assignment = is_cast_allowed(source, target, CastContext::kAssignment);
      add_row({next_oid++, source, target, is_implicit ? 'i' : is_assignment ? 'a' : 'e'});
    }
  }
}

// These two list their objects. SideDB does not keep the counters.
constexpr std::string_view kTableBlocksQuery = R"(
SELECT pg_class.oid AS relid, nspname AS schemaname, relname, NULL::int8 AS heap_blks_read, NULL::int8 AS heap_blks_hit,
       NULL::int8 AS idx_blks_read, NULL::int8 AS idx_blks_hit, NULL::int8 AS toast_blks_read,
       NULL::int8 AS toast_blks_hit, NULL::int8 AS tidx_blks_read, NULL::int8 AS tidx_blks_hit
FROM pg_class, pg_namespace WHERE pg_namespace.oid = relnamespace AND relkind IN ('r', 'm'))";
constexpr std::string_view kIndexUsageQuery = R"(
SELECT indrelid AS relid, indexrelid, nspname AS schemaname, tables.relname, indexes.relname AS indexrelname,
       NULL::int8 AS idx_scan, NULL::timestamptz AS last_idx_scan, NULL::int8 AS idx_tup_read,
       NULL::int8 AS idx_tup_fetch
FROM pg_index, pg_class tables, pg_class indexes, pg_namespace
WHERE tables.oid = indrelid AND indexes.oid = indexrelid AND pg_namespace.oid = tables.relnamespace)";

}  // namespace

std::vector<SystemRelation> define_client_catalogs() {
  return {
      {2605, "pg_cast", "oid oid, castsource oid, casttarget oid, castfunc oid 0, castcontext char, castmethod char f",
       generate_casts},
      {.name = "pg_statio_all_tables", .view_query = kTableBlocksQuery},
      {.name = "pg_stat_user_indexes", .view_query = kIndexUsageQuery},

      {2602, "pg_amop",
       "oid oid, amopfamily oid, amoplefttype oid, amoprighttype oid, amopstrategy int2, amoppurpose char, amopopr "
       "oid, amopmethod oid, amopsortfamily oid"},
      {2603, "pg_amproc",
       "oid oid, amprocfamily oid, amproclefttype oid, amprocrighttype oid, amprocnum int2, amproc regproc"},
      {2607, "pg_conversion",
       "oid oid, conname name, connamespace oid, conowner oid, conforencoding int4, contoencoding int4, conproc "
       "regproc, condefault bool"},
      {3394, "pg_init_privs", "objoid oid, classoid oid, objsubid int4, privtype char, initprivs _aclitem"},
      {2995, "pg_largeobject_metadata", "oid oid, lomowner oid, lomacl _aclitem"},
      {2617, "pg_operator",
       "oid oid, oprname name, oprnamespace oid, oprowner oid, oprkind char, oprcanmerge bool, oprcanhash bool, "
       "oprleft oid, oprright oid, oprresult oid, oprcom oid, oprnegate oid, oprcode regproc, oprrest regproc, oprjoin "
       "regproc"},
      {2753, "pg_opfamily", "oid oid, opfmethod oid, opfname name, opfnamespace oid, opfowner oid"},
      {0, "pg_seclabels",
       "objoid oid, classoid oid, objsubid int4, objtype text, objnamespace oid, objname text, provider text, label "
       "text"},
      {3592, "pg_shseclabel", "objoid oid, classoid oid, provider text, label text"},
      {6100, "pg_subscription",
       "oid oid, subdbid oid, subskiplsn text, subname name, subowner oid, subenabled bool, subbinary bool, substream "
       "char, "
       "subtwophasestate char, subdisableonerr bool, subpasswordrequired bool, subrunasowner bool, subfailover bool, "
       "subconninfo text, subslotname name, subsynccommit text, subpublications _text, suborigin text"},
      {3576, "pg_transform", "oid oid, trftype oid, trflang oid, trffromsql regproc, trftosql regproc"},
      {3602, "pg_ts_config", "oid oid, cfgname name, cfgnamespace oid, cfgowner oid, cfgparser oid"},
      {3600, "pg_ts_dict",
       "oid oid, dictname name, dictnamespace oid, dictowner oid, dicttemplate oid, dictinitoption text"},
      {3601, "pg_ts_parser",
       "oid oid, prsname name, prsnamespace oid, prsstart regproc, prstoken regproc, prsend regproc, prsheadline "
       "regproc, prslextype regproc"},
      {3764, "pg_ts_template", "oid oid, tmplname name, tmplnamespace oid, tmplinit regproc, tmpllexize regproc"},
      {0, "pg_user_mappings", "umid oid, srvid oid, srvname name, umuser oid, usename name, umoptions _text"},
  };
}

}  // namespace sidedb
