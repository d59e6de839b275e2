#include "unit/storage/storage_fixture.h"

#include "storage/scan/scan_batch.h"

namespace sidedb {
namespace {

Status append_block_rows(const ScanBatch& batch, size_t block, size_t column_count, std::vector<std::string>& output) {
  const size_t row_count = batch.get_row_count(block);
  EXPECT_THAT(row_count, testing::AllOf(testing::Gt(0), testing::Le(kMaximumBlockRows)));
  std::vector<uint32_t> some_rows;
  for (uint32_t row = block % 3; row < row_count; row += 1 + row % 7) some_rows.push_back(row);
  std::vector<DecodedColumn> columns(column_count);
  DecodedColumn selected;
  LocatedRows located_rows;
  batch.locate_rows(block, some_rows, located_rows);
  for (size_t i = 0; i < column_count; ++i) {
    SIDEDB_TRY(batch.decode_column(block, i, columns[i]));
    SIDEDB_TRY(batch.decode_rows(located_rows, i, selected));
    for (size_t position = 0; position < some_rows.size(); ++position) {
      const Cell cell = selected.get_cell(position);
      SIDEDB_CHECK(cell == columns[i].get_cell(some_rows[position]) && selected.has_kind(cell.kind));
    }
  }
  std::vector<Cell> cells(column_count);
  for (size_t row = 0; row < row_count; ++row) {
    for (size_t i = 0; i < column_count; ++i) cells[i] = columns[i].get_cell(row);
    output.push_back(make_row(cells));
  }
  return Ok{};
}

}  // namespace

std::string make_integer_key(uint64_t value) {
  std::string key;
  append_fixed(key, __builtin_bswap64(value));
  return key;
}

std::string make_row(const std::vector<Cell>& cells) {
  std::string row;
  RowWriter writer(row);
  for (size_t i = 0; i < cells.size(); ++i) writer.append_cell(ColumnId(i + 1), cells[i]);
  return row;
}

VersionStamp make_stamp(uint64_t lsn) { return {Lsn(lsn), Lsn(lsn)}; }

KeyedVersion make_row_version(uint64_t key, VersionStamp stamp, std::string row) {
  return {make_integer_key(key), {VersionKind::kRow, stamp, std::move(row)}};
}

KeyedVersion make_tombstone(uint64_t key, VersionStamp stamp) {
  return {make_integer_key(key), {VersionKind::kTombstone, stamp}};
}

std::string make_address(uint64_t seed) {
  constexpr std::array kCities{"Rotterdam, Netherlands", "São Paulo, Brazil", "Busan, South Korea"};
  return fmt::format("{} Harbour Drive, {} {}", seed % 97, seed, kCities[seed % kCities.size()]);
}

Result<std::optional<RowVersion>> read_cached_row(const ShardView& view, std::string_view key, Lsn lsn) {
  Result<RowVersion> version = read_row(view, key, lsn, [](const Segment& segment, size_t page) -> Result<PagePointer> {
    if (PagePointer cached = segment.find_cached_block(page)) return cached;
    return Error{ErrorCode::kUnavailable};
  });
  if (version.has_error(ErrorCode::kUnavailable)) return std::nullopt;
  SIDEDB_TRY(version);
  return *std::move(version);
}

Result<std::vector<KeyedVersion>> read_all_rows(const ShardView& view) {
  SIDEDB_ASSIGN(RangeRows result, read_range(view, view.range, Lsn::get_maximum(), Direction::kForward,
                                             {UINT64_MAX, UINT64_MAX, UINT64_MAX}));
  return std::move(result.rows);
}

Result<std::vector<std::string>> scan_all_rows(const ShardView& view, ScanRequest request, ChunkCache* chunk_cache,
                                               TimePoint now) {
  std::vector<std::string> rows;
  std::shared_ptr<const ScanBatch> batch;
  ChunkCache::User user{request.columns, /*is_alone=*/true};
  do {
    const KnownChunks known_chunks = chunk_cache ? chunk_cache->find_chunks({}, request) : KnownChunks();
    DictionaryMap dictionaries = batch ? batch->get_dictionaries() : DictionaryMap();
    declare_known_chunks(known_chunks, dictionaries, request);
    SIDEDB_ASSIGN(ScanResponse response, scan_range(view, request));
    SIDEDB_ASSIGN(batch, ScanBatch::parse_bytes(std::move(response.batch), std::move(dictionaries), known_chunks));
    if (chunk_cache) {
      chunk_cache->remove_segments({}, response.obsolete_segments);
      const KeyRange range{request.range.begin, response.resume_key.empty() ? request.range.end : response.resume_key};
      chunk_cache->add_batch({}, range, *batch, now, user);
    }
    for (size_t block = 0; block < batch->get_block_count(); ++block) {
      SIDEDB_TRY(append_block_rows(*batch, block, request.columns.size(), rows));
    }
    SIDEDB_CHECK(response.resume_key.empty() || response.resume_key > request.range.begin);
    request.range.begin = response.resume_key;
  } while (!request.range.begin.empty() && request.range.begin != view.range.end);
  return rows;
}

Status MemorySink::write_part(uint64_t offset, std::string_view part) {
  if (offset == 0) files.emplace_back();
  EXPECT_EQ(offset, files.back().size());
  EXPECT_EQ(offset % kSegmentPartBytes, 0);
  EXPECT_EQ((reinterpret_cast<uintptr_t>(part.data()) | part.size()) % kBlockSize, 0);
  files.back() += part;
  return Ok{};
}

Status MemorySink::finish_segment(const SegmentSummary& summary) {
  EXPECT_EQ(summary.size_bytes, files.back().size());
  summaries.push_back(summary);
  return Ok{};
}

Result<SegmentPointer> StorageTest::open_segment(std::string_view file_bytes) {
  const std::string path = fmt::format("/segments/{}", ++file_count_);
  SIDEDB_TRY(file_system->create_directories("/segments"));
  SIDEDB_ASSIGN(const auto file, file_system->open_file(path, OpenMode::kCreate, Caching::kBuffered));
  SIDEDB_TRY(file->write(0, file_bytes));
  return SegmentFile::open_file(*file_system, path, *cache);
}

RunPointer StorageTest::open_run(const MemorySink& sink, std::optional<VersionStamp> load_stamp) {
  SortedRun run{{}, load_stamp};
  for (const std::string& file : sink.files) run.segments.push_back(*open_segment(file));
  return std::make_shared<SortedRun>(std::move(run));
}

MemorySink StorageTest::build_segments(const std::vector<KeyedVersion>& versions) const {
  MemorySink sink;
  SegmentBuilder builder(sink, options);
  for (const auto& [key, version] : versions) *builder.append_row(key, version.kind, version.stamp, version.row);
  *builder.finish();
  return sink;
}

RunPointer StorageTest::build_run(const std::vector<KeyedVersion>& versions, std::optional<VersionStamp> load_stamp) {
  return open_run(build_segments(versions), load_stamp);
}

RunPointer StorageTest::build_load(uint64_t begin, uint64_t end, uint64_t step, uint64_t lsn) {
  std::vector<KeyedVersion> versions;
  for (uint64_t value = begin; value < end; value += step) {
    const std::string key = make_integer_key(value);
    const std::string filler = fmt::format("{:x}{:x}", compute_checksum(key), compute_checksum(key, lsn));
    const std::string row = make_row({Cell::make_integer(value), Cell::make_integer(lsn), Cell::make_bytes(filler)});
    versions.push_back({key, {VersionKind::kRow, {}, row}});
  }
  return build_run(versions, make_stamp(lsn));
}

RunPointer StorageTest::merge_view(const ShardView& inputs, const ShardView& others,
                                   const RetentionHorizons& horizons) {
  MemorySink sink;
  SegmentBuilder builder(sink, options);
  *merge_versions(inputs, others, horizons, builder);
  return open_run(sink);
}

}  // namespace sidedb
