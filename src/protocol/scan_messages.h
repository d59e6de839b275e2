// The RPCs that scan workers offer on their RPC address.
#pragma once

#include <optional>

#include "catalog/schema.h"

namespace sidedb {

// The values of a result row in their text forms; nullopt for NULL.
using TextRow = std::vector<std::optional<std::string>>;

// Returns the first row of a query, if it has one. The primary validates new constraints with it.
struct FindFirstRow {
  static constexpr std::string_view kMethod = "scan_worker.find_first_row";
  using Response = std::optional<TextRow>;
  Lsn lsn;                    // committed; the caller has a read lease for it
  std::vector<Table> tables;  // all that the query can name; their maps exist at lsn
  std::string query;
  std::string time_zone_name = "UTC";
  int32_t extra_float_digits = 1;
  bool has_iso_intervals = false;
};

}  // namespace sidedb
