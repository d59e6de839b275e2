sidedb_add_test(types sidedb_types)
target_compile_definitions(types_test PRIVATE POSTGRES_RESULTS_PATH="${CMAKE_CURRENT_SOURCE_DIR}/postgres_results.jsonl")
