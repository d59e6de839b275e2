sidedb_add_library(common fmt::fmt spdlog::spdlog absl::flat_hash_map absl::flat_hash_set absl::btree
                   absl::any_invocable absl::inlined_vector absl::strings absl::time Threads::Threads)
set_source_files_properties(checksum_avx2.cc PROPERTIES COMPILE_OPTIONS -mavx2)
