#include "log_node/transaction_slicer.h"

namespace sidedb {
namespace {

constexpr uint64_t kSlicesPerLogFile = 32;
constexpr uint64_t kMaximumSliceBytes = uint64_t{2} << 20;
constexpr uint64_t kCachedSliceCount = 12;
constexpr size_t kMaximumIndexedPartCount = 100'000;
// A part that is closer may be in the extent that has just been read.
constexpr uint64_t kMinimumSkippedBytes = uint64_t{512} << 10;

size_t measure_whole_mutations(std::string_view bytes) {
  MutationReader reader(bytes);
  size_t size = 0;
  for (Mutation mutation; reader.read_next(mutation);) size = mutation.row.data() + mutation.row.size() - bytes.data();
  return size;
}

}  // namespace

TransactionSlicer::TransactionSlicer(RecordScanner& scanner, const Settings& settings)
    : scanner_(scanner), slice_bytes_(std::min(settings.log_file_bytes / kSlicesPerLogFile, kMaximumSliceBytes)) {}

Task<Result<TransactionSlicer::SlicePointer>> TransactionSlicer::read_slice(LargeTransaction transaction,
                                                                            SliceCursor cursor) {
  const Semaphore::Permit permit = co_await read_mutex_.acquire();
  for (const CachedSlice& cached : cached_slices_) {
    if (cached.start_lsn == transaction.start_lsn && cached.cursor == cursor) co_return cached.slice;
  }
  SIDEDB_CO_ASSIGN(TransactionSlice built, co_await build_slice(transaction, cursor));
  const SlicePointer slice = std::make_shared<const TransactionSlice>(std::move(built));
  cached_slices_.push_back({cursor, transaction.start_lsn, slice});
  cached_bytes_ += slice->mutations.capacity();
  for (; cached_bytes_ > kCachedSliceCount * slice_bytes_; cached_slices_.pop_front()) {
    cached_bytes_ -= cached_slices_.front().slice->mutations.capacity();
  }
  co_return slice;
}

Task<Result<TransactionSlice>> TransactionSlicer::build_slice(LargeTransaction transaction, SliceCursor cursor) {
  std::string bytes;
  std::vector<SliceCursor> part_starts;
  size_t whole_size = 0;
  const auto get_end_offset = [&] { return cursor.offset + bytes.size(); };
  const auto find_next_part = [&] {
    const auto found = part_lsns_.find({transaction.start_lsn, get_end_offset()});
    return found == part_lsns_.end() ? Lsn() : found->second;
  };
  const auto append_part = [&](Lsn lsn, const LogRecord& record) {
    const std::optional<TransactionPart> part = parse_transaction_part(record, lsn);
    if (!part || part->is_final) return lsn < transaction.end_lsn;
    const Lsn record_start_lsn(lsn.value - record.size);
    part_lsns_.try_emplace({part->start_lsn, part->offset}, record_start_lsn);
    if (part_lsns_.size() > kMaximumIndexedPartCount) part_lsns_.erase(part_lsns_.begin());
    if (part->start_lsn == transaction.start_lsn && part->offset <= get_end_offset() &&
        get_end_offset() <= part->offset + part->bytes.size()) {
      part_starts.push_back({record_start_lsn, part->offset});
      bytes += part->bytes.substr(get_end_offset() - part->offset);
      // The reader must see malformed bytes at the end, not a transaction without them.
      if (get_end_offset() >= transaction.size_bytes) {
        whole_size = bytes.size();
      } else if (bytes.size() >= slice_bytes_) {
        whole_size = measure_whole_mutations(bytes);
      }
    }
    return whole_size == 0 && find_next_part().value < lsn.value + kMinimumSkippedBytes;
  };
  for (Lsn lsn = cursor.lsn;; co_await yield_to_loop()) {
    SIDEDB_CO_ASSIGN(const Lsn next_lsn, co_await scanner_.scan_records(lsn, append_part));
    if (whole_size > 0) break;
    if (next_lsn == lsn || next_lsn >= transaction.end_lsn) {
      co_return make_error(ErrorCode::kDataCorrupted, "the transaction at LSN {} has {} bytes, but its parts have {}",
                           transaction.end_lsn, transaction.size_bytes, get_end_offset());
    }
    lsn = std::max(next_lsn, find_next_part());
  }
  bytes.resize(whole_size);
  bytes.shrink_to_fit();
  const auto next_part = std::prev(std::ranges::upper_bound(part_starts, get_end_offset(), {}, &SliceCursor::offset));
  const SliceCursor next_cursor{next_part->lsn, get_end_offset()};
  co_return TransactionSlice{std::move(bytes), next_cursor};
}

}  // namespace sidedb
