// Applies seeded random operations to shard views and to a map that keeps every version, and compares all reads.
#include <random>
#include <set>

#include "unit/storage/storage_fixture.h"

namespace sidedb {
namespace {

constexpr int kSeedCount = 48;  // as many again have gaps in their history
constexpr int kStepCount = 120;
constexpr uint32_t kColumnCount = 8;

enum class KeyShape : uint8_t { kInteger, kTwoWords, kThreeWords, kText, kMixed };

struct Shard {
  ShardView view;  // memtables.front() is `active`
  std::shared_ptr<Memtable> active;
};

class StorageModelTest : public StorageTest, public testing::WithParamInterface<int> {
 public:
  StorageModelTest() : random_(GetParam()), key_shape_(static_cast<KeyShape>(GetParam() % 5)) {
    key_count_ = std::array{12, 300, 4000}[GetParam() / 4 % 3];
    options.target_page_bytes = std::array{64, 200, 1024, 32 << 10}[draw_below(4)];
    options.block_bytes = std::array{64, 256, 4096}[draw_below(3)];
    options.copies = {draw_below(4) != 0, std::array{0u, 30u, 1000u}[draw_below(3)]};
    options.has_only_plain_pages = draw_below(5) == 0;
    options.target_segment_bytes = std::array{8 << 10, 64 << 10, 1 << 20}[draw_below(3)];
    cache = std::make_unique<PageCache>(draw_below(2) == 0 ? 256 << 10 : 16 << 20);
    if (GetParam() % 4 == 0) cache->metadata.set_capacity(0);
    start_memtable(shards_.emplace_back());
  }

  void run_step() {
    if (has_long_snapshots() && draw_below(6) == 0) add_gap();
    const uint64_t choice = draw_below(100);
    Shard& shard = shards_[draw_below(shards_.size())];
    if (choice < 40) {
      for (uint64_t count = 1 + draw_below(60); count > 0; --count) commit_transaction();
    } else if (choice < 50) {
      publish_load();
    } else if (choice < 55) {
      start_memtable(shard);
    } else if (choice < 72) {
      flush_memtables(shard);
    } else if (choice < 80) {
      compact_random_runs(shard);
    } else if (choice < 86) {
      compact_picked_runs(shard);
    } else if (choice < 89) {
      split_shard(shard);
    } else if (choice < 91 && !shard.view.runs.empty()) {
      shard.view.runs.push_back(shard.view.runs[draw_below(shard.view.runs.size())]);  // as after a replica copy
    } else {
      if (!has_long_snapshots() || draw_below(4) == 0) horizons_.history = draw_lsn(horizons_.history);
      horizons_.tombstone = draw_lsn(horizons_.tombstone);
    }
  }

  void check_reads() {
    const ShardView& view = shards_[draw_below(shards_.size())].view;
    const Lsn lsn = draw_below(2) == 0 ? lsn_ : draw_retained_lsn();
    for (int i = 0; i < 20; ++i) check_point_read(view, draw_key(), lsn);
    check_range_read(view, lsn, draw_below(2) == 0 ? Direction::kForward : Direction::kBackward);
    // The later scans use the row selections that the earlier ones cached, also at another LSN.
    for (const Lsn scan_lsn : {lsn, lsn, draw_retained_lsn()}) check_scan(view, scan_lsn);
    const std::string middle_key = estimate_middle_key(view);
    ASSERT_TRUE(middle_key.empty() || (middle_key > view.range.begin && view.range.contains(middle_key)));
  }

 private:
  uint64_t draw_below(uint64_t bound) { return random_() % bound; }
  Lsn draw_lsn(Lsn minimum) { return Lsn(minimum.value + draw_below(lsn_.value - minimum.value + 1)); }
  // A fifth of the draws are one key, whose versions then span pages.
  uint64_t draw_key_number() { return draw_below(5) == 0 ? key_count_ / 2 : draw_below(key_count_); }
  std::string draw_key() { return make_key(draw_key_number()); }

  bool has_long_snapshots() const { return GetParam() >= kSeedCount; }

  // Half of the gaps leave a single retained position before them.
  void add_gap() {
    const Lsn begin =
        draw_below(2) == 0 ? Lsn(horizons_.get_continuous_begin().value + 1) : draw_lsn(horizons_.history);
    if (begin <= lsn_) horizons_.gaps.add_range({begin, draw_lsn(begin)});
  }

  // Replaces a position in a gap by one that adjoins the gap.
  Lsn draw_retained_lsn() {
    const Lsn lsn = draw_lsn(horizons_.history);
    for (const auto& [begin, end] : horizons_.gaps.ranges) {
      if (begin <= lsn && lsn < end)
        return begin > horizons_.history && draw_below(2) == 0 ? Lsn(begin.value - 1) : end;
    }
    return lsn;
  }

  std::string make_key(uint64_t number) const {
    switch (key_shape_) {
      case KeyShape::kInteger:
        return make_integer_key((uint64_t{1} << 63) - key_count_ / 2 + number);
      case KeyShape::kTwoWords:
        return make_integer_key(number / 9 * 0x9e3779b97f4a7c15) + make_integer_key(number * 0xc2b2ae3d27d4eb4f);
      case KeyShape::kThreeWords:
        return make_integer_key(number / 9) + make_integer_key(number * number << 40) + make_integer_key(number);
      case KeyShape::kText:
        return fmt::format("customer/{}", number) + std::string(number % 3, '\0');
      default:
        return make_integer_key(number) + std::string(number < key_count_ / 3 ? 0 : number / 40 % 3 * 37, '\xff');
    }
  }

  KeyRange draw_range(const ShardView& view) {
    if (draw_below(2) == 0) return view.range;
    const std::array keys{draw_key(), draw_below(2) == 0 ? draw_key() : make_next_key(draw_key())};
    return intersect_ranges(view.range, {std::min(keys[0], keys[1]), std::max(keys[0], keys[1])});
  }

  // Column 1 identifies the key; the others cover every encoding, and mixed kinds.
  std::string draw_row(uint64_t number) {
    const std::string word = fmt::format("status {}", draw_below(5));
    const std::string text = make_address(random_());
    const std::string ordered = fmt::format("{:07}{}", number, draw_below(100));
    const std::array mixed{Cell{}, Cell::make_null(), Cell::make_integer(random_()), Cell::make_bytes("")};
    return make_row({Cell::make_integer(number), Cell::make_integer(lsn_.value * 1'000'000),
                     draw_below(10) == 0 ? Cell::make_null() : Cell::make_bytes(word), Cell::make_bytes(text),
                     mixed[draw_below(4)], Cell::make_bytes(ordered),
                     number % 500 < 100 ? Cell{} : Cell::make_integer(-static_cast<int64_t>(number))});
  }

  void commit_transaction() {
    lsn_.value += 1 + draw_below(3);
    for (uint64_t count = 1 + draw_below(3); count > 0; --count) {
      const uint64_t number = draw_key_number();
      const std::string key = make_key(number);
      RowVersion version{VersionKind::kTombstone, {lsn_, lsn_}};
      if (draw_below(4) != 0) version = {VersionKind::kRow, {lsn_, lsn_}, draw_row(number)};
      for (Shard& shard : shards_) {
        if (shard.view.range.contains(key)) shard.active->insert_version(key, version.kind, lsn_, version.row);
      }
      history_[key][version.stamp] = version;
    }
  }

  void publish_load() {
    lsn_.value += 1;
    const VersionStamp stamp{draw_below(2) == 0 ? lsn_ : draw_lsn(horizons_.tombstone), lsn_};
    const uint64_t begin = draw_below(2) * draw_below(key_count_);
    const uint64_t end = begin + 1 + draw_below(key_count_ - begin);
    const uint64_t maximum_step = std::array{1, 8, 100}[draw_below(3)];
    std::map<std::string, std::string> rows;
    for (uint64_t i = begin; i < end; i += 1 + draw_below(maximum_step)) rows[make_key(i)] = draw_row(i);
    std::vector<KeyedVersion> versions;
    versions.reserve(rows.size());
    for (const auto& [key, row] : rows) versions.push_back({key, {VersionKind::kRow, {}, row}});
    const RunPointer run = build_run(versions, stamp);
    for (Shard& shard : shards_) {
      const auto expected = std::ranges::find_if(rows, [&](const auto& entry) {
        return shard.view.range.contains(entry.first) && read_model(entry.first, lsn_).kind == VersionKind::kRow;
      });
      const auto conflict = *find_first_common_key(shard.view, run, {}, lsn_);
      ASSERT_EQ(conflict.has_value(), expected != rows.end());
      if (conflict) {
        ASSERT_EQ(*conflict, (KeyedVersion{expected->first, {VersionKind::kRow, stamp, expected->second}}));
      }
      add_run(shard, run);
    }
    for (const auto& [key, row] : rows) history_[key][stamp] = {VersionKind::kRow, stamp, row};
  }

  void add_run(Shard& shard, RunPointer run) {
    shard.view.runs.insert(shard.view.runs.begin() + draw_below(shard.view.runs.size() + 1), std::move(run));
  }

  static void start_memtable(Shard& shard) {
    shard.active = std::make_shared<Memtable>();
    shard.view.memtables.insert(shard.view.memtables.begin(), shard.active);
  }

  void merge_into_shard(Shard& shard, const ShardView& inputs) {
    RunPointer run = merge_view(inputs, shard.view, horizons_);
    for (const SegmentPointer& segment : run->segments) *segment->verify_contents();
    add_run(shard, std::move(run));
  }

  // Flushes one frozen memtable, not necessarily the oldest, or all of them.
  void flush_memtables(Shard& shard) {
    start_memtable(shard);
    auto& memtables = shard.view.memtables;
    const auto end = draw_below(4) == 0 ? memtables.begin() + 2 : memtables.end();
    const ShardView inputs{shard.view.range, {memtables.begin() + 1, end}};
    memtables.erase(memtables.begin() + 1, end);
    merge_into_shard(shard, inputs);
  }

  void compact_runs(Shard& shard, std::vector<size_t> indexes) {
    ShardView inputs{shard.view.range};
    for (const size_t index : indexes) inputs.runs.push_back(std::exchange(shard.view.runs[index], nullptr));
    std::erase(shard.view.runs, nullptr);
    merge_into_shard(shard, inputs);
  }

  void compact_random_runs(Shard& shard) {
    std::vector<size_t> indexes;
    for (size_t index = 0; index < shard.view.runs.size(); ++index) {
      if (draw_below(2) == 0) indexes.push_back(index);
    }
    compact_runs(shard, indexes);
  }

  void compact_picked_runs(Shard& shard) {
    for (size_t remaining_merges = 2 * shard.view.runs.size() + 1; remaining_merges > 0; --remaining_merges) {
      const std::vector<size_t> indexes = pick_compaction(shard.view, horizons_);
      if (indexes.empty()) return;
      compact_runs(shard, indexes);
    }
    FAIL() << "pick_compaction() does not terminate";
  }

  void split_shard(Shard& shard) {
    const std::string key = draw_key();
    if (key <= shard.view.range.begin || !shard.view.range.contains(key)) return;
    Shard sibling = shard;
    shard.view.range.end = sibling.view.range.begin = key;
    start_memtable(shard);
    start_memtable(sibling);
    shards_.push_back(std::move(sibling));
  }

  RowVersion read_model(const std::string& key, Lsn lsn) const {
    RowVersion winner;
    if (const auto found = history_.find(key); found != history_.end()) {
      for (const auto& [stamp, version] : found->second) {
        if (stamp.visibility <= lsn) winner = version;
      }
    }
    return winner;
  }

  std::vector<KeyedVersion> read_model_range(const KeyRange& range, Lsn lsn) const {
    std::vector<KeyedVersion> rows;
    for (auto entry = history_.lower_bound(range.begin); entry != history_.end() && range.contains(entry->first);
         ++entry) {
      RowVersion version = read_model(entry->first, lsn);
      if (version.kind == VersionKind::kRow) rows.push_back({entry->first, std::move(version)});
    }
    return rows;
  }

  void check_point_read(const ShardView& view, const std::string& key, Lsn lsn) {
    const RowVersion expected = view.range.contains(key) ? read_model(key, lsn) : RowVersion();
    const std::optional<RowVersion> cached = *read_cached_row(view, key, lsn);
    const RowVersion actual = *read_row(view, key, lsn);
    ASSERT_EQ(cached.value_or(actual), actual);
    if (expected.kind == VersionKind::kTombstone && expected.stamp.visibility <= horizons_.tombstone) {
      ASSERT_EQ(actual.kind, VersionKind::kTombstone);  // it may have been dropped
    } else {
      ASSERT_EQ(actual, expected);
    }
  }

  void check_range_read(const ShardView& view, Lsn lsn, Direction direction) {
    std::optional<KeyRange> range = draw_range(view);
    std::vector<KeyedVersion> expected = read_model_range(*range, lsn);
    if (direction == Direction::kBackward) std::ranges::reverse(expected);
    const RangeLimits limits{1 + draw_below(200), 1 + draw_below(20'000), 1 + draw_below(300),
                             /*bypasses_cache=*/draw_below(3) == 0};
    std::vector<KeyedVersion> actual;
    while (range) {
      const RangeRows result = *read_range(view, *range, lsn, direction, limits);
      ASSERT_LE(result.rows.size(), limits.row_count);
      actual.insert(actual.end(), result.rows.begin(), result.rows.end());
      range = result.remaining;
    }
    ASSERT_EQ(actual, expected);
  }

  std::vector<ColumnBounds> draw_bounds() {
    const auto number = static_cast<int64_t>(draw_below(key_count_));
    const auto time = static_cast<int64_t>(draw_lsn({}).value * 1'000'000);
    const std::array<ColumnBounds, 9> choices{
        ColumnBounds{ColumnId(1), number, number + 50},
        {ColumnId(2), time, std::nullopt},
        {ColumnId(2), std::nullopt, time},
        {ColumnId(5), int64_t{0}, int64_t{5}},
        {ColumnId(6), fmt::format("{:07}50", number), {}},
        {ColumnId(7), -number, -number},
        {ColumnId(3), "status 1", {}, "3"},
        {ColumnId(4), {}, {}, make_address(number).substr(draw_below(8), 1 + draw_below(9))},
        {ColumnId(6), {}, {}, fmt::format("{}", number)}};
    if (draw_below(2) == 0) return {};
    return {choices[draw_below(choices.size())]};
  }

  static Cell find_cell(std::string_view row, ColumnId column) {
    for (RowReader reader(row); reader.read_next();) {
      if (reader.get_column() == column) return reader.get_cell();
    }
    return {};
  }

  static bool may_be_skipped(std::string_view row, const ColumnBounds& bounds) {
    const Cell cell = find_cell(row, bounds.column);
    if (cell.kind == CellKind::kNull || cell.kind == CellKind::kAbsent) return cell.kind == CellKind::kNull;
    using Bound = ColumnBounds::Bound;
    const Bound value = cell.kind == CellKind::kInteger ? Bound(cell.integer) : Bound(std::string(cell.bytes));
    if (cell.kind == CellKind::kBytes && cell.bytes.find(bounds.substring) == std::string_view::npos) return true;
    return value < bounds.minimum.value_or(value) || value > bounds.maximum.value_or(value);
  }

  void check_scan(const ShardView& view, Lsn lsn) {
    ScanRequest request{draw_range(view), lsn, {}, draw_bounds(), uint32_t{1} << draw_below(21)};
    if (request.range.is_empty()) return;
    if (draw_below(8) != 0) request.columns = {ColumnId(2), ColumnId(1)};
    for (uint64_t count = draw_below(5); count > 0; --count) request.columns.emplace_back(1 + draw_below(kColumnCount));
    if (!request.bounds.empty() && draw_below(4) != 0) request.columns.push_back(request.bounds[0].column);
    std::multiset<std::string> existing;
    std::multiset<std::string> required;
    for (const KeyedVersion& entry : read_model_range(request.range, lsn)) {
      std::vector<Cell> cells;
      cells.reserve(request.columns.size());
      for (const ColumnId column : request.columns) cells.push_back(find_cell(entry.version.row, column));
      existing.insert(make_row(cells));
      if (request.bounds.empty() || !may_be_skipped(entry.version.row, request.bounds[0])) {
        required.insert(make_row(cells));
      }
    }
    std::vector<std::string> actual = *scan_all_rows(view, request, &chunk_cache_, time_ += 5s);
    std::ranges::sort(actual);
    ASSERT_TRUE(std::ranges::includes(existing, actual)) << "a row is stale or repeated";
    ASSERT_TRUE(std::ranges::includes(actual, required)) << "a row is missing";
  }

  std::mt19937_64 random_;
  KeyShape key_shape_;
  uint64_t key_count_ = 0;
  Lsn lsn_{1};
  ChunkCache chunk_cache_{GetParam() % 3 * (uint64_t{128} << 10)};
  TimePoint time_;
  RetentionHorizons horizons_;
  std::vector<Shard> shards_;
  std::map<std::string, std::map<VersionStamp, RowVersion>> history_;
};

TEST_P(StorageModelTest, ReadsMatchTheModel) {
  for (int step = 0; step < kStepCount && !HasFailure(); ++step) {
    SCOPED_TRACE(fmt::format("step {}", step));
    run_step();
    check_reads();
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, StorageModelTest, testing::Range(0, 2 * kSeedCount));

}  // namespace
}  // namespace sidedb
