sidedb_add_library(storage sidedb_runtime)
# The loops over columns are written for the vectorizer, which -O2 hardly applies.
target_compile_options(sidedb_storage PRIVATE -O3)
