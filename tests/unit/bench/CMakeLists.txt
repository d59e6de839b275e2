sidedb_add_test(bench sidedb_bench)
