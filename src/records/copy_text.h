// The text format of PostgreSQL's COPY: one record per line, with backslash escapes instead of quotes.
#pragma once

#include "records/tokenizer.h"

namespace sidedb {

constexpr char kCopyTextDelimiter = '\t';
constexpr std::string_view kCopyTextNull = "\\N";

// A backslash before a line terminator is an error: a line must be a record for the text to be read in parallel.
std::unique_ptr<Tokenizer> create_copy_text_tokenizer(const TextSyntax& syntax);

// The offset of the first character of value that needs an escape, or value's size.
size_t find_copy_text_escape(std::string_view value, char delimiter);
// The number of such characters in text, with the default delimiter.
size_t count_copy_text_escapes(std::string_view text);
void append_copy_text_field(std::string& output, std::string_view value, char delimiter = kCopyTextDelimiter);

}  // namespace sidedb
