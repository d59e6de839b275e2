#include "export/file_encoder.h"
#include "pgwire/copy_messages.h"
#include "pgwire/frontend_messages.h"

namespace sidedb {
namespace {

// Writes what COPY TO does with FORMAT csv and HEADER.
class CsvEncoder final : public FileEncoder {
 public:
  explicit CsvEncoder(std::span<const ResultColumn> columns)
      : format_{.kind = CopyFormat::kCsv,
                .delimiter = ',',
                .has_header = true,
                .forces_quote = std::vector(columns.size(), false)},
        wire_formats_(columns.size(), WireFormat::kText),
        encoder_{columns, wire_formats_, {}, &format_} {
    append_copy_out_start(messages_, format_, columns);
    std::string_view rest = messages_;
    std::ignore = split_message(rest);
    text_ = split_message(rest)->body;
  }

  Status append_row(std::span<const Value> values) override {
    messages_.clear();
    append_copy_row(messages_, encoder_, values);
    std::string_view rest = messages_;
    text_ += split_message(rest)->body;
    return Ok{};
  }

  uint64_t get_encoded_bytes() const override { return text_.size(); }
  uint64_t get_memory_bytes() const override { return text_.capacity(); }
  Result<std::string> finish_file() override { return std::move(text_); }

 private:
  const CopyFormat format_;
  const std::vector<WireFormat> wire_formats_;
  const DataRowEncoder encoder_;
  std::string messages_;
  std::string text_;
};

}  // namespace

std::unique_ptr<FileEncoder> create_csv_encoder(std::span<const ResultColumn> columns) {
  return std::make_unique<CsvEncoder>(columns);
}

}  // namespace sidedb
