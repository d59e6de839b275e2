#include "storage/segment/segment_builder.h"

#include <random>
#include <ranges>

#include "common/serialization.h"
#include "storage/encoding/key_order.h"
#include "storage/segment/page_encoder.h"
#include "storage/segment/row_blocks.h"

namespace sidedb {
namespace {

// The first rows of a segment are buffered up to these limits, as the sample from which encodings are chosen.
constexpr size_t kSampleRawBytes = 2 << 20;
constexpr size_t kSampleRows = 8192;
// A stripe ends at one of these limits. Plain pages are read a stripe at a time, even for one column.
constexpr uint64_t kStripeBytes = 1 << 20;
constexpr uint64_t kPlainStripeBytes = 240 << 10;
constexpr uint64_t kMaximumStripeRows = 8192;
constexpr uint64_t kMaximumStripePages = 64;
// Column copies are written at this size. It bounds the builder's memory, and the size of a scan's reads.
constexpr uint64_t kPendingCopyBytes = 4 << 20;
// Bounds the memory of the key filter's builder.
constexpr uint64_t kMaximumSegmentRows = 4 << 20;
// Bounds the decoded size of a page.
constexpr uint64_t kMaximumCompressionRatio = 16;
// The sampled keys take at most one byte in kBytesPerSampledKeyByte.
constexpr uint64_t kBytesPerSampledKeyByte = 1024;

// Unlike operator<, it has no branch on equal precedences, which the rows of a merge take unpredictably.
bool is_stamp_less(const VersionStamp& left, const VersionStamp& right) {
  const auto pack_stamp = [](const VersionStamp& stamp) {
    return static_cast<__uint128_t>(stamp.precedence.value) << 64 | stamp.visibility.value;
  };
  return pack_stamp(left) < pack_stamp(right);
}

}  // namespace

// Writes one segment file.
class SegmentBuilder::SegmentWriter {
 public:
  SegmentWriter(SegmentSink& sink, const SegmentOptions& options, const CodedColumns& coded_columns,
                const CodedColumns& suggested_symbols)
      : sink_(sink),
        options_(options),
        encoder_(coded_columns, suggested_symbols),
        block_encoder_(options.block_bytes),
        copy_writer_(options.copies) {
    metadata_.minimum_stamp = {Lsn::get_maximum(), Lsn::get_maximum()};
    metadata_.minimum_visibility = Lsn::get_maximum();
  }

  PageEncoder& get_encoder() { return encoder_; }
  bool is_full() const {
    return get_stored_bytes() >= options_.target_segment_bytes || row_count_ >= kMaximumSegmentRows;
  }

  Status add_version(std::string_view key, VersionHeader header, bool is_new_key, bool is_index_entry) {
    const size_t buffered_rows = encoder_.get_keys().size();
    const size_t raw_bytes = encoder_.get_raw_bytes(buffered_rows);
    if (metadata_.pages.empty()
            ? buffered_rows >= kSampleRows || raw_bytes >= std::min(kSampleRawBytes, options_.target_segment_bytes)
            : buffered_rows >= kMaximumPageRows || raw_bytes >= page_raw_bytes_) {
      SIDEDB_TRY(write_buffered_rows());
    }
    encoder_.add_version(key, header.kind, header.stamp);
    ++row_count_;
    metadata_.key_count += is_new_key;
    metadata_.tombstone_count += header.kind == VersionKind::kTombstone;
    if (is_stamp_less(header.stamp, metadata_.minimum_stamp)) [[unlikely]]
      metadata_.minimum_stamp = header.stamp;
    if (is_stamp_less(metadata_.maximum_stamp, header.stamp)) [[unlikely]]
      metadata_.maximum_stamp = header.stamp;
    metadata_.minimum_visibility = std::min(metadata_.minimum_visibility, header.stamp.visibility);
    metadata_.maximum_visibility = std::max(metadata_.maximum_visibility, header.stamp.visibility);
    // Indexes are read by key range, which a key filter cannot help with.
    if (is_index_entry) key_filter_.reset();
    if (is_new_key && key_filter_) key_filter_->add_key(key);
    return Ok{};
  }

  Status finish_file() {
    SIDEDB_TRY(write_buffered_rows());
    SIDEDB_TRY(end_stripe());
    SIDEDB_TRY(write_copies());
    limit_sampled_keys();
    for (const std::optional<LsnRange>& lifetime : sampled_lifetimes_) {
      if (lifetime) metadata_.superseded_lifetimes.push_back(*lifetime);
    }
    metadata_.dictionaries = encoder_.serialize_dictionaries();
    if (key_filter_) metadata_.key_filter = key_filter_->build_filter();

    std::string footer = serialize(metadata_);
    SegmentTrailer trailer{size_bytes_, footer.size(), 0, kSegmentFormatVersion, kSegmentMagic};
    footer.resize(round_up_to_block(size_bytes_ + footer.size() + sizeof trailer) - size_bytes_ - sizeof trailer);
    const size_t trailer_offset = footer.size();
    append_fixed(footer, trailer);
    trailer.checksum = compute_footer_checksum(footer);
    store_fixed(&footer[trailer_offset], trailer);
    SIDEDB_TRY(write_bytes(footer));
    if (const size_t part_bytes = size_bytes_ % kSegmentPartBytes; part_bytes > 0) {
      SIDEDB_TRY(sink_.write_part(size_bytes_ - part_bytes, part_.get_view().substr(0, part_bytes)));
    }
    return sink_.finish_segment({get_key_range(metadata_), row_count_, size_bytes_, compute_checksum(footer)});
  }

 private:
  uint64_t get_stored_bytes() const { return size_bytes_ + copy_writer_.get_pending_bytes(); }

  // A plain page is unaligned, so one of at most a block's size takes a read of two.
  uint64_t get_target_page_bytes() const {
    if (encoder_.has_columns()) return options_.target_page_bytes;
    const uint64_t block_bytes = options_.block_bytes - options_.block_bytes / 8;
    return std::min<uint64_t>(options_.target_page_bytes,
                              std::max(block_bytes, compute_minimum_block_bytes(encoder_.get_keys())));
  }

  [[gnu::noinline]] Status write_buffered_rows() {
    encoder_.prepare_columns();
    const uint64_t target_bytes = get_target_page_bytes();
    const bool has_row_blocks = encoder_.has_columns() && !options_.has_only_plain_pages;
    if (metadata_.pages.empty() || has_row_blocks != has_row_blocks_) {
      SIDEDB_TRY(end_stripe());
      has_row_blocks_ = has_row_blocks;
      page_raw_bytes_ = encoder_.has_columns() ? 2 * target_bytes : target_bytes;
    }
    const size_t row_count = encoder_.get_keys().size();
    for (size_t begin = 0, end = 0; begin < row_count; begin = end) {
      const auto get_raw_bytes = [&] { return encoder_.get_raw_bytes(end) - encoder_.get_raw_bytes(begin); };
      while (end < row_count && end - begin < kMaximumPageRows && get_raw_bytes() < page_raw_bytes_) ++end;
      SIDEDB_TRY(write_page(begin, end));
      // The next page is sized by this page's compression ratio.
      page_raw_bytes_ = std::clamp<uint64_t>(get_raw_bytes() * target_bytes / encoder_.get_chunk_bytes().size(),
                                             target_bytes, target_bytes * kMaximumCompressionRatio);
    }
    encoder_.clear_rows();
    return Ok{};
  }

  Status write_page(size_t begin, size_t end) {
    const auto keys = encoder_.get_keys().subspan(begin, end - begin);
    const bool continues_key = !metadata_.pages.empty() && metadata_.pages.back().last_key == keys.front();
    const uint64_t first_row = metadata_.pages.empty() ? 0 : metadata_.pages.back().end_row;
    if (!std::exchange(is_stripe_open_, true)) {
      metadata_.stripes.push_back({.first_key = std::string(keys.front()), .has_only_tombstones = true});
      stripe_offset_ = size_bytes_;
      stripe_first_row_ = first_row;
      stripe_first_page_ = metadata_.pages.size();
    }
    StripeMetadata& stripe = metadata_.stripes.back();
    if (continues_key || (metadata_.key_count != row_count_ && std::ranges::adjacent_find(keys) != keys.end())) {
      stripe.has_only_live_rows = false;
    }
    for (const VersionHeader& header : encoder_.get_headers().subspan(begin, end - begin)) {
      stripe.has_only_live_rows &= header.kind == VersionKind::kRow;
      stripe.has_only_tombstones &= header.kind == VersionKind::kTombstone;
      stripe.maximum_visibility = std::max(stripe.maximum_visibility, header.stamp.visibility);
    }

    encoder_.encode_page(begin, end, metadata_.pages.size());
    PageMetadata page{
        .end_row = first_row + keys.size(), .last_key = std::string(keys.back()), .file_offset = size_bytes_};
    SIDEDB_TRY(has_row_blocks_ ? write_row_blocks(begin, end, page) : write_plain_page(begin, end));
    if (has_row_blocks_) record_row_sizes(begin, end, continues_key, size_bytes_ - page.file_offset);
    last_visibility_ = encoder_.get_headers()[end - 1].stamp.visibility;
    page.end_offset = get_stored_bytes();
    page.end_block = metadata_.blocks.size();
    metadata_.pages.push_back(std::move(page));
    const bool is_stripe_full = size_bytes_ - stripe_offset_ >= (has_row_blocks_ ? kStripeBytes : kPlainStripeBytes) ||
                                first_row + keys.size() - stripe_first_row_ + kMaximumPageRows > kMaximumStripeRows ||
                                metadata_.pages.size() - stripe_first_page_ >= kMaximumStripePages;
    return is_stripe_full ? end_stripe() : Ok{};
  }

  // Attributes page_bytes to the page's rows in proportion to their unencoded sizes.
  void record_row_sizes(size_t begin, size_t end, bool continues_key, uint64_t page_bytes) {
    const auto keys = encoder_.get_keys();
    const auto get_offset = [&](size_t row) {
      const uint64_t base = encoder_.get_raw_bytes(begin);
      return (encoder_.get_raw_bytes(row) - base) * page_bytes / (encoder_.get_raw_bytes(end) - base);
    };
    const auto is_superseded = [&](size_t row) { return row == begin ? continues_key : keys[row] == keys[row - 1]; };
    for (size_t row = begin; row < end && metadata_.key_count != row_count_; ++row) {
      if (is_superseded(row)) metadata_.superseded_bytes += get_offset(row + 1) - get_offset(row);
    }
    // Each element is a reservoir sample of one byte.
    sampled_bytes_ += page_bytes;
    metadata_.sampled_keys.resize(kSampledByteCount);
    const auto headers = encoder_.get_headers();
    for (size_t index = 0; index < kSampledByteCount; ++index) {
      const uint64_t offset = random_generator_() % sampled_bytes_;
      if (offset >= page_bytes) continue;
      const auto rows = std::views::iota(static_cast<uint32_t>(begin), static_cast<uint32_t>(end));
      const size_t row =
          *std::ranges::partition_point(rows, [&](uint32_t other) { return get_offset(other + 1) <= offset; });
      metadata_.sampled_keys[index] = keys[row];
      sampled_lifetimes_[index].reset();
      if (!is_superseded(row)) continue;
      sampled_lifetimes_[index] = {headers[row].stamp.visibility,
                                   row == begin ? last_visibility_ : headers[row - 1].stamp.visibility};
    }
  }

  void limit_sampled_keys() {
    std::vector<std::string>& keys = metadata_.sampled_keys;
    if (keys.empty()) return;
    const size_t key_bytes = std::ranges::max_element(keys, {}, &std::string::size)->size();
    keys.resize(std::min<size_t>(keys.size(), sampled_bytes_ / (kBytesPerSampledKeyByte * (key_bytes + 1))));
  }

  Status write_plain_page(size_t begin, size_t end) {
    page_bytes_.clear();
    append_page_directory(encoder_.get_chunks(), metadata_.pages.size(), page_bytes_);
    page_bytes_ += encoder_.get_chunk_bytes();
    append_block(metadata_, page_bytes_.size(), end - begin, encoder_.get_keys()[end - 1]);
    metadata_.blocks.back().checksum = compute_plain_page_checksum(page_bytes_);
    metadata_.data_checksum = compute_checksum(page_bytes_, metadata_.data_checksum);
    return write_bytes(page_bytes_);
  }

  Status write_row_blocks(size_t begin, size_t end, PageMetadata& page) {
    const auto keys = encoder_.get_keys().subspan(begin, end - begin);
    Status status = Ok{};
    const auto write_block = [&](std::string_view frame, size_t end_row) {
      if (status) status = write_frame(frame);
      append_block(metadata_, size_bytes_ - page.file_offset, end_row, keys[end_row - 1]);
      metadata_.blocks.back().checksum = get_frame_checksum(frame);
    };
    page.layout =
        block_encoder_.encode_blocks(keys, encoder_.get_headers().subspan(begin, end - begin), encoder_.get_chunks(),
                                     encoder_.get_chunk_bytes(), page.file_offset, write_block);
    copy_writer_.add_page(encoder_.get_chunks(), encoder_.get_chunk_bytes());
    return status;
  }

  Status end_stripe() {
    if (!std::exchange(is_stripe_open_, false)) return Ok{};
    metadata_.stripes.back().end_page = metadata_.pages.size();
    metadata_.stripes.back().columns = encoder_.take_statistics();
    if (has_row_blocks_) copy_writer_.end_stripe(metadata_);
    return copy_writer_.get_pending_bytes() >= kPendingCopyBytes ? write_copies() : Ok{};
  }

  Status write_copies() {
    return copy_writer_.write_frames(size_bytes_, metadata_,
                                     [&](std::string_view frame) { return write_frame(frame); });
  }

  Status write_frame(std::string_view frame) {
    metadata_.data_checksum = compute_checksum(frame.substr(frame.size() - sizeof(uint64_t)), metadata_.data_checksum);
    return write_bytes(frame);
  }

  Status write_bytes(std::string_view bytes) {
    while (!bytes.empty()) {
      const size_t offset = size_bytes_ % kSegmentPartBytes;
      const size_t size = bytes.copy(part_.get_span().data() + offset, kSegmentPartBytes - offset);
      bytes.remove_prefix(size);
      size_bytes_ += size;
      if (offset + size == kSegmentPartBytes) {
        SIDEDB_TRY(sink_.write_part(size_bytes_ - kSegmentPartBytes, part_.get_view()));
      }
    }
    return Ok{};
  }

  SegmentSink& sink_;
  SegmentOptions options_;
  PageEncoder encoder_;
  RowBlockEncoder block_encoder_;
  ColumnCopyWriter copy_writer_;
  std::optional<KeyFilterBuilder> key_filter_{std::in_place};
  SegmentMetadata metadata_;
  AlignedBuffer part_{kSegmentPartBytes};
  std::string page_bytes_;
  uint64_t page_raw_bytes_ = 0;  // a page ends at this unencoded size
  uint64_t size_bytes_ = 0;
  uint64_t row_count_ = 0;
  uint64_t sampled_bytes_ = 0;
  std::array<std::optional<LsnRange>, kSampledByteCount> sampled_lifetimes_;
  Lsn last_visibility_;               // of the last version of the previous page
  std::mt19937_64 random_generator_;  // its constant seed gives equal rows equal files
  bool is_stripe_open_ = false;
  bool has_row_blocks_ = false;  // of the open stripe
  uint64_t stripe_offset_ = 0;
  uint64_t stripe_first_row_ = 0;
  size_t stripe_first_page_ = 0;
};

SegmentBuilder::SegmentBuilder(SegmentSink& sink, const SegmentOptions& options) : sink_(sink), options_(options) {
  SIDEDB_CHECK(options.target_page_bytes > 0 && options.block_bytes > 0 && options.target_segment_bytes > 0);
}

SegmentBuilder::~SegmentBuilder() = default;

Status SegmentBuilder::begin_version(std::string_view key, VersionHeader header, bool has_cells) {
  const std::strong_ordering order = compare_keys(key, last_key_);
  if (order < 0 || (order == 0 && (writer_ == nullptr || header.stamp >= last_stamp_))) {
    return make_error(ErrorCode::kInternalError, "version of key {:?} is out of order after key {:?}", key, last_key_);
  }
  if (order > 0 && writer_ != nullptr && writer_->is_full()) SIDEDB_TRY(finish());
  if (writer_ == nullptr)
    writer_ = std::make_unique<SegmentWriter>(sink_, options_, coded_columns_, suggested_symbols_);
  assign_key(last_key_, key);
  last_stamp_ = header.stamp;
  return writer_->add_version(key, header, order > 0, header.kind == VersionKind::kRow && !has_cells);
}

Status SegmentBuilder::append_row(std::string_view key, VersionKind kind, VersionStamp stamp, std::string_view row) {
  SIDEDB_TRY(begin_version(key, {kind, stamp}, !row.empty()));
  if (writer_->get_encoder().add_row(row)) return Ok{};
  return make_error(ErrorCode::kInternalError, "row of key {:?} is malformed", key);
}

[[gnu::flatten]] Status SegmentBuilder::append_page_row(std::string_view key, VersionStamp stamp,
                                                        const DecodedPagePointer& page, size_t row) {
  SIDEDB_TRY(begin_version(key, {VersionKind::kRow, stamp}, !page->columns.empty()));
  writer_->get_encoder().add_page_row(page, row);
  return Ok{};
}

[[gnu::noinline]] Status SegmentBuilder::finish() {
  if (writer_ == nullptr) return Ok{};
  return std::exchange(writer_, nullptr)->finish_file();
}

}  // namespace sidedb
