sidedb_add_test(sql sidedb_sql)
