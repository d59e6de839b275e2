// What the planner and the tasks of a load know about one of its files.
#pragma once

#include "bulk_load/formats/csv_escapes.h"
#include "bulk_load/read_options.h"
#include "records/text_syntax.h"
#include "types/sql_type.h"

namespace sidedb {

// Labels store content hashes, so this is a stored format.
constexpr uint64_t kMaximumFullyHashedBytes = uint64_t{4} << 20;

struct ParquetRows {
  uint64_t first_row = 0;
  uint64_t row_count = 0;
  // The bytes whose digest is computed with these rows. The ranges of a file divide it without gaps.
  uint64_t digest_begin = 0;
  uint64_t digest_end = 0;
  std::vector<TypeId> column_types;      // as in ParquetSelection; set when the file is bound to its table
  std::vector<uint32_t> string_columns;  // as in ParquetDescription
};

// Tasks read a file's text: the file itself, or a temporary file that it is decoded to. A Parquet file is listed as one
// InputFile per range of its rows.
struct InputFile {
  std::string path;
  std::string relative_path;  // imported files: below the import directory
  std::string listed_path;    // imported files: as the pattern matches it, before links are resolved
  uint64_t size_bytes = 0;
  int64_t modification_time = 0;                 // zero if it is unknown
  std::vector<int64_t> copy_modification_times;  // imported files: those that differ on other loaders
  uint64_t content_hash = 0;                     // of a sample of the bytes, or of all up to kMaximumFullyHashedBytes
  // The part of the file's digest (formats/file_digest.h) that map tasks do not supply. For a plain text, that of the
  // bytes before data_begin. Otherwise all of it, which is known once the file has been decoded.
  std::optional<uint64_t> digest;

  Compression compression = Compression::kNone;
  std::string encoding;  // empty for UTF-8
  std::optional<ParquetRows> parquet_rows;
  uint64_t driver_token = 0;  // a loader decodes the file again for each driver, because it may have been edited

  // These describe the text.
  TextSyntax syntax;
  uint64_t data_begin = 0;  // the offset of the first record
  uint64_t data_end = 0;    // unknown until the file has been decoded
  uint64_t first_line = 1;  // the number of the line, or the Parquet row, at data_begin
  uint64_t estimated_record_bytes = 0;
  std::vector<std::string> header;  // the names of the fields, if the file has them
  uint64_t header_line = 0;         // zero if no line holds them
  bool lacks_header = false;        // it needs one, but its text is empty
  bool ends_inside_line = false;    // its last record has no line terminator

  std::optional<CsvEscape> escape;  // of the file; its text has doubled quotes instead

  bool needs_decoding() const {
    return compression != Compression::kNone || !encoding.empty() || parquet_rows || escape;
  }
  // The digest of a plain text leaves out a final marker, which content_hash covers.
  uint64_t get_digested_bytes() const { return needs_decoding() ? size_bytes : data_end; }
  uint64_t get_first_row() const { return parquet_rows ? parquet_rows->first_row : 0; }
};

}  // namespace sidedb
