sidedb_add_library(object_store sidedb_runtime absl::strings curl crypto)
