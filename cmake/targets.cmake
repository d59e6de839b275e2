# One library per source directory and one test executable per test directory.

include(${CMAKE_CURRENT_LIST_DIR}/unity_build.cmake)

function(sidedb_configure_target target)
  sidedb_group_sources(${target})
  target_include_directories(${target} PUBLIC "${CMAKE_SOURCE_DIR}/src")
  target_compile_options(${target} PRIVATE -Wall -Wextra -Wno-missing-field-initializers -Werror
                         -Wno-maybe-uninitialized)
endfunction()

# Defines sidedb_NAME from every source file under the current directory. ARGN lists the libraries that it links.
function(sidedb_add_library name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  add_library(sidedb_${name} STATIC ${sources})
  sidedb_configure_target(sidedb_${name})
  target_link_libraries(sidedb_${name} PUBLIC ${ARGN})
endfunction()

# Defines and registers NAME_test from every source file in the current directory.
function(sidedb_add_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  add_executable(${name}_test ${sources})
  sidedb_configure_target(${name}_test)
  target_include_directories(${name}_test PRIVATE "${CMAKE_SOURCE_DIR}/tests")
  target_compile_options(${name}_test PRIVATE -O1)
  target_link_libraries(${name}_test PRIVATE ${ARGN} GTest::gmock GTest::gtest_main)
  gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 PROPERTIES LABELS ${name}_test)
endfunction()

include(GoogleTest)
