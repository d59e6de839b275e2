# Compiles several source files of a directory as one, because their headers take most of the time. Two files of a group
# cannot define the same name, even in anonymous namespaces: rename one. See journal/build-time.md.

# These define a name that another file of their group has too.
set(sidedb_separate_sources
    src/bulk_load/driver/publish_stage.cc
    src/bulk_load/formats/parquet/schema.cc
    src/bulk_load/formats/parquet/thrift.cc
    src/bulk_load/input/field_converter.cc
    src/cluster_admin/membership_editor.cc
    src/cluster_admin/page_server_rewinder.cc
    src/duckdb_adapter/table_scan.cc
    src/log_client/membership_follower.cc
    src/page_client/replica_selector.cc
    src/page_server/history/label_store.cc
    src/page_server/loads/load_preview.cc
    src/page_server/loads/load_staging.cc
    src/page_server/reads/scan_service.cc
    src/page_server/repair/replica_exporter.cc
    src/page_server/replicas/replica_abandonment.cc
    src/pgwire/connection.cc
    src/primary/latency_target.cc
    src/primary/publish/load_confirmer.cc
    src/primary/publish/load_key_filters.cc
    src/primary/publish/publish_queue.cc
    src/runtime/tls_stream.cc
    src/sql/formatting/number_template.cc
    src/sql/system/system_views.cc
    src/types/numeric_math.cc
    tests/simulation/cluster/directed_faults_test.cc
    tests/simulation/cluster/fault_injector.cc
    tests/unit/catalog/membership_test.cc
    tests/unit/storage/shard_view_test.cc
    tests/unit/storage/shared_symbols_test.cc)

# A file's group follows from a hash of its name. A new file so moves no other one, unless it doubles the group count,
# which only splits groups.
function(sidedb_group_sources target)
  set_target_properties(${target} PROPERTIES UNITY_BUILD ON UNITY_BUILD_MODE GROUP UNITY_BUILD_RELOCATABLE ON)
  # GCC takes an included source file for a header, and would warn about its anonymous types.
  target_compile_options(${target} PRIVATE -Wno-subobject-linkage)
  get_target_property(sources ${target} SOURCES)
  foreach(source IN LISTS sources)
    cmake_path(ABSOLUTE_PATH source)
    cmake_path(RELATIVE_PATH source BASE_DIRECTORY "${CMAKE_SOURCE_DIR}" OUTPUT_VARIABLE path)
    if(path IN_LIST sidedb_separate_sources)
      continue()
    endif()
    cmake_path(GET path PARENT_PATH directory)
    file(GLOB directory_sources "${CMAKE_SOURCE_DIR}/${directory}/*.cc")
    list(LENGTH directory_sources group_size)
    set(group_count 1)
    while(group_size GREATER 9)
      math(EXPR group_size "${group_size} / 2")
      math(EXPR group_count "${group_count} * 2")
    endwhile()
    string(MD5 hash "${path}")
    string(SUBSTRING "${hash}" 0 4 hash)
    math(EXPR group_index "0x${hash} % ${group_count}")
    string(MAKE_C_IDENTIFIER "${directory}_${group_index}" group_name)
    set_source_files_properties("${source}" PROPERTIES UNITY_GROUP "${group_name}")
  endforeach()
endfunction()
