# Imported targets for the libraries that scripts/install_dependencies.sh installs.
include_directories(SYSTEM "${SIDEDB_ENVIRONMENT}/include")
link_directories("${SIDEDB_ENVIRONMENT}/lib")

# Later packages cache this result. It would add -pthread from the second configuration on, and so recompile every file.
unset(THREADS_HAVE_PTHREAD_ARG CACHE)
find_package(Threads REQUIRED)
find_package(absl REQUIRED)
find_package(fmt REQUIRED)
find_package(re2 REQUIRED)
find_package(spdlog REQUIRED)
find_package(GTest REQUIRED)

set(duckdb_root "${SIDEDB_DEPENDENCY_DIRECTORY}/duckdb")
add_library(external_duckdb INTERFACE)
target_include_directories(external_duckdb SYSTEM INTERFACE "${duckdb_root}/include")
target_link_libraries(external_duckdb INTERFACE "${duckdb_root}/lib/libsidedb_duckdb.so")

set(debian_root "${SIDEDB_DEPENDENCY_DIRECTORY}/debian/usr")
add_library(external_pg_query INTERFACE)
target_include_directories(external_pg_query SYSTEM INTERFACE "${debian_root}/include")
target_link_libraries(external_pg_query INTERFACE "${debian_root}/lib/x86_64-linux-gnu/libpg_query.a"
                      "${debian_root}/lib/x86_64-linux-gnu/libprotobuf-c.a")
