sidedb_add_test(common sidedb_common)
