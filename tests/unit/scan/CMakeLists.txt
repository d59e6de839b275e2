sidedb_add_test(scan sidedb_scan sidedb_simulator sidedb_allocator external_duckdb)
target_sources(scan_test PRIVATE ../storage/storage_fixture.cc)
