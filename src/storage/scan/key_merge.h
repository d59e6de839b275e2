// Resolves versions for a scan from keys and stamps alone, a column of keys at a time.
#pragma once

#include "storage/encoding/key_chunk.h"
#include "storage/scan/scan_plan.h"

namespace sidedb {

struct MergePage {
  KeyChunk keys;
  size_t begin_row = 0;  // the rows in the batch's key range
  size_t end_row = 0;
  bool has_only_visible_rows = false;  // it has no tombstone, no invisible version and no repeated key
  size_t first_position = 0;           // of its row 0 in MergeSource::selection
  bool is_consecutive = false;         // for select_winning_rows() only
};

// The part of one run (pages) or one memtable (entries) that takes part in a merge.
struct MergeSource {
  std::vector<MergePage> pages;
  std::optional<VersionStamp> load_stamp;
  std::span<const MemtableEntry> entries;
  bool is_settled = false;  // two such sources need not be compared with each other
  // Bounds on all stamps.
  VersionStamp minimum_stamp{Lsn::get_maximum(), Lsn::get_maximum()};
  VersionStamp maximum_stamp;
  // One byte per page row or entry. It starts as 0, and becomes 1 if the version wins and is not a tombstone.
  std::vector<uint8_t> selection;
};

// Of equal versions in several sources, that of the earliest source wins.
void select_winning_rows(std::span<MergeSource> sources, Lsn lsn);

}  // namespace sidedb
