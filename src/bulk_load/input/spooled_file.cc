#include "bulk_load/input/spooled_file.h"

#include "bulk_load/formats/file_digest.h"
#include "bulk_load/formats/parquet/parquet_file.h"
#include "bulk_load/input/file_description.h"
#include "bulk_load/input/input_errors.h"
#include "bulk_load/input/read_only_file.h"

namespace sidedb {
namespace {

// A larger spill file is not shared further, which bounds the space that a later load keeps in use.
constexpr uint64_t kMaximumSharedBytes = uint64_t{1} << 30;

// Null if there is none.
std::shared_ptr<SpillFile> take_appendable_file(SpillDirectory& directory) {
  const std::scoped_lock lock(directory.mutex);
  std::shared_ptr<SpillFile> file;
  for (auto& files = directory.appendable_files; !file && !files.empty(); files.pop_back()) file = files.back().lock();
  return file;
}

class SpooledFile final : public ReadOnlyFile {
 public:
  SpooledFile(std::shared_ptr<SpillFile> file, uint64_t offset, uint64_t size_bytes)
      : file_(std::move(file)), offset_(offset), size_bytes_(size_bytes) {}

  Result<size_t> read(uint64_t offset, std::span<char> buffer) override {
    buffer = buffer.first(std::min<uint64_t>(buffer.size(), size_bytes_ - std::min(offset, size_bytes_)));
    SIDEDB_TRY(file_->read_bytes(offset_ + offset, buffer));
    return buffer.size();
  }
  Result<uint64_t> get_size() override { return size_bytes_; }

 private:
  const std::shared_ptr<SpillFile> file_;
  const uint64_t offset_;  // in file_
  const uint64_t size_bytes_;
};

Result<DecodedFile> spool_text(File& file, InputFile input, SpillDirectory& directory,
                               const std::atomic<bool>& is_canceled) {
  SIDEDB_ASSIGN(SpoolWriter writer, SpoolWriter::create(directory));
  const auto append_text = [&](std::string_view text) -> Status {
    if (is_canceled) return make_error(ErrorCode::kQueryCanceled, "the load has ended");
    return writer.append(text);
  };
  if (const std::optional<ParquetRows>& rows = input.parquet_rows) {
    SIDEDB_TRY(decode_parquet_rows(file, {rows->first_row, rows->row_count, rows->column_types}, kDecodingMemoryBytes,
                                   append_text));
  } else {
    SIDEDB_TRY(decode_escaped_text(file, input.compression, input.encoding, input.escape, append_text));
  }
  SIDEDB_ASSIGN(const std::shared_ptr<File> text, std::move(writer).finish());
  SIDEDB_TRY(measure_text(*text, input));
  const ParquetRows part = input.parquet_rows.value_or(ParquetRows{.digest_end = input.size_bytes});
  SIDEDB_ASSIGN(const uint64_t digest, read_range_digest(file, part.digest_begin, part.digest_end, input.size_bytes));
  // After a loader has failed, another one decodes the file for the remaining tasks.
  if (input.digest.value_or(digest) != digest) {
    return make_error(ErrorCode::kObjectNotInPrerequisiteState, "the file changed during the load");
  }
  input.digest = digest;
  return DecodedFile{text, std::make_shared<InputFile>(std::move(input))};
}

}  // namespace

Result<SpoolWriter> SpoolWriter::create(SpillDirectory& directory) {
  SpoolWriter writer;
  writer.directory_ = &directory;
  writer.file_ = take_appendable_file(directory);
  if (!writer.file_) {
    SIDEDB_ASSIGN(writer.file_, SpillFile::create(directory));
  }
  writer.offset_ = writer.file_->get_flushed_bytes();
  return writer;
}

Status SpoolWriter::append(std::string_view bytes) {
  SIDEDB_TRY(file_->append(bytes));
  size_bytes_ += bytes.size();
  return Ok{};
}

Result<std::shared_ptr<File>> SpoolWriter::finish() && {
  SIDEDB_TRY(file_->close_for_writing());
  if (file_->get_flushed_bytes() < kMaximumSharedBytes) {
    const std::scoped_lock lock(directory_->mutex);
    directory_->appendable_files.push_back(file_);
  }
  return std::make_shared<SpooledFile>(std::move(file_), offset_, size_bytes_);
}

Result<DecodedFile> decode_file(File& file, const InputFile& input, SpillDirectory& directory,
                                const std::atomic<bool>& is_canceled) {
  Result<DecodedFile> decoded = spool_text(file, input, directory, is_canceled);
  if (!decoded) return add_location(decoded.get_error(), input.path);
  return decoded;
}

}  // namespace sidedb
