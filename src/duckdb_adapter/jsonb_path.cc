#include "duckdb_adapter/jsonb_path.h"

#include <nlohmann/json.hpp>
#include <vector>

namespace sidedb {
namespace {

// The elements of an array, or the keys and values of an object in alternation. Each separator is followed by a space.
std::vector<std::string_view> split_container(std::string_view container) {
  const std::string_view contents = container.substr(1, container.size() - 2);
  std::vector<std::string_view> parts;
  size_t part_begin = 0;
  size_t depth = 0;
  bool is_in_string = false;
  for (size_t i = 0; i < contents.size(); ++i) {
    const char character = contents[i];
    if (character == '\\') ++i;
    if (character == '"') is_in_string = !is_in_string;
    if (is_in_string) continue;
    if (character == '[' || character == '{') ++depth;
    if (character == ']' || character == '}') --depth;
    if (depth != 0 || (character != ',' && character != ':')) continue;
    parts.push_back(contents.substr(part_begin, i - part_begin));
    part_begin = i + 2;
  }
  if (part_begin < contents.size()) parts.push_back(contents.substr(part_begin));
  return parts;
}

}  // namespace

std::optional<std::string_view> find_jsonb_field(std::string_view document, std::string_view key) {
  if (!document.starts_with('{')) return std::nullopt;
  const std::vector<std::string_view> parts = split_container(document);
  for (size_t i = 0; i + 1 < parts.size(); i += 2) {
    if (convert_jsonb_to_text(parts[i]) == key) return parts[i + 1];
  }
  return std::nullopt;
}

std::optional<std::string_view> find_jsonb_element(std::string_view document, int64_t index) {
  if (document.starts_with('{')) return std::nullopt;
  // PostgreSQL treats a scalar as an array of one element.
  const std::vector<std::string_view> elements =
      document.starts_with('[') ? split_container(document) : std::vector{document};
  if (index < 0) index += std::ssize(elements);
  if (index < 0 || index >= std::ssize(elements)) return std::nullopt;
  return elements[index];
}

std::optional<std::string> convert_jsonb_to_text(std::string_view document) {
  if (document == "null") return std::nullopt;
  if (!document.starts_with('"')) return std::string(document);
  if (document.find('\\') == std::string_view::npos) return std::string(document.substr(1, document.size() - 2));
  return nlohmann::json::parse(document).get<std::string>();
}

std::string normalize_jsonb_numbers(std::string_view document) {
  std::string result;
  bool is_in_string = false;
  for (size_t i = 0; i < document.size(); ++i) {
    if (document[i] == '.' && !is_in_string) {
      const std::string_view fraction = document.substr(i, document.find_first_not_of("0123456789", i + 1) - i);
      result += fraction.substr(0, fraction.find_last_not_of(".0") + 1);
      i += fraction.size() - 1;
      continue;
    }
    if (document[i] == '"') is_in_string = !is_in_string;
    if (document[i] == '\\') result += document[i++];
    result += document[i];
  }
  return result;
}

}  // namespace sidedb
