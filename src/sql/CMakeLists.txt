sidedb_add_library(sql sidedb_catalog sidedb_pgwire external_pg_query)
target_link_libraries(sidedb_sql PRIVATE re2::re2)
