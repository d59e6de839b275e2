// Divides CSV text into records and fields as PostgreSQL's COPY (FORMAT csv) does: a quote anywhere in a field starts
// or ends a quoted section, inside one the escape makes a quote literal, and the null text without quotes is NULL. A
// record ends with the line terminator or the end of the text. TextSyntax::quote_placement may refuse some quotes.
#pragma once

#include "records/tokenizer.h"

namespace sidedb {

class CsvTokenizer final : public Tokenizer {
 public:
  using Tokenizer::Tokenizer;

  Result<std::span<const TextField>> read_record() override;

 private:
  struct RecordExtent {
    size_t end = 0;              // of its last field: the first unquoted CR or LF, or the end of the text
    size_t delimiter_count = 0;  // unquoted ones; the search ends once they exceed kMaximumFieldCount
    size_t quote_count = 0;      // unescaped ones
  };

  // Of the record at record_begin_. Writes its delimiters to field_ends_, and counts its quoted line terminators.
  RecordExtent find_field_ends();
  Status check_record_end(const RecordExtent& record) const;
  // Corrects those of the first field_count fields that have other quotes than an enclosing pair.
  Status remove_field_quotes(size_t field_count);

  std::vector<size_t> field_ends_;
};

}  // namespace sidedb
