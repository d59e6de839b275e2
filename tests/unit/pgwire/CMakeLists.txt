sidedb_add_test(pgwire sidedb_pgwire pq)
