// Finds the most selective index of a scan while it runs, so that one cached plan suits any parameters and table size.
// The entries of the other indexes are read in proportion to the scan's progress. The first index that ends has all
// rows that can match, and the scan continues with only those, in its own order. See journal/index-selection.md.
#pragma once

#include <deque>

#include "sql/executor/row_buffer.h"

namespace sidedb {

// Together, these searches select every row that the scan's consumer accepts. An OR has one search per operand.
using SearchUnion = std::vector<KeySearch>;

// It lives for one execution of a scan, and refers to its constructor's arguments.
class AlternativeSearches {
 public:
  AlternativeSearches(const TableReference& reference, std::span<const SearchUnion> alternatives,
                      ExecutionContext& context);

  // Reads each alternative up to a total of entry_limit entries. If one ends, returns its rows as entries of the index
  // at index_position, in key order. Without an index they are primary keys, whose rows have not been read.
  Task<Result<std::optional<std::vector<KeyedRow>>>> find_candidates(uint64_t entry_limit,
                                                                     std::optional<size_t> index_position);

 private:
  struct Progress {
    std::map<std::optional<size_t>, std::deque<KeyRange>> unread_ranges;  // by KeySearch::index_position
    std::vector<std::string> primary_keys;
    uint64_t entry_count = 0;  // a range without entries counts as one
  };

  Status add_search(const KeySearch& search, Progress& progress);
  Status add_primary_key(std::string_view key, Progress& progress);
  Task<Status> read_entries(Progress& progress, uint64_t entry_limit);
  Task<Result<std::vector<KeyedRow>>> convert_to_entries(std::vector<std::string> primary_keys,
                                                         std::optional<size_t> index_position);

  const TableReference& reference_;
  ExecutionContext& context_;
  BufferedByteCount bytes_;
  std::vector<Progress> progress_;
};

}  // namespace sidedb
