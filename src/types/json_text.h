// Reads and writes the parts of a JSON text. Unless stated otherwise the text is valid, of type json or jsonb, and has
// no surrounding whitespace. Parts are views of it, so numbers keep every digit.
#pragma once

#include <optional>
#include <vector>

#include "common/result.h"
#include "types/text_cursor.h"

namespace sidedb {

// In the ascending order of jsonb.
enum class JsonKind : uint8_t { kNull, kString, kNumber, kFalse, kTrue, kArray, kObject };

JsonKind get_json_kind(std::string_view document);
inline bool is_json_container(std::string_view document) { return document[0] == '[' || document[0] == '{'; }

// Iterates over the elements of an array, or the alternating keys and values of an object.
class JsonPartReader {
 public:
  explicit JsonPartReader(std::string_view container) : cursor_(container.substr(1)) {}
  // Empty at the end of the container.
  std::string_view read_part();

 private:
  void skip_string();

  TextCursor cursor_;
};
std::vector<std::string_view> split_json_container(std::string_view container);

// nullopt if document has another structure. The last of equal keys wins; a negative index counts from the end.
std::optional<std::string_view> find_json_field(std::string_view document, std::string_view key);
std::optional<std::string_view> find_json_element(std::string_view document, int64_t index);
// A step of a path as an index; nullopt if it is not an integer.
std::optional<int32_t> parse_json_index(std::string_view step);

// Validates and decodes the untrusted string at the cursor. Type json accepts the \u escapes that denote no character,
// so its validation passes decodes_unicode = false.
Result<std::string> read_json_string(TextCursor& cursor, bool decodes_unicode = true);
// Never fails for jsonb.
Result<std::string> decode_json_string(std::string_view literal);
// Type json accepts \u0000 and incomplete surrogate pairs, but a function that decodes strings refuses the document.
Status check_unicode_escapes(std::string_view document);
bool is_json_string_equal(std::string_view document, std::string_view text);
void append_json_string(std::string& output, std::string_view text);

Error make_json_error(const TextCursor& cursor, std::string_view expectation);

}  // namespace sidedb
