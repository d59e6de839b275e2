// Reads the tables of a sealed load at one LSN, with or without the load, in batches of bounded size.
#pragma once

#include "bulk_load/constraints/load_constraints.h"
#include "page_client/page_client.h"

namespace sidedb {

// Ascending and distinct.
using SortedKeys = std::vector<std::string>;
SortedKeys sort_keys(std::vector<std::string> keys);
std::span<const std::string> find_keys_with_prefix(const SortedKeys& keys, std::string_view prefix);

// Belongs to the loop of its PageClient. A visitor's error ends the read.
class PreviewReader {
 public:
  using BatchVisitor = std::function<Task<Status>(std::vector<PreviewRow>& rows)>;
  // cells has one cell per column of the table, but only those of CheckedTable::columns are valid.
  using RowVisitor = std::function<Status(const std::string& key, std::span<const Cell> cells)>;
  using MatchVisitor = std::function<Status(size_t prefix_index, const std::string& key, std::span<const Cell> cells)>;

  // Without a compute_pool, everything runs on the loop, in small batches.
  PreviewReader(const LoadConstraints& constraints, PageClient& pages, PreviewSource source, Executor* compute_pool)
      : constraints_(constraints), pages_(pages), source_(source), compute_pool_(compute_pool) {}

  // Runs function on the pool, if there is one.
  Task<Status> run_computation(std::function<Status()> function) const;
  Status decode_rows(MapId table, std::span<const PreviewRow> rows, const RowVisitor& visitor) const;

  // ranges are ascending and disjoint.
  Task<Status> read_ranges(MapId map, PreviewRows selection, std::vector<KeyRange> ranges, BatchVisitor visitor) const;
  // Reads the rows or entries whose keys start with one of prefixes.
  Task<Status> read_prefixes(MapId map, PreviewRows selection, const SortedKeys& prefixes, bool are_whole_keys,
                             BatchVisitor visitor) const;
  // Visits, at least once and within run_computation(), each row whose columns of key encode to one of prefixes.
  Task<Status> find_rows(const SearchKey& key, PreviewRows selection, const SortedKeys& prefixes,
                         MatchVisitor visitor) const;

 private:
  const LoadConstraints& constraints_;
  PageClient& pages_;
  const PreviewSource source_;
  Executor* compute_pool_;
};

// Repeats request until its ranges are read.
Task<Status> read_preview_batches(PageClient& pages, PreviewLoad request, PreviewReader::BatchVisitor visitor);
// For the primary: reads all columns of the rows that a sealed load has for table, in small batches.
PreviewLoad make_staged_rows_request(const OpenLoad& load, const Table& table);
// Reads one staged row of each table of a sealed load in mode kUpdate, whose rows all have the same columns.
Task<Result<UpdatedColumns>> read_updated_columns(PageClient& pages, const Catalog& catalog, const OpenLoad& load);

}  // namespace sidedb
