// Measures storage on one thread, with the rows of the booking workload.
//
//   storage_benchmark SHIPMENTS_CSV OUTPUT_DIRECTORY [layouts | builds | merges | filters]
//
// With `layouts` it compares the layouts of a segment, and with `builds` what they cost a load and a merge. With
// `merges` it repeats the merges of refreshes, and with `filters` a scan with three substring filters. OUTPUT_DIRECTORY
// must exist; it is left empty.
#include <fmt/ranges.h>

#include <ctime>
#include <map>
#include <random>

#include "runtime/system_environment.h"
#include "shipment_rows.h"
#include "storage/encoding/value_index.h"
#include "storage/scan/scan_batch.h"
#include "storage/segment/segment_file_sink.h"
#include "storage/shard/compaction.h"

namespace sidedb {
namespace {

constexpr Lsn kReadLsn{1'000'000'000};
constexpr int kLookupCount = 5'000;
constexpr int kRepeatCount = 5;
constexpr int kFilterRepeatCount = 200;
constexpr size_t kSampleRowCount = 8192;
constexpr uint64_t kScanCacheBytes = uint64_t{1} << 30;

// The columns that the six analyst queries read from shipments.
const std::vector<std::vector<std::string_view>> kQueryColumns{
    {"origin_port", "destination_port", "price", "status", "gross_weight_kg"},
    {"carrier_code", "departure_date", "gross_weight_kg", "estimated_arrival"},
    {"customer_id", "price", "currency"},
    {"voyage_id", "container_count", "container_type"},
    {"incoterm", "commodity", "notes", "consignee_address"},
    {"refresh_id", "revision"}};

class Stopwatch {
 public:
  double get_cpu_nanoseconds() const { return read_clock(CLOCK_THREAD_CPUTIME_ID) - cpu_start_; }
  double get_wall_nanoseconds() const { return read_clock(CLOCK_MONOTONIC) - wall_start_; }

 private:
  static double read_clock(clockid_t clock) {
    timespec time{};
    clock_gettime(clock, &time);
    return time.tv_sec * 1e9 + time.tv_nsec;
  }

  double cpu_start_ = read_clock(CLOCK_THREAD_CPUTIME_ID);
  double wall_start_ = read_clock(CLOCK_MONOTONIC);
};

struct ScanCost {
  double server_nanoseconds = 0;
  double worker_nanoseconds = 0;
  double batch_bytes = 0;
  size_t row_count = 0;
};

// The worker decodes every column of every row.
ScanCost measure_scan(const ShardView& view, const std::vector<ColumnId>& columns,
                      const std::vector<ColumnBounds>& bounds = {}) {
  ScanCost cost;
  ScanRequest request{{}, kReadLsn, columns, bounds};
  if (!bounds.empty()) request.target_bytes *= 4;  // as a scan worker does
  std::shared_ptr<const ScanBatch> batch;
  std::vector<DecodedColumn> decoded(columns.size());
  do {
    const Stopwatch server;
    ScanResponse response = *scan_range(view, request);
    cost.server_nanoseconds += server.get_cpu_nanoseconds();
    cost.batch_bytes += response.batch.size();
    const Stopwatch worker;
    batch = *ScanBatch::parse_bytes(std::move(response.batch), batch ? batch->get_dictionaries() : DictionaryMap());
    for (size_t block = 0; block < batch->get_block_count(); ++block) {
      cost.row_count += batch->get_row_count(block);
      for (size_t i = 0; i < columns.size(); ++i) *batch->decode_column(block, i, decoded[i]);
    }
    cost.worker_nanoseconds += worker.get_cpu_nanoseconds();
    request.range.begin = response.resume_key;
    request.known_dictionaries = list_dictionary_ids(batch->get_dictionaries());
  } while (!request.range.begin.empty());
  return cost;
}

const std::pair<std::string_view, SegmentOptions> kLayouts[] = {
    {"plain pages of 16 KiB", {.target_page_bytes = 16 << 10, .has_only_plain_pages = true}},
    {"row blocks alone", {.copies = {.copies_narrow_columns = false, .maximum_bytes_per_row = 0}}},
    {"row blocks and copies of narrow columns", {}},
    {"row blocks and copies, 143 bytes", {.copies = {.maximum_bytes_per_row = 143}}},
    {"row blocks and copies of all columns", {.copies = {.maximum_bytes_per_row = UINT32_MAX}}}};

class DiscardingSink : public SegmentSink {
 public:
  Status write_part(uint64_t /*offset*/, std::string_view /*part*/) override { return Ok{}; }
  Status finish_segment(const SegmentSummary& /*summary*/) override { return Ok{}; }
};

// Length-prefixed keys and rows, with the strings of columns in the coded forms in which a load's build task has them.
std::string encode_coded_rows(std::span<const ShipmentRow> rows, const CodedColumns& columns) {
  std::map<ColumnId, ValueIndex> value_indexes;
  for (const CodedColumn& column : columns) {
    for (uint32_t code = 0; const std::string_view value : column.dictionary->get_values()) {
      value_indexes[column.column].add_value(value, code++);
    }
  }
  std::string output;
  for (const auto& [key, row] : rows) {
    std::string coded_row;
    RowWriter writer(coded_row);
    for (RowReader reader(row); reader.read_next();) {
      Cell cell = reader.get_cell();
      const CodedColumn* coded =
          cell.kind == CellKind::kBytes ? find_column_entry(columns, reader.get_column()) : nullptr;
      if (coded != nullptr && coded->encoder != nullptr) {
        cell.bytes = coded->encoder->encode_string(cell.bytes);
      } else if (coded != nullptr) {
        if (const auto code = value_indexes[coded->column].find_code(cell.bytes)) cell = Cell::make_integer(*code);
      }
      writer.append_cell(reader.get_column(), cell);
    }
    append_length_prefixed(output, key);
    append_length_prefixed(output, coded_row);
  }
  return output;
}

class StorageBenchmark {
 public:
  StorageBenchmark(const std::string& csv_path, std::string directory)
      : rows_(read_shipment_rows(csv_path)), directory_(std::move(directory)) {}

  void measure_operations() {
    const RunPointer base = build_load("table", rows_, {}, Lsn(100));
    print_column_sizes(*base);
    const std::vector<ShipmentRow> entries = make_index_entries(rows_);
    const RunPointer index = build_load("index", entries, {}, Lsn(100));
    std::vector<ShipmentRow> refreshed_rows;
    std::ranges::sample(rows_, std::back_inserter(refreshed_rows), rows_.size() / 5, random_);
    const RunPointer refresh = build_load("refresh", refreshed_rows, {}, Lsn(200));

    measure_point_reads("page cache miss", {{}, {}, {base}}, rows_.size());
    measure_point_reads("page cache hit", {{}, {}, {base}}, 2'000);
    measure_index_reads({{}, {}, {index}}, entries);
    measure_queries("one run", {{}, {}, {base}});
    measure_queries("refreshed", {{}, {}, {refresh, base}});
    const ShardView live_view{{}, {build_memtable(rows_.size() / 200)}, {refresh, base}};
    measure_queries("refreshed, with a memtable", live_view);
    const RunPointer compacted = write_run("compaction", rows_.size(), {}, {}, [&](SegmentBuilder& builder) {
      *merge_versions(live_view, {}, {kReadLsn}, builder);
    });
    measure_queries("compacted", {{}, {}, {compacted}});
    write_run("index compaction", rows_.size(), {}, {},
              [&](SegmentBuilder& builder) { *merge_versions({{}, {}, {index}}, {}, {kReadLsn}, builder); });
  }

  // Query 5 with its filters, which page servers apply. It reports the fastest of the repetitions.
  void measure_filters() {
    const ShardView view{{}, {}, {build_load("table", rows_, {}, Lsn(100))}};
    const std::vector<ColumnId> columns = find_shipment_columns(kQueryColumns[4]);
    const std::vector<ColumnBounds> bounds{{.column = columns[1], .substring = "lithium"},
                                           {.column = columns[2], .substring = "Customs"},
                                           {.column = columns[3], .substring = "Hamburg"}};
    ScanCost best = measure_scan(view, columns, bounds);
    for (int i = 0; i < kFilterRepeatCount; ++i)
      best = std::ranges::min(best, measure_scan(view, columns, bounds), {}, &ScanCost::server_nanoseconds);
    fmt::print("{} matches; server {:.2f} ns per row\n", best.row_count, best.server_nanoseconds / rows_.size());
    measure_queries("unfiltered", view);
  }

  void compare_layouts() {
    for (const auto& [name, options] : kLayouts) {
      const ShardView view{{}, {}, {build_load(name, rows_, options, Lsn(100))}};
      measure_point_reads("  miss", view, rows_.size());
      if (options.copies.maximum_bytes_per_row == UINT32_MAX)
        measure_columnar_misses(**view.runs[0]->segments[0]->load_segment());
      measure_queries(" ", view);
    }
  }

  // The layouts alternate, so that a change of the machine's speed affects all of them. Nothing is written.
  void compare_builds() {
    std::vector<std::string> sample;
    for (size_t i = 0; i < rows_.size(); i += rows_.size() / kSampleRowCount + 1) sample.push_back(rows_[i].row);
    const CodedColumns columns = *parse_shared_dictionaries(train_shared_dictionaries(sample));
    const std::string coded_rows = encode_coded_rows(rows_, columns);
    const auto append_rows = [&](SegmentBuilder& builder) {
      builder.set_coded_columns(columns);
      for (ByteReader reader(coded_rows); !reader.is_at_end();) {
        const std::string_view key = reader.read_length_prefixed();
        *builder.append_row(key, VersionKind::kRow, {}, reader.read_length_prefixed());
      }
    };
    std::vector<ShardView> views;
    for (const auto& [name, options] : kLayouts) {
      views.push_back({{}, {}, {write_run(name, rows_.size(), options, VersionStamp{Lsn(1), Lsn(1)}, append_rows)}});
    }
    std::vector<std::array<std::vector<double>, 2>> nanoseconds(views.size());  // of loads and of merges
    for (size_t i = 0; i < kRepeatCount * views.size() * 2; ++i) {
      const size_t layout = i / 2 % views.size();
      DiscardingSink sink;
      SegmentBuilder builder(sink, kLayouts[layout].second);
      const Stopwatch stopwatch;
      if (i % 2 == 0) {
        append_rows(builder);
      } else {
        *merge_versions(views[layout], {}, {kReadLsn}, builder);
      }
      *builder.finish();
      nanoseconds[layout][i % 2].push_back(stopwatch.get_cpu_nanoseconds() / rows_.size());
    }
    for (size_t layout = 0; layout < views.size(); ++layout) {
      auto& [loads, merges] = nanoseconds[layout];
      std::ranges::sort(loads);
      std::ranges::sort(merges);
      fmt::print("{}: ns/row of loads {:.0f}, of merges {:.0f}\n", kLayouts[layout].first, fmt::join(loads, " "),
                 fmt::join(merges, " "));
    }
  }

  // A table with three refreshes that share its symbols, and its index with one.
  void measure_merges() {
    const auto merge_runs = [&](std::string_view name, const ShardView& view) {
      return write_run(name, rows_.size(), {}, {},
                       [&](SegmentBuilder& builder) { *merge_versions(view, {}, {kReadLsn}, builder); });
    };
    ShardView table{{}, {}, {merge_runs("table", {{}, {}, {build_load("load", rows_, {}, Lsn(100))}})}};
    ShardView index{{}, {}, {build_load("index", make_index_entries(rows_), {}, Lsn(100))}};
    for (const Lsn lsn : {Lsn(200), Lsn(300), Lsn(400)}) {
      std::vector<ShipmentRow> rows;
      std::ranges::sample(rows_, std::back_inserter(rows), rows_.size() / 5, random_);
      const auto append_rows = [&](SegmentBuilder& builder) {
        builder.suggest_symbols(find_current_symbols(table));
        for (const auto& [key, row] : rows) *builder.append_row(key, VersionKind::kRow, {}, row);
      };
      table.runs.insert(table.runs.begin(), write_run("refresh", rows.size(), {}, VersionStamp{lsn, lsn}, append_rows));
      index.runs = {build_load("refreshed entries", make_index_entries(rows), {}, lsn), merge_runs("index", index)};
    }
    for (int i = 0; i < kRepeatCount; ++i) {
      merge_runs("merge of the table", table);
      merge_runs("merge of the index", index);
    }
  }

 private:
  RunPointer write_run(std::string_view name, size_t row_count, const SegmentOptions& options,
                       std::optional<VersionStamp> load_stamp,
                       const std::function<void(SegmentBuilder&)>& append_rows) {
    FileSystem& file_system = get_system_file_system();
    SegmentFileSink sink(file_system, [&] { return fmt::format("{}/{}.segment", directory_, ++file_count_); });
    SegmentBuilder builder(sink, options);
    const Stopwatch building;
    append_rows(builder);
    *builder.finish();
    const double build_nanoseconds = building.get_cpu_nanoseconds();
    const Stopwatch verifying;
    SortedRun run{{}, load_stamp};
    for (const std::string& path : sink.get_paths()) {
      *run.segments.emplace_back(*SegmentFile::open_file(file_system, path, cache_))->verify_contents();
      *file_system.remove_path(path);
    }
    fmt::print("{}: {:.2f} bytes/row, built in {:.0f} ns/row, verified in {:.0f} ns/row\n", name,
               1.0 * estimate_run_size(run, {}).size_bytes / row_count, build_nanoseconds / row_count,
               verifying.get_cpu_nanoseconds() / row_count);
    return std::make_shared<SortedRun>(std::move(run));
  }

  RunPointer build_load(std::string_view name, const std::vector<ShipmentRow>& rows, const SegmentOptions& options,
                        Lsn lsn) {
    return write_run(name, rows.size(), options, VersionStamp{lsn, lsn}, [&](SegmentBuilder& builder) {
      for (const auto& [key, row] : rows) *builder.append_row(key, VersionKind::kRow, {}, row);
    });
  }

  MemtablePointer build_memtable(size_t version_count) {
    auto memtable = std::make_shared<Memtable>();
    const Stopwatch stopwatch;
    for (size_t i = 0; i < version_count; ++i) {
      const ShipmentRow& row = rows_[random_() % rows_.size()];
      memtable->insert_version(row.key, VersionKind::kRow, Lsn(1'000 + 500 * i), row.row);
    }
    fmt::print("memtable: {:.0f} ns/insert\n", stopwatch.get_cpu_nanoseconds() / version_count);
    return memtable;
  }

  void print_column_sizes(const SortedRun& run) const {
    std::map<ColumnId, double> column_bytes;
    for (const SegmentPointer& file : run.segments) {
      const LoadedSegment segment = *file->load_segment();
      for (const StripeMetadata& stripe : segment->get_metadata().stripes) {
        for (const ColumnStatistics& column : stripe.columns) column_bytes[column.column] += column.size_bytes;
      }
    }
    for (const auto& [column, bytes] : column_bytes) {
      fmt::print(" {} {:.2f}", get_shipment_column_name(column), bytes / rows_.size());
    }
    fmt::print("\n");
  }

  // Reads random keys among the first key_count.
  void measure_point_reads(std::string_view name, const ShardView& view, size_t key_count) {
    const uint64_t initial_bytes = cache_.page_read_bytes;
    const Stopwatch stopwatch;
    for (int i = 0; i < kLookupCount; ++i) {
      const RowVersion version = *read_row(view, rows_[random_() % key_count].key, kReadLsn);
      SIDEDB_CHECK(!version.row.empty());
    }
    fmt::print("{}: {:.1f} us, {:.1f} us of CPU, {} disk bytes per read\n", name,
               stopwatch.get_wall_nanoseconds() / kLookupCount / 1e3,
               stopwatch.get_cpu_nanoseconds() / kLookupCount / 1e3,
               (cache_.page_read_bytes - initial_bytes) / kLookupCount);
  }

  // A lower bound for a replica without row blocks: one disk block of each column's copy, without any decoding.
  void measure_columnar_misses(const Segment& segment) {
    const std::vector<StripeMetadata>& stripes = segment.get_metadata().stripes;
    constexpr int kMissCount = kLookupCount / 10;
    size_t read_count = 0;
    const Stopwatch stopwatch;
    for (int i = 0; i < kMissCount; ++i) {
      for (const ColumnCopy& copy : stripes[random_() % stripes.size()].copies) {
        const uint64_t offset = copy.file_offset + random_() % copy.size_bytes;
        *segment.read_bytes(offset, offset + 1);
        ++read_count;
      }
    }
    fmt::print("  miss in the copies alone: {:.1f} us, {:.1f} us of CPU, {} reads\n",
               stopwatch.get_wall_nanoseconds() / kMissCount / 1e3, stopwatch.get_cpu_nanoseconds() / kMissCount / 1e3,
               read_count / kMissCount);
  }

  void measure_index_reads(const ShardView& view, const std::vector<ShipmentRow>& entries) {
    const Stopwatch stopwatch;
    for (int i = 0; i < kLookupCount; ++i) {
      const KeyRange range =
          make_prefix_range(entries[random_() % std::min<size_t>(entries.size(), 20'000)].key.substr(0, 8));
      SIDEDB_CHECK(!read_range(view, range, kReadLsn, Direction::kBackward, {10})->rows.empty());
    }
    fmt::print("last 10 index entries, cached: {:.1f} us of CPU\n",
               stopwatch.get_cpu_nanoseconds() / kLookupCount / 1e3);
  }

  // Reports a scan with an empty cache, and the fastest of the repetitions.
  void measure_query(std::string_view name, const ShardView& view, const std::vector<std::string_view>& column_names) {
    const std::vector<ColumnId> columns = find_shipment_columns(column_names);
    cache_.stripe_columns.set_capacity(0);
    cache_.stripe_columns.set_capacity(kScanCacheBytes);
    const uint64_t initial_bytes = cache_.scan_read_bytes;
    const ScanCost first = measure_scan(view, columns);
    const double disk_bytes = cache_.scan_read_bytes - initial_bytes;
    ScanCost best = first;
    for (int i = 0; i < kRepeatCount; ++i) {
      const ScanCost cost = measure_scan(view, columns);
      SIDEDB_CHECK(cost.row_count == rows_.size());
      best.server_nanoseconds = std::min(best.server_nanoseconds, cost.server_nanoseconds);
      best.worker_nanoseconds = std::min(best.worker_nanoseconds, cost.worker_nanoseconds);
    }
    const double row_count = rows_.size();
    fmt::print(
        "{}: per row: cold {:.1f} ns and {:.1f} disk bytes; server {:.1f} ns, worker {:.1f} ns, {:.2f} batch bytes\n",
        name, first.server_nanoseconds / row_count, disk_bytes / row_count, best.server_nanoseconds / row_count,
        best.worker_nanoseconds / row_count, best.batch_bytes / row_count);
  }

  void measure_queries(std::string_view name, const ShardView& view) {
    for (size_t i = 0; i < kQueryColumns.size(); ++i) {
      measure_query(fmt::format("{}, query {}", name, i + 1), view, kQueryColumns[i]);
    }
  }

  std::vector<ShipmentRow> rows_;
  std::string directory_;
  uint64_t file_count_ = 0;
  std::mt19937_64 random_;
  // Point reads miss, and scans hit once they have read a column.
  PageCache cache_{2 << 20, kScanCacheBytes};
};

}  // namespace
}  // namespace sidedb

int main(int argc, char** argv) {
  const std::string_view mode = argc == 4 ? argv[3] : "";
  if (argc != 3 && mode != "layouts" && mode != "builds" && mode != "merges" && mode != "filters") {
    fmt::print(stderr,
               "usage: storage_benchmark SHIPMENTS_CSV OUTPUT_DIRECTORY [layouts | builds | merges | filters]\n");
    return 2;
  }
  sidedb::StorageBenchmark benchmark(argv[1], argv[2]);
  if (mode == "filters") {
    benchmark.measure_filters();
  } else if (mode == "merges") {
    benchmark.measure_merges();
  } else if (mode == "builds") {
    benchmark.compare_builds();
  } else if (mode == "layouts") {
    benchmark.compare_layouts();
  } else {
    benchmark.measure_operations();
  }
}
