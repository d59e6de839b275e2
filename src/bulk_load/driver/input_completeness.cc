#include "bulk_load/driver/input_completeness.h"

#include <numeric>

namespace sidedb {
namespace {

Error make_empty_input_error(std::string_view input_name) {
  Error error = make_error(
      ErrorCode::kCardinalityViolation,
      "{} has no rows, so its extract may have failed; replace-table would delete the missing rows", input_name);
  error.hint = "If it is meant to be empty, pass --allow-empty.";
  return error;
}

Error make_unterminated_input_error(const ListedFile& listed) {
  Error error = make_error(ErrorCode::kBadCopyFileFormat,
                           "{} ends without a line terminator, so its writer may have failed inside the last value, "
                           "and later rows may be missing",
                           listed.file->path);
  error.hint = listed.is_stream ? "If the input is complete, end its last line."
                                : "If the file is complete, end its last line, or pass --expect-rows.";
  return error;
}

}  // namespace

Status check_input_is_complete(const LoadContext& context, const ListedFile& listed) {
  const LoadOptions& options = context.options;
  const InputFile& file = *listed.file;
  if (listed.is_stream && options.mode == LoadMode::kReplaceTable) {
    if (file.data_end == file.data_begin && !options.allows_empty_input) return make_empty_input_error(file.path);
    return file.ends_inside_line ? Status(make_unterminated_input_error(listed)) : Ok{};
  }
  // A truncated JSON object is malformed, and the client of COPY states that its data has ended.
  if (!file.ends_inside_line || file.syntax.format == FileFormat::kJsonLines || options.read_options.has_only_records)
    return Ok{};
  if (listed.is_stream) return make_unterminated_input_error(listed);
  // Editors and spreadsheets save files without a last terminator.
  if (options.expected_row_count) return Ok{};
  if (options.policy != ConflictPolicy::kFail) return make_unterminated_input_error(listed);
  context.report_notice(
      fmt::format("{} ends without a line terminator; its last value is taken to be complete", file.path));
  return Ok{};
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
