sidedb_add_library(runtime sidedb_common absl::random_random lz4 mimalloc rt ssl crypto)
