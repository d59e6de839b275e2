// Divides CSV text into records and fields as PostgreSQL's COPY (FORMAT csv) does: a quote anywhere in a field starts
// or ends a quoted section, inside one the escape makes a quote literal, and the null text without quotes is NULL. A
// record ends with the line terminator or the end of the text. TextSyntax::quote_placement may refuse some quotes.
#pragma once

#include "records/tokenizer.h"

namespace sidedb {

class CsvTokenizer final : public Tokenizer {
 public:
  using Tokenizer::Tokenizer;

  void start_text(std::span<char> text) override;
  Result<std::span<const TextField>> read_record() override;

 private:
  // The delimiters, quotes and line terminators of the block at block_offset_ that have not been processed.
  uint64_t pending_mask_ = 0;
  size_t block_offset_ = 0;
};

}  // namespace sidedb
