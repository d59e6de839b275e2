// Reads the schema that Arrow's writers add to a Parquet file. Only it has the unit of a duration, and tells whether an
// INT96 is a local time.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

namespace sidedb {

struct ArrowLeaf {
  std::optional<int> duration_digits;  // for a duration, the decimal digits of its fraction of a second
  bool is_local_timestamp = false;
  std::string time_zone;  // of any other timestamp: a name of IANA, or an offset such as +01:00
};

// By column name, the column's fields without children, in the order of Parquet's leaves.
using ArrowColumns = std::multimap<std::string, std::vector<ArrowLeaf>, std::less<>>;

// text is the untrusted value of the footer's key ARROW:schema. nullopt if it is malformed.
std::optional<ArrowColumns> parse_arrow_schema(std::string_view text);

}  // namespace sidedb
