// What the planner knows about a table's rows. All of it is estimated, and may be outdated: it never decides a result.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "common/key_range.h"

namespace sidedb {

// Of the primary key or of one index.
struct KeyStatistics {
  double entry_count = 0;
  // Ascending, with about equally many entries between neighbors. A frequent value is the prefix of several.
  std::vector<std::string> histogram;
  std::vector<double> entries_per_value;  // element i is the mean for a value of the first i + 1 key parts

  // The keys of range have the same first equal_part_count parts. With has_bound, the next part is restricted too.
  double estimate_range(const KeyRange& range, size_t equal_part_count, bool has_bound) const;
  // For a value of the first part_count parts that is not known.
  double estimate_value(size_t part_count) const;
};

struct TableStatistics {
  KeyStatistics primary_key;
  std::vector<KeyStatistics> indexes;         // as Table::indexes
  std::vector<double> distinct_value_counts;  // as Table::columns; zero if it is not known

  double get_row_count() const { return primary_key.entry_count; }
};
using TableStatisticsPointer = std::shared_ptr<const TableStatistics>;

}  // namespace sidedb
