file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(sidedb ${sources})
sidedb_configure_target(sidedb)
target_compile_definitions(sidedb PRIVATE SIDEDB_VERSION="${PROJECT_VERSION}")
target_link_libraries(sidedb PRIVATE
  sidedb_allocator
  sidedb_runtime
  sidedb_pgwire
  sidedb_backup
  sidedb_bench
  sidedb_cluster_admin
  sidedb_controller
  sidedb_primary
  sidedb_scan
  sidedb_gateway
  sidedb_monitoring
  sidedb_log_node
  sidedb_page_server
  sidedb_loader
)

# CMake would pad the search path with an empty entry, at which its search for libraries stops. It would then install
# those of the host.
set_target_properties(sidedb PROPERTIES BUILD_WITH_INSTALL_RPATH ON INSTALL_RPATH "${duckdb_root}/lib")

# The installed directory is relocatable: it holds every library except glibc, and only relative search paths.
install(CODE "cmake_policy(SET CMP0207 NEW)")
install(TARGETS sidedb
        RUNTIME_DEPENDENCIES DIRECTORIES "${SIDEDB_ENVIRONMENT}/lib"
        PRE_EXCLUDE_REGEXES "^ld-linux" "^lib(c|m|dl|rt|pthread|resolv|util)\\.so"
        LIBRARY DESTINATION lib)
install(CODE "execute_process(COMMAND \"${SIDEDB_ENVIRONMENT}/bin/patchelf\" --force-rpath --set-rpath [[$ORIGIN/../lib]]
                                      \"\${CMAKE_INSTALL_PREFIX}/bin/sidedb\" COMMAND_ERROR_IS_FATAL ANY)")
install(CODE "execute_process(COMMAND \"${SIDEDB_ENVIRONMENT}/bin/patchelf\" --force-rpath --set-rpath [[$ORIGIN]]
                                      \"\${CMAKE_INSTALL_PREFIX}/lib/libsidedb_duckdb.so\" COMMAND_ERROR_IS_FATAL ANY)")
install(DIRECTORY "${CMAKE_SOURCE_DIR}/deploy/systemd" "${CMAKE_SOURCE_DIR}/deploy/monitoring" DESTINATION share)
