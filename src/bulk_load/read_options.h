// How the input of a load is to be read. The defaults are those of COPY (FORMAT csv, HEADER), apart from stray
// quotes and blank lines.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "records/text_syntax.h"

namespace sidedb {

// How text spells a bytea value. kStandard is that of the input function.
enum class BinaryFormat : uint8_t { kStandard, kHex, kBase64 };

// The spellings that are accepted beside those of each type's input function.
struct ValueFormat {
  std::vector<std::string> date_formats;  // of strptime()
  std::string time_zone;                  // of a timestamptz without an offset; empty means UTC
  bool has_decimal_comma = false;         // instead of a decimal point
  bool trims_fields = false;              // spaces around a field are not data
  bool has_quoted_nulls = false;          // as FORCE_NULL of COPY
  BinaryFormat binary_format = BinaryFormat::kStandard;
};

// Which records are skipped if all their fields are empty and they are not valid rows.
enum class EmptyRecordPolicy : uint8_t {
  kSkipNone,
  kSkipBlankLines,  // lines without a delimiter, where a record has several fields
  kSkipAll,
};

struct ReadOptions {
  std::optional<FileFormat> format;      // default: Parquet by its signature, JSON Lines by the file name, else CSV
  std::optional<char> delimiter;         // default: a tab in kText and in *.tsv, else a comma
  std::optional<std::string> null_text;  // default: \N in kText, else an empty field
  std::string encoding;                  // default: UTF-16 or UTF-32 after its byte order mark, else UTF-8
  uint64_t skipped_line_count = 0;       // before the header
  bool has_header = true;
  // The names of the fields, instead of the header's. Without either, the fields are all columns of the table.
  std::vector<std::string> columns;
  std::vector<std::string> ignored_columns;  // the names of fields that are not loaded
  EmptyRecordPolicy empty_record_policy = EmptyRecordPolicy::kSkipBlankLines;
  bool has_loose_quotes = false;  // QuotePlacement::kAnywhere
  ValueFormat value_format;
  // The input is a sequence of UTF-8 records that each end with LF, as COPY passes them on. No bytes of it are a
  // signature, a byte order mark or an end-of-data marker. The skipped lines are empty.
  bool has_only_records = false;
  // The files that are named without a wildcard come from the metadata of a table format such as Delta Lake.
  bool names_current_table_files = false;
  bool allows_missing_header = false;  // see InputFile::lacks_header; the driver sets it
  char escape = '"';                   // precedes a quote inside a quoted field of CSV
};

constexpr bool is_valid_delimiter(char delimiter) {
  return static_cast<signed char>(delimiter) > 0 &&
         std::string_view("\r\n\"\\").find(delimiter) == std::string_view::npos;
}

}  // namespace sidedb
