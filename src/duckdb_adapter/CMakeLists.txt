sidedb_add_library(duckdb_adapter sidedb_pgwire sidedb_sql sidedb_storage sidedb_catalog)
target_link_libraries(sidedb_duckdb_adapter PRIVATE external_duckdb lz4 ${CMAKE_DL_LIBS})
# GCC vectorizes the loops of these files only at -O3.
set_source_files_properties(column_converter.cc column_filter.cc datetime_functions.cc join_key_set.cc group_interner.cc lookup_join.cc lookup_table.cc distribution/chunk_codec.cc partial_group_table.cc sum_aggregates.cc
                            PROPERTIES COMPILE_OPTIONS -O3)
