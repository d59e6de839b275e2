// Damaged segments and scan batches yield kDataCorrupted, never a crash or wrong data.
#include <random>

#include "storage/encoding/column_encoder.h"
#include "storage/encoding/key_chunk.h"
#include "storage/scan/scan_batch.h"
#include "storage/segment/page_stream_verifier.h"
#include "storage/segment/segment_salvage.h"
#include "unit/storage/storage_fixture.h"

namespace sidedb {
namespace {

class CorruptionTest : public StorageTest {
 public:
  CorruptionTest() {
    options.target_page_bytes = 1024;
    options.block_bytes = 512;
    options.copies.maximum_bytes_per_row = 0;  // a scan of the text column reads the row blocks
    for (uint64_t i = 0; i < 450; ++i) {
      const std::string text = make_address(i);
      rows.push_back(make_row({Cell::make_integer(i * i), Cell::make_bytes(text),
                               i % 4 == 0 ? Cell::make_null() : Cell::make_bytes(i % 3 == 0 ? "USD" : "EUR")}));
      versions.push_back(make_row_version(2 * i, make_stamp(1 + i % 5), rows.back()));
    }
    file = build_segments(versions).files.at(0);
  }

  static ShardView make_view(const SegmentPointer& segment) {
    return {{}, {}, {std::make_shared<SortedRun>(std::vector{segment})}};
  }

  // Every way of reading the segment fails or is right, and verification fails.
  void check_damaged_segment(const SegmentPointer& segment) const {
    const Status verified = segment->verify_contents();
    ASSERT_TRUE(verified.has_error(ErrorCode::kDataCorrupted));
    EXPECT_EQ(verified.get_error().detail, segment->get_path());
    const auto read = read_all_rows(make_view(segment));
    ASSERT_TRUE(read.has_error(ErrorCode::kDataCorrupted) || *read == versions);
    const auto scanned = scan_all_rows(make_view(segment), request);
    ASSERT_TRUE(scanned.has_error(ErrorCode::kDataCorrupted) || *scanned == rows);
  }

  static bool verify_stream(std::string_view bytes, size_t part_bytes, const Segment& segment) {
    PageStreamVerifier verifier;
    for (size_t offset = 0; offset < bytes.size(); offset += part_bytes) {
      verifier.append_bytes(bytes.substr(offset, part_bytes));
    }
    return verifier.has_verified_pages(segment.get_metadata());
  }

  std::vector<std::string> rows;
  std::vector<KeyedVersion> versions;
  std::string file;
  ScanRequest request{{}, Lsn(9), {ColumnId(1), ColumnId(2), ColumnId(3)}};
};

TEST_F(CorruptionTest, DetectsAFlippedBitInEveryByte) {
  const uint64_t data_bytes = load_segment(file)->get_metadata().pages.back().end_offset;
  for (size_t offset = 0; offset < file.size() && !HasFailure(); ++offset) {
    SCOPED_TRACE(offset);
    std::string damaged = file;
    damaged[offset] ^= static_cast<char>(1 << offset % 8);
    const Result<SegmentPointer> segment = open_segment(damaged);
    if (offset < data_bytes) {
      ASSERT_FALSE(verify_stream(damaged, 1000, **(*segment)->load_segment()));
    }
    if (!segment.has_error(ErrorCode::kDataCorrupted)) check_damaged_segment(*segment);
    disk.restore_image({});
  }
}

TEST_F(CorruptionTest, StreamVerifierAcceptsAnIntactFileInPartsOfAnySize) {
  for (const bool has_only_plain_pages : {false, true}) {
    options.has_only_plain_pages = has_only_plain_pages;
    file = build_segments(versions).files.at(0);
    const LoadedSegment segment = load_segment(file);
    for (const size_t part_bytes : {1, 7, 512, 1000, 1 << 20}) EXPECT_TRUE(verify_stream(file, part_bytes, *segment));
  }
}

TEST_F(CorruptionTest, DamagedColumnCopiesLoseNoRow) {
  const SegmentPointer segment_file = *open_segment(file);
  const LoadedSegment segment = *segment_file->load_segment();
  for (const ColumnCopy& copy : segment->get_metadata().stripes.at(0).copies) {
    disk.corrupt_byte(segment->get_path(), copy.file_offset + copy.size_bytes / 2);
  }
  check_damaged_segment(segment_file);
  EXPECT_THAT(find_corrupt_ranges(*segment, {}), testing::IsEmpty());
  MemorySink sink;
  SegmentBuilder builder(sink);
  ASSERT_TRUE(copy_versions(*segment, {KeyRange()}, builder) && builder.finish());
  EXPECT_EQ(*scan_all_rows({{}, {}, {open_run(sink)}}, request), rows);
}

TEST_F(CorruptionTest, UnreadableSectorLosesOnlyItsRowBlock) {
  options = {};
  for (uint64_t i = 1000; i < 3000; ++i) {
    versions.push_back(make_row_version(i, make_stamp(1), make_row({Cell::make_bytes(make_address(i))})));
  }
  const LoadedSegment segment = load_segment(build_segments(versions).files.at(0));
  const size_t block = segment->find_block_of_row(1, 0) + 1;
  ASSERT_EQ(segment->locate_block(block).begin_offset % kBlockSize, 0);
  ASSERT_EQ(segment->locate_block(block).end_offset % kBlockSize, 0);
  disk.make_unreadable(segment->get_path(), segment->locate_block(block).begin_offset);
  EXPECT_THAT(find_corrupt_ranges(*segment, {}), testing::ElementsAre(get_block_key_range(*segment, block)));
}

TEST_F(CorruptionTest, DetectsAnIntactRowBlockAtTheWrongOffset) {
  const LoadedSegment segment = load_segment(file);
  const BlockLocation location = segment->locate_block(0);
  const std::string_view frame = std::string_view(file).substr(0, location.end_offset);
  EXPECT_TRUE(segment->get_frame_payload(frame, 0, location.checksum));
  EXPECT_TRUE(
      segment->get_frame_payload(frame, options.block_bytes, location.checksum).has_error(ErrorCode::kDataCorrupted));
}

TEST_F(CorruptionTest, DetectsAnIntactBlockOfAnotherSegment) {
  const auto build_file = [&](uint64_t value_offset) {
    versions.clear();
    rows.clear();
    for (uint64_t i = 0; i < 450; ++i) {
      const Cell cell = Cell::make_integer((i + value_offset) % 2);
      versions.push_back(make_row_version(i, make_stamp(1), rows.emplace_back(make_row({cell, cell, cell}))));
    }
    return build_segments(versions).files.at(0);
  };
  for (const bool has_only_plain_pages : {false, true}) {
    options.has_only_plain_pages = has_only_plain_pages;
    const std::string other_file = build_file(1);
    file = build_file(0);
    const LoadedSegment segment = load_segment(file);
    std::vector<std::pair<uint64_t, uint64_t>> extents{{0, segment->locate_block(0).end_offset}};
    for (const ColumnCopy& copy : segment->get_metadata().stripes.at(0).copies) {
      if (copy.column != kKeyColumn) extents.emplace_back(copy.file_offset, copy.size_bytes);
    }
    for (const auto& [offset, size] : extents) {
      const std::string damaged = std::string(file).replace(offset, size, other_file, offset, size);
      ASSERT_TRUE(verify_stream(damaged, 1000, *segment)) << "the block's own checksums must be valid";
      check_damaged_segment(*open_segment(damaged));
    }
  }
}

TEST_F(CorruptionTest, VerificationRereadsTheFooter) {
  const SegmentPointer segment = *open_segment(file);
  ASSERT_TRUE(segment->verify_contents());
  disk.corrupt_byte(segment->get_path(), segment->get_outline().get_data_bytes() + 5);
  check_damaged_segment(segment);
}

TEST_F(CorruptionTest, DetectsTruncation) {
  for (const size_t size : {size_t{0}, size_t{10}, kBlockSize, file.size() - kBlockSize, file.size() - 1}) {
    EXPECT_TRUE(open_segment(file.substr(0, size)).has_error(ErrorCode::kDataCorrupted)) << size;
  }
  const SegmentPointer segment = *open_segment(file);
  *(*file_system->open_file(segment->get_path(), OpenMode::kReadWrite, Caching::kBuffered))->truncate(kBlockSize);
  check_damaged_segment(segment);
}

TEST_F(CorruptionTest, DetectsAnIntactPageAtTheWrongOffset) {
  versions.clear();
  for (uint64_t i = 0; i < 4 * kMaximumPageRows; ++i)
    versions.push_back(make_row_version(100'000 + i, make_stamp(1), ""));
  options = {};
  file = build_segments(versions).files.at(0);
  const std::vector<PageMetadata> pages = load_segment(file)->get_metadata().pages;
  const size_t page_bytes = pages[0].end_offset;
  ASSERT_EQ(pages[1].end_offset, 2 * page_bytes);
  file.replace(page_bytes, page_bytes, file.substr(0, page_bytes));
  EXPECT_TRUE(read_row(make_view(*open_segment(file)), versions[kMaximumPageRows].key, Lsn(1))
                  .has_error(ErrorCode::kDataCorrupted));
}

TEST_F(CorruptionTest, RefusesANewerFormatVersion) {
  char* const position = &file[file.size() - sizeof(SegmentTrailer)];
  auto trailer = load_fixed<SegmentTrailer>(position);
  ++trailer.format_version;
  store_fixed(position, trailer);
  trailer.checksum = compute_footer_checksum(std::string_view(file).substr(trailer.metadata_offset));
  store_fixed(position, trailer);
  ASSERT_TRUE(open_segment(file).has_error(ErrorCode::kFeatureNotSupported));
  EXPECT_THAT(open_segment(file).get_error().message, testing::HasSubstr("has format version 4"));
}

TEST_F(CorruptionTest, DetectsDamageAnywhereInAScanBatch) {
  request.lsn = Lsn(3);  // hides some rows, so that the batch has selections
  const std::string batch = scan_range(make_view(*open_segment(file)), request)->batch;
  const auto decode_batch = [&](std::string bytes) -> Status {
    SIDEDB_ASSIGN(const auto parsed, ScanBatch::parse_bytes(std::move(bytes)));
    DecodedColumn cells;
    for (size_t block = 0; block < parsed->get_block_count(); ++block) {
      for (size_t i = 0; i < request.columns.size(); ++i) SIDEDB_TRY(parsed->decode_column(block, i, cells));
    }
    return Ok{};
  };
  ASSERT_TRUE(decode_batch(batch));
  for (size_t offset = 0; offset < batch.size(); ++offset) {
    std::string damaged = batch;
    damaged[offset] ^= static_cast<char>(1 << offset % 8);
    ASSERT_TRUE(decode_batch(damaged).has_error(ErrorCode::kDataCorrupted)) << offset;
    ASSERT_TRUE(ScanBatch::parse_bytes(batch.substr(0, offset)).has_error(ErrorCode::kDataCorrupted)) << offset;
  }
}

// A chunk with a valid checksum can still be malformed if its builder is faulty. Run this under AddressSanitizer.
class MalformedChunkTest : public testing::Test {
 public:
  // Returns payload, with one byte changed, and room for a checksum in an allocation of exactly that size.
  std::vector<char> mutate_payload(const std::string& payload) {
    std::vector<char> chunk(payload.size() + sizeof(uint64_t));
    std::ranges::copy(payload, chunk.begin());
    chunk[random_() % std::min<size_t>(payload.size(), random_() % 2 == 0 ? 16 : 999)] = static_cast<char>(random_());
    return chunk;
  }

 private:
  std::mt19937_64 random_;
};

TEST_F(MalformedChunkTest, ColumnDecodersStayInBoundsAndAgree) {
  for (const uint64_t distinct_count : {3, 40, 1000}) {  // dictionary, plain and symbols
    std::vector<std::string> texts(distinct_count == 40 ? 40 : 1000);
    ColumnCells cells;
    cells.resize_rows(texts.size());
    for (size_t i = 0; i < texts.size(); ++i) {
      texts[i] = make_address(i % distinct_count);
      cells.set_cell(i, i % 9 == 0 ? Cell::make_integer(i) : Cell::make_bytes(texts[i]));
    }
    ColumnEncoder encoder;
    encoder.extend_sample({cells, 0, texts.size()});
    std::string payload;
    EncoderScratch scratch;
    ColumnStatistics statistics;
    encoder.append_chunk({cells, 0, texts.size()}, scratch, payload, statistics);
    const DictionaryPointer dictionary = Dictionary::parse_bytes(encoder.serialize_dictionary());
    for (int attempt = 0; attempt < 3000; ++attempt) {
      const std::vector<char> bytes = mutate_payload(payload);
      const auto chunk = ColumnChunk::parse_bytes({bytes.data(), bytes.size()}, texts.size(), dictionary.get());
      if (!chunk) continue;
      std::string cell_bytes;
      const size_t row = attempt % texts.size();
      const std::optional<Cell> cell = chunk->read_cell(row, cell_bytes);
      const ColumnChunk::Slice slice{&*chunk, {nullptr, texts.size()}};
      if (DecodedColumn column; ColumnChunk::decode_slices({&slice, 1}, column)) {
        ASSERT_TRUE(cell == column.get_cell(row));
      }
    }
  }
}

TEST_F(MalformedChunkTest, KeyDecoderStaysInBounds) {
  for (const int minimum_digits : {1, 12}) {
    std::vector<std::string> keys;
    std::vector<VersionHeader> headers;
    for (uint64_t i = 0; i < 50; ++i) {
      keys.push_back(fmt::format("{:0{}}", i * i, minimum_digits));
      headers.push_back({VersionKind::kRow, make_stamp(i % 5)});
    }
    std::string payload;
    append_key_chunk(std::vector<std::string_view>(keys.begin(), keys.end()), headers, payload);
    for (int attempt = 0; attempt < 5000; ++attempt) {
      const std::vector<char> bytes = mutate_payload(payload);
      const auto chunk = KeyChunk::parse_bytes({bytes.data(), bytes.size()}, keys.size());
      if (!chunk) continue;
      ASSERT_LE(chunk->find_row(keys[attempt % keys.size()]), keys.size());
      ASSERT_LE(chunk->get_header(attempt % keys.size(), {}).kind, VersionKind::kTombstone);
    }
  }
}

}  // namespace
}  // namespace sidedb
