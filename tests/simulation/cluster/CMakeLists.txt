sidedb_add_test(cluster_simulation sidedb_simulator sidedb_controller sidedb_loader sidedb_log_node sidedb_page_server
                sidedb_cluster_admin sidedb_primary)
target_sources(cluster_simulation_test PRIVATE ../log_damage.cc)
