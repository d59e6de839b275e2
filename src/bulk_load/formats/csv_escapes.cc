#include "bulk_load/formats/csv_escapes.h"

namespace sidedb {
namespace {

class EscapeRewriter {
 public:
  explicit EscapeRewriter(CsvEscape escape) : escape_(escape) {}

  // text continues that of the previous call.
  Status append_rewritten(std::string& output, std::string_view text) {
    for (const char character : text) {
      if (line_count_ >= escape_.title_line_count) SIDEDB_TRY(advance_state(output, character));
      if (state_ != State::kAfterEscape) output += character;
      line_count_ += character == '\r' || (character == '\n' && previous_character_ != '\r');
      previous_character_ = character;
    }
    return Ok{};
  }

 private:
  enum class State : uint8_t { kUnquoted, kQuoted, kAfterEscape, kAfterClosingQuote };

  // Appends what precedes character in the output.
  Status advance_state(std::string& output, char character) {
    if (state_ == State::kAfterEscape) {
      if (character != escape_.character) output += character == '"' ? '"' : escape_.character;
      state_ = State::kQuoted;
    } else if (state_ == State::kQuoted) {
      if (character == escape_.character) state_ = State::kAfterEscape;
      if (character == '"') state_ = State::kAfterClosingQuote;
    } else if (state_ == State::kAfterClosingQuote && character == '"') {
      // COPY would drop both quotes.
      return make_error(ErrorCode::kBadCopyFileFormat, "line {} has a doubled quote, which contradicts --escape",
                        line_count_ + 1);
    } else {
      state_ = character == '"' ? State::kQuoted : State::kUnquoted;
    }
    return Ok{};
  }

  const CsvEscape escape_;
  State state_ = State::kUnquoted;
  uint64_t line_count_ = 0;
  char previous_character_ = '\0';
};

}  // namespace

Status decode_escaped_text(File& file, Compression compression, const std::string& encoding,
                           std::optional<CsvEscape> escape, TextSink sink) {
  if (!escape) return decode_text(file, compression, encoding, sink);
  EscapeRewriter rewriter(*escape);
  std::string output;
  return decode_text(file, compression, encoding, [&](std::string_view text) -> Status {
    output.clear();
    SIDEDB_TRY(rewriter.append_rewritten(output, text));
    return sink(output);
  });
}

}  // namespace sidedb
