cmake_minimum_required(VERSION 4.3)

set(SIDEDB_DEPENDENCY_DIRECTORY "${CMAKE_SOURCE_DIR}/.deps" CACHE PATH "Output of scripts/install_dependencies.sh")
set(SIDEDB_SANITIZER "" CACHE STRING "Value of -fsanitize, or empty")
set(SIDEDB_ENVIRONMENT "${SIDEDB_DEPENDENCY_DIRECTORY}/env")
set(CMAKE_CXX_COMPILER "${SIDEDB_ENVIRONMENT}/bin/x86_64-conda-linux-gnu-g++")
set(CMAKE_CXX_COMPILER_LAUNCHER "${SIDEDB_ENVIRONMENT}/bin/ccache")
set(CMAKE_PREFIX_PATH "${SIDEDB_ENVIRONMENT}")

project(sidedb VERSION 0.4.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_SCAN_FOR_MODULES OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY "${CMAKE_BINARY_DIR}/bin")
add_compile_options(-O2 -g1 -fno-omit-frame-pointer -march=x86-64-v2)
add_link_options(-fuse-ld=mold "-B${SIDEDB_ENVIRONMENT}/bin")
if(SIDEDB_SANITIZER)
  add_compile_options(-O1 -fsanitize=${SIDEDB_SANITIZER} -fno-sanitize-recover=all -Wno-tsan)
  # With these checks GCC cannot compare function addresses at compile time, which Abseil's hash tables do. A null
  # dereference is still reported, as a segmentation fault.
  add_compile_options(-fno-sanitize=null,nonnull-attribute,returns-nonnull-attribute)
  # Keeps the layout of those tables equal to that in the Abseil library, which is built without sanitizers.
  add_compile_definitions(NDEBUG_SANITIZER)
  # Bounds checks for string_view, span and vector, whose overruns often stay inside one allocation.
  add_compile_definitions(_GLIBCXX_ASSERTIONS)
  add_link_options(-fsanitize=${SIDEDB_SANITIZER})
else()
  # Removes the assertions of Abseil and Boost, some of which visit a whole hash table. SIDEDB_CHECK stays.
  add_compile_definitions(NDEBUG)
endif()

include(cmake/dependencies.cmake)
include(cmake/targets.cmake)
enable_testing()

file(GLOB module_lists CONFIGURE_DEPENDS src/*/CMakeLists.txt tests/*/CMakeLists.txt tests/*/*/CMakeLists.txt
     bench/CMakeLists.txt)
foreach(module_list IN LISTS module_lists)
  cmake_path(GET module_list PARENT_PATH module_directory)
  add_subdirectory("${module_directory}")
endforeach()
