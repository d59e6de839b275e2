# An object library, so that its definitions replace those of the standard library. Sanitizers bring their own.
if(SIDEDB_SANITIZER)
  add_library(sidedb_allocator INTERFACE)
else()
  add_library(sidedb_allocator OBJECT allocation_operators.cc)
  sidedb_configure_target(sidedb_allocator)
  target_link_libraries(sidedb_allocator PUBLIC mimalloc)
endif()
