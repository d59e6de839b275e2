sidedb_add_library(simulator sidedb_runtime)
target_include_directories(sidedb_simulator PUBLIC "${CMAKE_SOURCE_DIR}/tests")
