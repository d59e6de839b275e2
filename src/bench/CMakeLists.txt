sidedb_add_library(bench sidedb_cluster_admin sidedb_bulk_load pq absl::random_random absl::random_distributions)

set(schema_path "${CMAKE_SOURCE_DIR}/bench/workload/schema.sql")
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS "${schema_path}")
file(READ "${schema_path}" schema)
file(CONFIGURE OUTPUT booking_schema.inc CONTENT "R\"sql(@schema@)sql\"" @ONLY)
target_include_directories(sidedb_bench PRIVATE "${CMAKE_CURRENT_BINARY_DIR}")
