// The syntax of a text that holds one record after another.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace sidedb {

constexpr uint64_t kMaximumRecordBytes = uint64_t{64} << 20;
// The width of a spreadsheet. A table has fewer columns, but a load may ignore fields.
constexpr size_t kMaximumFieldCount = 16'384;

enum class FileFormat : uint8_t { kCsv, kText /* of COPY */, kJsonLines, kParquet };

// Where a field of CSV may have a quote that is not escaped.
enum class QuotePlacement : uint8_t {
  kAnywhere,  // as in PostgreSQL's COPY, where two stray quotes merge the records between them
  kAroundField,
  kAroundTrimmedField,  // spaces may surround the quotes
};

struct TextSyntax {
  FileFormat format = FileFormat::kCsv;  // never kParquet, which is decoded to kText
  char delimiter = ',';
  char line_terminator = '\n';  // LF, which may follow a CR, or CR
  std::string null_text;
  // For kCsv. A text can be divided for parallel reading only with these defaults.
  char quote = '"';
  char escape = '"';
  QuotePlacement quote_placement = QuotePlacement::kAnywhere;  // the others require escape to equal quote
  bool trims_null_text = false;                                // for kText: spaces may surround null_text
  bool has_crlf_terminator = false;                            // for kCsv and kText: a CR precedes each line_terminator
};

// A view.
struct TextField {
  std::string_view text;
  bool is_null = false;
  bool is_quoted = false;  // it was written with quotes or escapes, which distinguish a value from the null text
};

}  // namespace sidedb
