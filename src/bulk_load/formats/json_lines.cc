#include "bulk_load/formats/json_lines.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <simdjson.h>

#include "bulk_load/formats/field_names.h"

namespace sidedb {
namespace {

using simdjson::ondemand::json_type;

constexpr size_t kMaximumReportedBytes = 100;

Status check_json(simdjson::error_code code, std::string_view line) {
  if (code == simdjson::SUCCESS) [[likely]]
    return Ok{};
  return Error{ErrorCode::kBadCopyFileFormat,
               fmt::format("the line is not one JSON object: {:?}", line.substr(0, kMaximumReportedBytes)),
               simdjson::error_message(code),
               "JSON Lines has one object per line, without an enclosing array, commas between lines or comments."};
}

// For a malformed line: whether it may be a part of a value on several lines, or several records. In JSON, the token
// before a nested object is a colon, a comma or an opening bracket, so the line before such an object is one of these.
bool may_misplace_record_boundary(std::string_view line) {
  line = absl::StripAsciiWhitespace(line);
  if (line.find_last_of(":,[") == line.size() - 1 || line.find_first_of("\r\n") != std::string_view::npos) return true;
  // Any other line may begin inside a string with a literal newline.
  const bool are_strings_known = line.starts_with('{');
  bool is_in_string = false;
  int64_t depth = 0;
  for (size_t i = 0; i < line.size() && depth >= 0; ++i) {
    if (is_in_string && line[i] == '\\') {
      ++i;
    } else if (line[i] == '"') {
      is_in_string = are_strings_known && !is_in_string;
    } else if (!is_in_string) {
      depth += (line[i] == '{' || line[i] == '[') - (line[i] == '}' || line[i] == ']');
    }
  }
  return depth < 0;
}

// Parses one line at a time.
class ObjectParser {
 public:
  // Calls visit(key, field, first token of the value), which returns a Status, for each member. The views stay valid
  // until the next call.
  Status visit_members(std::string_view line, const auto& visit) {
    padded_line_.assign(line).append(simdjson::SIMDJSON_PADDING, ' ');
    simdjson::ondemand::document document;
    simdjson::ondemand::object object;
    SIDEDB_TRY(check_json(parser_.iterate(padded_line_.data(), line.size(), padded_line_.size()).get(document), line));
    SIDEDB_TRY(check_json(document.get_object().get(object), line));
    for (auto member : object) {
      std::string_view key;
      simdjson::ondemand::value value;
      TextField field;
      simdjson::error_code code = member.unescaped_key().get(key);
      if (code == simdjson::SUCCESS) code = member.value().get(value);
      if (code != simdjson::SUCCESS) return check_json(code, line);
      const std::string_view token = value.raw_json_token();
      if (code = read_field(value, field); code != simdjson::SUCCESS) return check_json(code, line);
      SIDEDB_TRY(visit(key, field, token));
    }
    return check_json(document.at_end() ? simdjson::SUCCESS : simdjson::TRAILING_CONTENT, line);
  }

  // The line of the last call, with trailing spaces.
  std::string_view get_line() const { return padded_line_; }

 private:
  static simdjson::error_code read_field(simdjson::ondemand::value& value, TextField& field) {
    json_type type{};
    if (const simdjson::error_code code = value.type().get(type)) return code;
    if (type == json_type::string) return value.get_string().get(field.text);
    if (const simdjson::error_code code = value.raw_json().get(field.text)) return code;
    field.text = absl::StripTrailingAsciiWhitespace(field.text);
    field.is_null = field.text == "null";
    // Python writes these three.
    if (field.text == "NaN" || field.text == "Infinity" || field.text == "-Infinity") return simdjson::SUCCESS;
    if (type == json_type::number) {
      const auto is_number_character = [](char character) {
        return absl::ascii_isdigit(character) || std::string_view("+-.eE").find(character) != std::string_view::npos;
      };
      return std::ranges::all_of(field.text, is_number_character) ? simdjson::SUCCESS : simdjson::NUMBER_ERROR;
    }
    const bool is_valid = type == json_type::array || type == json_type::object || field.is_null ||
                          field.text == "true" || field.text == "false";
    return is_valid ? simdjson::SUCCESS : simdjson::TAPE_ERROR;
  }

  simdjson::ondemand::parser parser_;
  std::string padded_line_;
};

bool is_blank_line(std::string_view line) { return absl::StripLeadingAsciiWhitespace(line).empty(); }

class JsonTokenizer final : public Tokenizer {
 public:
  JsonTokenizer(const TextSyntax& syntax, std::vector<JsonField> definitions)
      : Tokenizer(syntax), definitions_(std::move(definitions)) {
    for (size_t i = 0; i < definitions_.size(); ++i) {
      indexes_by_name_.emplace(definitions_[i].key, i);
      indexes_by_normalized_name_[normalize_name(definitions_[i].key)].push_back(i);
    }
  }

  Result<std::span<const TextField>> read_record() override {
    const std::span<char> characters = read_line();
    const std::string_view line(characters.data(), characters.size());
    if (is_blank_line(line)) return std::span<const TextField>();
    preserves_validity_ = line.find("\\u0000") == std::string_view::npos;
    fields_.assign(definitions_.size(), {.is_null = true});
    // The parser has a copy of the line, so the fields can overwrite it. Together they are shorter than it.
    char* unused_characters = characters.data();
    size_t index = 0;
    SIDEDB_TRY(
        parser_.visit_members(line, [&](std::string_view key, TextField field, std::string_view token) -> Status {
          if (index == definitions_.size() || definitions_[index].key != key) {
            SIDEDB_ASSIGN(index, find_field_index(key));
          }
          if (is_present(fields_[index]))
            return make_error(ErrorCode::kBadCopyFileFormat, "key {:?} occurs twice", key);
          if (definitions_[index].keeps_quotes && token.starts_with('"'))
            field.text = absl::StripTrailingAsciiWhitespace(token);
          const size_t size = field.text.copy(unused_characters, field.text.size());
          const bool is_string = token.starts_with('"');
          if (definitions_[index].has_decimal_comma && !is_string)
            std::replace(unused_characters, unused_characters + size, '.', ',');
          fields_[index++] = {{unused_characters, size}, field.is_null, is_string};
          unused_characters += size;
          return Ok{};
        }));
    for (size_t i = 0; i < fields_.size(); ++i) {
      if (is_present(fields_[i]) || !definitions_[i].is_required) continue;
      return make_error(ErrorCode::kBadCopyFileFormat,
                        "key {:?} is missing; with --mode update, every record must have the same keys",
                        definitions_[i].key);
    }
    return std::span<const TextField>(fields_);
  }

  bool can_continue() const override { return !may_misplace_record_boundary(parser_.get_line()); }

 private:
  static bool is_present(const TextField& field) { return field.text.data() != nullptr; }

  Result<size_t> find_field_index(std::string_view key) const {
    if (const auto found = indexes_by_name_.find(key); found != indexes_by_name_.end()) return found->second;
    const auto similar = indexes_by_normalized_name_.find(normalize_name(key));
    if (similar != indexes_by_normalized_name_.end() && similar->second.size() == 1) return similar->second.front();
    Error error = make_error(ErrorCode::kUndefinedColumn, "key {:?} is not one of the loaded columns",
                             key.substr(0, kMaximumReportedBytes));
    error.hint = "The keys of the first records select the columns. If later records have more, list all in --columns.";
    return error;
  }

  const std::vector<JsonField> definitions_;
  absl::flat_hash_map<std::string_view, size_t> indexes_by_name_;
  absl::flat_hash_map<std::string, std::vector<size_t>> indexes_by_normalized_name_;
  ObjectParser parser_;
};

}  // namespace

std::unique_ptr<Tokenizer> create_json_tokenizer(const TextSyntax& syntax, std::vector<JsonField> fields) {
  return std::make_unique<JsonTokenizer>(syntax, std::move(fields));
}

Result<std::vector<std::string>> list_json_keys(std::string_view text, char line_terminator) {
  ObjectParser parser;
  std::vector<std::string> keys;
  absl::flat_hash_set<std::string> known_keys;
  Status first_status = Ok{};
  while (!text.empty()) {
    const std::string_view line = text.substr(0, text.find(line_terminator));
    text.remove_prefix(std::min(line.size() + 1, text.size()));
    if (is_blank_line(line)) continue;
    const size_t valid_key_count = keys.size();
    const Status status =
        parser.visit_members(line, [&](std::string_view key, const TextField&, std::string_view) -> Status {
          if (known_keys.contains(key)) return Ok{};
          if (keys.size() == kMaximumFieldCount) return make_field_count_error();
          known_keys.insert(keys.emplace_back(key));
          return Ok{};
        });
    if (status) continue;
    if (first_status) first_status = status;
    const bool has_too_many_keys = keys.size() == kMaximumFieldCount;
    for (; keys.size() > valid_key_count; keys.pop_back()) known_keys.erase(keys.back());
    if (has_too_many_keys || may_misplace_record_boundary(line)) break;
  }
  if (keys.empty()) SIDEDB_TRY(first_status);
  return keys;
}

}  // namespace sidedb
