// Divides text into records and fields.
#pragma once

#include <span>

#include "common/result.h"
#include "records/text_syntax.h"

namespace sidedb {

// For a record with more than kMaximumFieldCount fields.
Error make_field_count_error();

class Tokenizer {
 public:
  explicit Tokenizer(TextSyntax syntax) : syntax_(std::move(syntax)) {}
  virtual ~Tokenizer() = default;

  // text starts at a record. The tokenizer may modify it, and fields may view it.
  virtual void start_text(std::span<char> text);

  char get_line_terminator() const { return syntax_.line_terminator; }
  bool is_at_end() const { return record_begin_ == text_.size(); }
  size_t get_record_offset() const { return record_begin_; }
  // The number of line terminators before the next record.
  uint64_t get_line_offset() const { return line_offset_; }
  // True if every field of a valid UTF-8 text is valid too, which escape sequences do not ensure.
  bool preserves_validity() const { return preserves_validity_; }

  // Requires !is_at_end(). The span stays valid until the next call, and the texts of its fields as long as the text.
  // Malformed text is kBadCopyFileFormat, after which the tokenizer must not be used, unless can_continue().
  virtual Result<std::span<const TextField>> read_record() = 0;
  // After an error: whether exactly one whole record was consumed.
  virtual bool can_continue() const { return false; }

 protected:
  // Consumes a line, and returns it without its terminator.
  std::span<char> read_line();

  const TextSyntax syntax_;
  std::span<char> text_;
  std::vector<TextField> fields_;
  size_t record_begin_ = 0;
  uint64_t line_offset_ = 0;
  bool preserves_validity_ = true;  // of the last record
};

}  // namespace sidedb
