sidedb_add_library(primary sidedb_log_client sidedb_pgwire sidedb_sql absl::int128)
