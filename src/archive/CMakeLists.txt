sidedb_add_library(archive sidedb_catalog sidedb_object_store absl::strings zstd)
