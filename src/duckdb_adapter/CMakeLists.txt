sidedb_add_library(duckdb_adapter sidedb_pgwire sidedb_sql sidedb_storage sidedb_catalog)
target_link_libraries(sidedb_duckdb_adapter PRIVATE external_duckdb)
# GCC vectorizes these conversion loops only at -O3.
set_source_files_properties(column_converter.cc PROPERTIES COMPILE_OPTIONS -O3)
