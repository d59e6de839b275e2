sidedb_add_library(allocator sidedb_runtime)
# Each executable compiles the operators itself, so that they replace those of the standard library. Sanitizers bring
# their own.
set_source_files_properties(allocation_operators.cc PROPERTIES HEADER_FILE_ONLY ON)
if(NOT SIDEDB_SANITIZER)
  target_sources(sidedb_allocator INTERFACE allocation_operators.cc)
endif()
