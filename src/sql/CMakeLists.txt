sidedb_add_library(sql sidedb_catalog sidedb_pgwire external_pg_query)
target_link_libraries(sidedb_sql PRIVATE re2::re2)

# Writes PostgreSQL's names of errors as the array elements that error_conditions.cc includes.
set(error_pattern "^([0-9A-Z]+) +E +[A-Z_0-9]+ +([a-z_0-9]+)$")
file(STRINGS "${SIDEDB_ENVIRONMENT}/share/errcodes.txt" conditions REGEX "${error_pattern}")
list(TRANSFORM conditions REPLACE "${error_pattern}" "{\"\\2\", \"\\1\"},\n")
list(JOIN conditions "" conditions)
file(CONFIGURE OUTPUT error_conditions.inc CONTENT "@conditions@" @ONLY)
set_source_files_properties(routines/error_conditions.cc PROPERTIES INCLUDE_DIRECTORIES "${CMAKE_CURRENT_BINARY_DIR}")
