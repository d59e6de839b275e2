#include "bulk_load/driver/input_completeness.h"

#include <numeric>

#include "bulk_load/formats/text_split.h"

namespace sidedb {
namespace {

Error make_empty_input_error(std::string_view input_name) {
  Error error = make_error(
      ErrorCode::kCardinalityViolation,
      "{} has no rows, so its extract may have failed; replace-table would delete the missing rows", input_name);
  error.hint = "If it is meant to be empty, pass --allow-empty.";
  return error;
}

}  // namespace

Status check_stream_is_complete(const LoadOptions& options, const ListedFile& listed) {
  if (!listed.is_stream || options.mode != LoadMode::kReplaceTable) return Ok{};
  const InputFile& file = *listed.file;
  if (file.data_end == file.data_begin) {
    return options.allows_empty_input ? Status(Ok{}) : make_empty_input_error(file.path);
  }
  std::string last_byte;
  SIDEDB_TRY(append_file_bytes(last_byte, *listed.spooled_file, file.data_end - 1, 1));
  if (last_byte[0] == file.syntax.line_terminator) return Ok{};
  Error error = make_error(ErrorCode::kBadCopyFileFormat,
                           "{} ends without a line terminator, so its writer may have failed; replace-table would "
                           "delete the missing rows",
                           file.path);
  error.hint = "If the input is complete, end its last line, or load it from a file.";
  return error;
}

Status check_row_counts(const LoadOptions& options, const LoadPlan& plan, std::span<const uint64_t> split_row_counts) {
  const uint64_t row_count = std::reduce(split_row_counts.begin(), split_row_counts.end());
  if (options.expected_row_count.value_or(row_count) != row_count) {
    return make_error(ErrorCode::kCardinalityViolation, "the input has {} rows, but {} are expected", row_count,
                      *options.expected_row_count);
  }
  if (options.mode != LoadMode::kReplaceTable || options.allows_empty_input) return Ok{};
  std::vector<uint64_t> table_row_counts(plan.tables.size());
  for (size_t i = 0; i < plan.splits.size(); ++i) table_row_counts[plan.splits[i].table_index] += split_row_counts[i];
  for (size_t i = 0; i < plan.tables.size(); ++i) {
    if (table_row_counts[i] > 0) continue;
    return make_empty_input_error(fmt::format("the input of table \"{}\"", plan.tables[i].table->name));
  }
  return Ok{};
}

}  // namespace sidedb
