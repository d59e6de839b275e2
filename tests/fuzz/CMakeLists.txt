sidedb_add_test(fuzz sidedb_simulator sidedb_cluster_admin sidedb_controller sidedb_gateway sidedb_loader sidedb_log_node
                sidedb_page_server sidedb_primary)
file(GLOB simulated_cluster_sources CONFIGURE_DEPENDS ../simulation/cluster/*.cc)
list(FILTER simulated_cluster_sources EXCLUDE REGEX "_test\\.cc$")
target_sources(fuzz_test PRIVATE ${simulated_cluster_sources} ../simulation/log_damage.cc
               ../unit/storage/storage_fixture.cc)
