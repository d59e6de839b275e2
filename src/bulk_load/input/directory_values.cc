#include "bulk_load/input/directory_values.h"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>

#include <filesystem>

#include "bulk_load/formats/field_names.h"
#include "bulk_load/input/field_converter.h"
#include "bulk_load/input/input_errors.h"
#include "bulk_load/input/value_spelling.h"

namespace sidedb {
namespace {

constexpr std::string_view kHiveNullText = "__HIVE_DEFAULT_PARTITION__";

// As in Hive, a percent sign without two hexadecimal digits is data.
std::string decode_percent_escapes(std::string_view text) {
  std::string decoded;
  for (size_t i = 0; i < text.size(); ++i) {
    if (std::string byte;
        text[i] == '%' && i + 2 < text.size() && absl::HexStringToBytes(text.substr(i + 1, 2), &byte)) {
      decoded += byte;
      i += 2;
    } else {
      decoded += text[i];
    }
  }
  return decoded;
}

bool may_read_from_directory(const InputFile& file, const Column& column, const ReadOptions& options) {
  const std::vector<std::string>& field_names = options.columns.empty() ? file.header : options.columns;
  if (column.is_generated() || (field_names.empty() && file.syntax.format != FileFormat::kJsonLines)) return false;
  const std::string name = normalize_name(column.name);
  return std::ranges::count(field_names, name, normalize_name) == 0 &&
         std::ranges::count(options.ignored_columns, name, normalize_name) == 0;
}

Result<std::optional<std::string>> convert_directory_text(const std::string& text, SqlType type,
                                                          const ReadOptions& options) {
  if (text == kHiveNullText || text == options.null_text) return std::nullopt;
  if (!options.null_text && absl::EqualsIgnoreCase(text, "null")) {
    return Error{ErrorCode::kBadCopyFileFormat, fmt::format("{:?} may or may not mean NULL", text), "",
                 "Pass the text that means NULL to --null."};
  }
  std::string standard_text;
  if (has_declared_spelling(options.value_format, type.id)) {
    SIDEDB_TRY(rewrite_spelling(options.value_format, type.id, text, standard_text));
  } else {
    standard_text = text;
  }
  CellArena arena;
  SIDEDB_TRY(parse_cell(type, standard_text, TimeZone(), arena));
  return std::optional(std::move(standard_text));
}

}  // namespace

Result<DirectoryValues> parse_directory_values(const InputFile& file, const Table& table, const ReadOptions& options,
                                               LoadMode mode) {
  DirectoryValues values;
  const auto add_component = [&](std::string_view component, bool is_directory) -> Status {
    const size_t separator = component.find('=');
    if (separator == std::string_view::npos) return Ok{};
    const std::string name = decode_percent_escapes(component.substr(0, separator));
    const Column* const exact_column = table.find_column(name);
    for (const Column& column : table.columns) {
      if (exact_column != nullptr ? &column != exact_column : normalize_name(column.name) != normalize_name(name))
        continue;
      if (!may_read_from_directory(file, column, options)) continue;
      if (mode == LoadMode::kDelete && std::ranges::count(table.primary_key, column.id, &KeyColumn::column) == 0)
        continue;
      if (!is_directory) {
        return make_error(ErrorCode::kFeatureNotSupported,
                          "the header lacks column \"{}\", which only a directory name can supply, not a file name",
                          column.name);
      }
      const auto value =
          convert_directory_text(decode_percent_escapes(component.substr(separator + 1)), column.type, options);
      if (!value) return add_location(value.get_error(), fmt::format("directory name {:?}", component));
      if (values.emplace(column.id, *value).first->second != *value) {
        return make_error(ErrorCode::kAmbiguousColumn, "the directory names have different values of column \"{}\"",
                          column.name);
      }
    }
    return Ok{};
  };
  for (const std::filesystem::path path : {file.path, file.listed_path}) {
    for (const auto& directory : path.parent_path()) SIDEDB_TRY(add_component(directory.native(), true));
    SIDEDB_TRY(add_component(path.filename().native(), false));
  }
  return values;
}

}  // namespace sidedb
