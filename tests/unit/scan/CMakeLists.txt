sidedb_add_test(scan sidedb_scan sidedb_simulator)
target_sources(scan_test PRIVATE ../storage/storage_fixture.cc)
