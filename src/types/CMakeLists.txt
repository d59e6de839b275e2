sidedb_add_library(types sidedb_common)
# PostgreSQL's Unicode tables. The other members of that library define the same symbols as libpg_query.
set(unicode_objects unicode_case_shlib.o unicode_category_shlib.o)
set(common_library "${SIDEDB_ENVIRONMENT}/lib/libpgcommon_shlib.a")
add_custom_command(OUTPUT ${unicode_objects} COMMAND "${CMAKE_AR}" x "${common_library}" ${unicode_objects}
                   DEPENDS "${common_library}")
target_sources(sidedb_types PRIVATE ${unicode_objects})

# Writes the environment's time zone files as the array elements that time_zone_rules.cc includes.
set(zone_directory "${SIDEDB_ENVIRONMENT}/share/zoneinfo")
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS "${CMAKE_SOURCE_DIR}/environment-lock.txt")
file(GLOB_RECURSE zone_names RELATIVE "${zone_directory}" "${zone_directory}/[A-Z]*")
list(SORT zone_names CASE INSENSITIVE)
foreach(name IN LISTS zone_names)
  file(READ "${zone_directory}/${name}" contents HEX)
  string(REGEX REPLACE ".." "\\\\x\\0" contents "${contents}")
  string(TOLOWER "${name}" lowercase_name)
  string(APPEND elements "{\"${lowercase_name}\", \"${name}\", \"${contents}\"sv},\n")
endforeach()
file(CONFIGURE OUTPUT time_zone_files.inc CONTENT "@elements@" @ONLY)
set_source_files_properties(time_zone_rules.cc PROPERTIES INCLUDE_DIRECTORIES "${CMAKE_CURRENT_BINARY_DIR}")
