// Malformed segments and scan batches whose checksums are valid, as a faulty builder would produce them.
#include "fuzz/mutator.h"
#include "storage/encoding/chunk_checksum.h"
#include "storage/scan/scan_batch.h"
#include "storage/scan/scan_batch_format.h"
#include "storage/segment/frame.h"
#include "storage/segment/page.h"
#include "unit/storage/storage_fixture.h"

namespace sidedb {
namespace {

constexpr uint64_t kKeyCount = 300;
constexpr size_t kInputCount = 300;

class StorageFuzzTest : public StorageTest, public FuzzTest {
 protected:
  StorageFuzzTest() {
    options.target_page_bytes = 512 << mutator.draw_integer(4);
    options.block_bytes = 256 << mutator.draw_integer(3);
    options.copies.maximum_bytes_per_row = mutator.draw_integer(2) * 1000;
    const bool has_text_keys = mutator.draw_integer(2) == 0;
    const bool has_history = mutator.draw_integer(2) == 0;
    for (uint64_t i = 0; i < kKeyCount; ++i) {
      const std::string address = make_address(i);
      const std::string row = make_row({Cell::make_integer(i * i), Cell::make_bytes(address),
                                        i % 4 == 0 ? Cell::make_null() : Cell::make_bytes(i % 3 == 0 ? "USD" : "EUR")});
      const std::string key = make_integer_key(2 * i) + (has_text_keys ? address : "");
      if (has_history && i % 7 == 0) versions.push_back({key, {VersionKind::kTombstone, make_stamp(8)}});
      versions.push_back({key, {VersionKind::kRow, make_stamp(1 + i % 5), row}});
    }
    file = build_segments(versions).files.at(0);
    intact_segment = load_segment(file);
    SegmentOptions plain_options = options;
    plain_options.has_only_plain_pages = true;
    std::swap(options, plain_options);
    plain_file = build_segments(versions).files.at(0);
    plain_segment = load_segment(plain_file);
    options = plain_options;
  }

  void mutate_chunk(std::string& bytes, size_t offset, size_t size, uint64_t page, ColumnId column) {
    if (size == 0) return;  // all cells of the chunk are absent
    const std::span payload = std::span(bytes).subspan(offset, size - kChunkChecksumBytes);
    mutator.overwrite_bytes(payload);
    store_fixed(&bytes[offset + payload.size()],
                compute_chunk_checksum({payload.data(), payload.size()}, page, column));
  }

  // Changes a row block or a column copy.
  std::string mutate_frame() {
    const SegmentMetadata& metadata = intact_segment->get_metadata();
    const BlockLocation block = intact_segment->locate_block(mutator.draw_integer(metadata.blocks.size()));
    const size_t stripe = intact_segment->find_stripe_of_page(block.page);
    std::string bytes = file;
    size_t offset = block.begin_offset;
    if (mutator.draw_integer(3) != 0) {
      mutator.overwrite_bytes(
          std::span(bytes).subspan(offset + kFrameHeaderBytes, block.end_offset - offset - kFrameOverheadBytes));
    } else {
      const ColumnCopy copy = mutator.draw_element(metadata.stripes[stripe].copies);
      offset = copy.file_offset;
      const FileBytes frame = *intact_segment->read_bytes(offset, offset + copy.size_bytes);
      const StripeColumnPointer chunks = *intact_segment->parse_copy(frame, stripe, copy);
      const std::string_view chunk = chunks->get_chunk(block.page - intact_segment->get_first_page(stripe));
      mutate_chunk(bytes, offset + kFrameHeaderBytes + (chunk.data() - chunks->bytes.data()), chunk.size(), block.page,
                   copy.column);
      if (mutator.draw_integer(8) == 0) {
        mutator.overwrite_bytes(std::span(bytes).subspan(offset + kFrameHeaderBytes + chunks->bytes.size(),
                                                         chunks->end_offsets.size() * sizeof(uint32_t)));
      }
    }
    seal_frame(&bytes[offset], read_frame_size(std::string_view(bytes).substr(offset)), offset);
    return bytes;
  }

  std::string mutate_plain_page() {
    const size_t page = mutator.draw_integer(plain_segment->get_metadata().pages.size());
    const size_t offset = plain_segment->get_page_offset(page);
    const std::string page_bytes = plain_file.substr(offset, plain_segment->get_page_offset(page + 1) - offset);
    std::vector<ChunkLocation> chunks = *parse_page_directory(*plain_segment, page, page_bytes);
    std::string bytes = plain_file;
    if (mutator.draw_integer(8) == 0) {
      mutator.mutate_value(chunks);
      std::string directory;
      append_page_directory(chunks, page, directory);
      return bytes.replace(offset, directory.size(), directory);
    }
    const ChunkLocation chunk = mutator.draw_element(chunks);
    mutate_chunk(bytes, offset + chunk.offset, chunk.size, page, chunk.column);
    return bytes;
  }

  std::string mutate_footer(const std::string& intact_file, uint32_t format_version) {
    auto trailer = load_fixed<SegmentTrailer>(&intact_file[intact_file.size() - sizeof(SegmentTrailer)]);
    trailer.format_version = format_version;
    auto metadata = *deserialize<SegmentMetadata>(intact_file.substr(trailer.metadata_offset, trailer.metadata_bytes));
    if (std::string& layout = metadata.pages[mutator.draw_integer(metadata.pages.size())].layout;
        !layout.empty() && mutator.draw_integer(2) == 0) {
      mutator.overwrite_bytes(layout);
    } else {
      mutator.mutate_value(metadata);
    }
    std::string bytes = intact_file.substr(0, trailer.metadata_offset) + serialize(metadata);
    const size_t metadata_offset = trailer.metadata_offset;
    trailer.metadata_bytes = bytes.size() - metadata_offset;
    if (mutator.draw_integer(16) == 0) mutator.mutate_value(trailer);
    bytes.resize(round_up_to_block(bytes.size() + sizeof trailer));
    return seal_footer(std::move(bytes), metadata_offset, trailer);
  }

  static std::string seal_footer(std::string bytes, size_t metadata_offset, SegmentTrailer trailer) {
    char* const trailer_bytes = &bytes[bytes.size() - sizeof trailer];
    store_fixed(trailer_bytes, trailer);
    trailer.checksum = compute_footer_checksum(std::string_view(bytes).substr(metadata_offset));
    store_fixed(trailer_bytes, trailer);
    return bytes;
  }

  // Its footer has no block checksums, so a mutated block reaches the decoders.
  static std::string convert_to_format_2(std::string bytes) {
    auto trailer = load_fixed<SegmentTrailer>(&bytes[bytes.size() - sizeof(SegmentTrailer)]);
    trailer.format_version = 2;
    return seal_footer(std::move(bytes), trailer.metadata_offset, trailer);
  }

  std::string mutate_segment() {
    switch (mutator.draw_integer(6)) {
      case 0:
        return convert_to_format_2(mutate_plain_page());
      case 1:
        return mutate_footer(plain_file, kOldestSegmentFormatVersion);
      case 2:
        return mutate_footer(file, 2);
      case 3:
        return mutate_footer(file, kSegmentFormatVersion);
      default:
        return convert_to_format_2(mutate_frame());
    }
  }

  std::string mutate_batch(const std::string& batch) {
    auto trailer = load_fixed<BatchTrailer>(&batch[batch.size() - sizeof(BatchTrailer)]);
    std::string bytes = batch.substr(0, batch.size() - sizeof trailer - trailer.directory_bytes);
    auto directory = *deserialize<BatchDirectory>(batch.substr(bytes.size(), trailer.directory_bytes));
    if (mutator.draw_integer(2) == 0) {
      mutator.mutate_value(directory);
    } else {
      const BatchSection& section = directory.sections.front();
      const BatchStripe& stripe = section.stripes.front();
      std::vector<ColumnId> sent_columns;
      for (size_t i = 0; i < directory.columns.size(); ++i) {
        if (section.sources[i] == ChunkSource::kBatch) sent_columns.push_back(directory.columns[i]);
      }
      const size_t chunk = mutator.draw_integer(sent_columns.size() * stripe.page_count);
      const size_t offset = std::reduce(section.chunk_sizes.begin(), section.chunk_sizes.begin() + chunk);
      mutate_chunk(bytes, offset, section.chunk_sizes[chunk], stripe.first_page + chunk % stripe.page_count,
                   sent_columns[chunk / stripe.page_count]);
    }
    const std::string directory_bytes = serialize(directory);
    trailer.directory_checksum = compute_checksum(directory_bytes);
    trailer.directory_bytes = directory_bytes.size();
    bytes += directory_bytes;
    append_fixed(bytes, trailer);
    return bytes;
  }

  template <typename T>
  static void expect_value_or_corruption(const Result<T>& result) {
    EXPECT_TRUE(result || result.has_error(ErrorCode::kDataCorrupted)) << result.get_error().message;
  }

  void run_every_operation(const ShardView& view) {
    const std::string& key = mutator.draw_element(versions).key;
    const Lsn lsn(1 + mutator.draw_integer(9));
    expect_value_or_corruption(read_row(view, key, lsn));
    expect_value_or_corruption(read_range(view, {}, lsn, Direction::kForward, {}));
    expect_value_or_corruption(read_range(view, {"", key}, lsn, Direction::kBackward, {}));
    expect_value_or_corruption(scan_all_rows(view, {{}, lsn, columns}));
    expect_value_or_corruption(scan_all_rows(view, {{key, ""}, lsn, columns, {{ColumnId(1), 10, 5000}}, 1000}));
    expect_value_or_corruption(find_first_common_key(view, view.runs.back(), {}, lsn));
    estimate_middle_key(view);
    pick_compaction(view, {lsn, lsn});
    MemorySink sink;
    SegmentBuilder builder(sink, options);
    expect_value_or_corruption(merge_versions(view, {}, {lsn, lsn}, builder));
  }

  const std::vector<ColumnId> columns{ColumnId(1), ColumnId(2), ColumnId(3)};
  std::vector<KeyedVersion> versions;
  std::string file;
  LoadedSegment intact_segment;
  std::string plain_file;
  LoadedSegment plain_segment;
};

// A page server verifies each segment that it receives before it reads from it.
TEST_P(StorageFuzzTest, VerifiedSegmentIsSafeToRead) {
  const RunPointer other_run = build_load(1, 2 * kKeyCount, 9, 6);
  size_t verified_count = 0;
  for (size_t i = 0; i < kInputCount; ++i, disk.restore_image({})) {
    const Result<SegmentPointer> segment = open_segment(mutate_segment());
    if (!segment || !(*segment)->verify_contents()) continue;
    ++verified_count;
    ShardView view{{}, {}, {std::make_shared<SortedRun>(std::vector{*segment})}};
    if (mutator.draw_integer(2) == 0) view.runs.push_back(other_run);
    run_every_operation(view);
  }
  EXPECT_GT(verified_count, 0);
}

TEST_P(StorageFuzzTest, ParsedScanBatchIsSafeToDecode) {
  const ShardView view{{}, {}, {std::make_shared<SortedRun>(std::vector{*open_segment(file)})}};
  const std::string intact_batch = scan_range(view, {{}, Lsn(3 + mutator.draw_integer(6)), columns})->batch;
  size_t decoded_count = 0;
  for (size_t i = 0; i < 4 * kInputCount; ++i) {
    const auto batch = ScanBatch::parse_bytes(mutate_batch(intact_batch));
    for (size_t block = 0; batch && block < (*batch)->get_block_count(); ++block) {
      const uint32_t row = mutator.draw_integer((*batch)->get_row_count(block));
      LocatedRows located_row;
      (*batch)->locate_rows(block, {&row, 1}, located_row);
      for (size_t column = 0; column < columns.size(); ++column) {
        DecodedColumn all_rows;
        DecodedColumn one_row;
        const bool has_one_row = (*batch)->decode_rows(located_row, column, one_row).is_ok();
        if (!(*batch)->decode_column(block, column, all_rows) || !has_one_row) continue;
        ASSERT_TRUE(all_rows.get_cell(row) == one_row.get_cell(0));
        ++decoded_count;
      }
    }
  }
  EXPECT_GT(decoded_count, 0);
}

SIDEDB_INSTANTIATE_FUZZ_TEST(StorageFuzzTest, 4);

}  // namespace
}  // namespace sidedb
