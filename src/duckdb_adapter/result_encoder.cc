#include "duckdb_adapter/result_encoder.h"

#include <absl/synchronization/notification.h>

#include <duckdb/parallel/task.hpp>

#include "duckdb_adapter/errors.h"
#include "duckdb_adapter/type_mapping.h"
#include "pgwire/copy_messages.h"
#include "pgwire/result_limits.h"
#include "runtime/bulk_pacing.h"

namespace sidedb {
namespace {

// These are sizes before encoding. A slice takes about a millisecond.
constexpr size_t kSliceBytes = size_t{256} << 10;
constexpr size_t kEstimatedFieldBytes = 12;
// The socket's thread can send about as much as 8 threads encode.
constexpr size_t kMaximumLookaheadBytes = 16 * kSliceBytes;
constexpr size_t kSlicesPerThread = 2;
// A call returns once it has this much.
constexpr size_t kTargetFetchBytes = kSliceBytes / 2;
constexpr size_t kConvertedRowCount = 32;

std::vector<size_t> estimate_row_sizes(duckdb::DataChunk& chunk, size_t column_count) {
  std::vector<size_t> sizes(chunk.size(), (column_count + 1) * kEstimatedFieldBytes);
  for (duckdb::Vector& column : std::span(chunk.data).first(column_count)) {
    if (column.GetType().InternalType() != duckdb::PhysicalType::VARCHAR) continue;
    duckdb::UnifiedVectorFormat format;
    column.ToUnifiedFormat(chunk.size(), format);
    const auto* strings = reinterpret_cast<const duckdb::string_t*>(format.data);
    for (size_t row = 0; row < sizes.size(); ++row) {
      if (const size_t index = format.sel->get_index(row); format.validity.RowIsValid(index))
        sizes[row] += strings[index].GetSize();
    }
  }
  return sizes;
}

// It runs under the bulk budget of the thread that creates it.
class CallbackTask final : public duckdb::Task {
 public:
  explicit CallbackTask(std::function<void()> callback) : callback_(std::move(callback)) {}

  duckdb::TaskExecutionResult Execute(duckdb::TaskExecutionMode /*mode*/) override {
    std::optional<PacedJob> job;
    if (class_state_ != nullptr) job.emplace(*class_state_, *executor_);
    callback_();
    return duckdb::TaskExecutionResult::TASK_FINISHED;
  }

 private:
  const std::function<void()> callback_;
  BulkClassState* const class_state_ = get_current_class_state();
  Executor* const executor_ = Executor::current;
};

}  // namespace

// An encoder with copies of what it views.
struct ResultEncoder::Format {
  explicit Format(const DataRowEncoder& source)
      : columns(source.columns.begin(), source.columns.end()),
        formats(source.formats.begin(), source.formats.end()),
        copy_format(source.copy_format == nullptr ? CopyFormat() : *source.copy_format),
        encoder{columns, formats, source.text_options, source.copy_format == nullptr ? nullptr : &copy_format} {}
  Format(const Format&) = delete;

  const std::vector<ResultColumn> columns;
  const std::vector<WireFormat> formats;
  const CopyFormat copy_format;
  const DataRowEncoder encoder;
};

// Immutable, so several threads can read its slices.
struct ResultEncoder::Chunk {
  Chunk(std::unique_ptr<duckdb::DataChunk> source, size_t column_count)
      : rows(std::move(source)), row_sizes(estimate_row_sizes(*rows, column_count)) {
    for (size_t i = 0; i < column_count; ++i) readers.emplace_back(rows->data[i], rows->size());
  }

  const std::unique_ptr<duckdb::DataChunk> rows;
  const std::vector<size_t> row_sizes;
  std::deque<ValueReader> readers;
};

class ResultEncoder::Slice {
 public:
  // The rows from first_row on, up to kSliceBytes and row_limit.
  Slice(std::shared_ptr<const Format> format, std::shared_ptr<const Chunk> chunk, size_t first_row, uint64_t row_limit)
      : format_(std::move(format)), chunk_(std::move(chunk)), first_row_(first_row) {
    row_limit = std::min<uint64_t>(row_limit, chunk_->row_sizes.size() - first_row);
    while (row_count_ < row_limit && estimated_bytes_ < kSliceBytes)
      estimated_bytes_ += chunk_->row_sizes[first_row + row_count_++];
  }

  bool is_last_of_chunk() const { return first_row_ + row_count_ == chunk_->row_sizes.size(); }

  size_t get_row_count() const { return row_count_; }
  // The last slice also accounts for the unused capacity of the chunk's vectors.
  size_t estimate_memory_bytes() const {
    const size_t unused_row_count = is_last_of_chunk() ? STANDARD_VECTOR_SIZE - chunk_->row_sizes.size() : 0;
    return estimated_bytes_ + unused_row_count * chunk_->readers.size() * kEstimatedFieldBytes;
  }
  bool is_encoded() const { return encoded_.HasBeenNotified(); }

  // Thread-safe. Does nothing if it has been called before.
  void encode_once() {
    if (is_started_.exchange(true)) return;
    status_ = catch_errors([this] { return encode_rows(); });
    encoded_.Notify();
  }

  std::string wait_for_messages() {
    if (!is_encoded()) {
      const BulkThreadWait wait;
      encoded_.WaitForNotification();
    }
    get_or_throw(status_);
    return std::move(messages_);
  }

 private:
  // The values are converted column by column, kConvertedRowCount rows at a time.
  Status encode_rows() {
    const size_t column_count = chunk_->readers.size();
    std::vector<Value> values(std::min(row_count_, kConvertedRowCount) * column_count);
    messages_.reserve(estimated_bytes_);
    for (size_t offset = 0; offset < row_count_; offset += kConvertedRowCount) {
      const size_t row_count = std::min(kConvertedRowCount, row_count_ - offset);
      for (size_t column = 0; const ValueReader& reader : chunk_->readers) {
        for (size_t i = 0; i < row_count; ++i)
          values[i * column_count + column] = reader.read_value(first_row_ + offset + i);
        ++column;
      }
      for (size_t i = 0; i < row_count; ++i) {
        const std::span<const Value> row = std::span(values).subspan(i * column_count, column_count);
        SIDEDB_TRY(check_result_row_size(row));
        SIDEDB_TRY(format_->encoder.append_row(messages_, row));
      }
    }
    return Ok{};
  }

  const std::shared_ptr<const Format> format_;
  const std::shared_ptr<const Chunk> chunk_;
  const size_t first_row_;
  size_t row_count_ = 0;
  size_t estimated_bytes_ = 0;

  std::atomic<bool> is_started_ = false;
  absl::Notification encoded_;  // publishes the two below
  Status status_ = Ok{};
  std::string messages_;
};

EncodedRows ResultEncoder::fetch_rows(const DataRowEncoder& encoder, uint64_t row_limit, ChunkReader read_chunk) {
  SIDEDB_CHECK(pending_row_count_ <= row_limit);
  if (pending_slices_.empty()) format_ = std::make_shared<const Format>(encoder);
  // It grows, so that the first rows of a slow query are not held back.
  const auto helper_count = static_cast<size_t>(scheduler_.NumberOfThreads() - 1);
  lookahead_bytes_ = std::clamp(2 * lookahead_bytes_, kSliceBytes,
                                std::min((1 + helper_count * kSlicesPerThread) * kSliceBytes, kMaximumLookaheadBytes));
  EncodedRows rows;
  while (rows.messages.size() < kTargetFetchBytes) {
    add_slices(row_limit - rows.row_count, read_chunk);
    if (pending_slices_.empty()) break;
    const std::shared_ptr<Slice> slice = finish_first_slice();
    rows.messages = std::move(rows.messages) + slice->wait_for_messages();
    rows.row_count += slice->get_row_count();
  }
  rows.is_last = has_read_all_chunks_ && pending_slices_.empty();
  return rows;
}

void ResultEncoder::add_slices(uint64_t row_limit, ChunkReader read_chunk) {
  while (!has_read_all_chunks_ && pending_row_count_ < row_limit && pending_bytes_ < lookahead_bytes_) {
    if (!chunk_) {
      std::unique_ptr<duckdb::DataChunk> chunk = read_chunk();
      has_read_all_chunks_ = !chunk;
      if (!chunk) return;
      chunk_ = std::make_shared<const Chunk>(std::move(chunk), format_->columns.size());
      next_row_ = 0;
    }
    const auto slice = std::make_shared<Slice>(format_, chunk_, next_row_, row_limit - pending_row_count_);
    next_row_ += slice->get_row_count();
    if (slice->is_last_of_chunk()) chunk_.reset();
    pending_row_count_ += slice->get_row_count();
    pending_bytes_ += slice->estimate_memory_bytes();
    pending_slices_.push_back(slice);
    if (lookahead_bytes_ == kSliceBytes) continue;  // the result may be small, or there is no other thread
    if (!producer_) producer_ = scheduler_.CreateProducer();
    scheduler_.ScheduleTask(*producer_, duckdb::make_shared_ptr<CallbackTask>([weak_slice = std::weak_ptr(slice)] {
      if (const std::shared_ptr<Slice> pending_slice = weak_slice.lock()) pending_slice->encode_once();
    }));
  }
}

// Encodes later slices while another thread has the first. That one may still be running afterwards.
std::shared_ptr<ResultEncoder::Slice> ResultEncoder::finish_first_slice() {
  std::shared_ptr<Slice> first_slice = pending_slices_.front();
  for (const std::shared_ptr<Slice>& slice : pending_slices_) {
    if (first_slice->is_encoded()) break;
    slice->encode_once();
    pace_bulk_thread();
  }
  pending_slices_.pop_front();
  pending_row_count_ -= first_slice->get_row_count();
  pending_bytes_ -= first_slice->estimate_memory_bytes();
  return first_slice;
}

}  // namespace sidedb
