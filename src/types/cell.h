// The mapping between SQL values and cells (common/row.h). It is a stored format.
//
//   boolean, smallint, integer, bigint   kInteger  the value
//   oid, xid                             kInteger  the value
//   time                                 kInteger  microseconds since midnight
//   date, timestamp, timestamptz         kInteger  as in types/datetime.h: epoch 2000-01-01, with its infinities
//   real                                 kInteger  the 32 bits of the float, zero-extended
//   double precision                     kInteger  the 64 bits of the double
//   numeric(p, s), 0 <= s <= p <= 18     kInteger  the value times 10^s; NaN is kScaledNumericNan
//   any other numeric                    kBytes    the text form, such as "-12.50" or "NaN"
//   text, varchar, char (padded), bytea  kBytes    the bytes
//   uuid                                 kBytes    16 bytes, in the order of the text form
//   jsonb                                kBytes    the canonical text form
//   interval                             kBytes    the protocol's binary form
//   json, name, "char"                   kBytes    the bytes
//   arrays                               kBytes    as in types/array.h
#pragma once

#include <vector>

#include "common/row.h"
#include "types/value.h"

namespace sidedb {

constexpr int64_t kScaledNumericNan = std::numeric_limits<int64_t>::max();

constexpr bool is_scaled_numeric(SqlType type) {
  return type.id == TypeId::kNumeric && type.modifier >= 0 && get_numeric_precision(type) <= 18 &&
         get_numeric_scale(type) >= 0 && get_numeric_scale(type) <= get_numeric_precision(type);
}

// The kind of the cells that are not NULL.
constexpr CellKind get_cell_kind(SqlType type) {
  const bool is_integer = has_integer_values(type.id) || is_float_type(type.id) || is_scaled_numeric(type);
  return is_integer ? CellKind::kInteger : CellKind::kBytes;
}

constexpr bool is_null_cell(const Cell& cell) { return cell.kind == CellKind::kNull || cell.kind == CellKind::kAbsent; }

// Owns the bytes of cells that have no other owner. They stay valid until clear(), which keeps the memory for reuse.
class CellArena {
 public:
  // Returns an empty string to append to.
  std::string& allocate_string() {
    if (used_count_ == strings_.size()) strings_.push_back(std::make_unique<std::string>());
    std::string& string = *strings_[used_count_++];
    string.clear();
    return string;
  }
  void clear() { used_count_ = 0; }

 private:
  std::vector<std::unique_ptr<std::string>> strings_;
  size_t used_count_ = 0;
};

// value has had type's modifier applied. The cell views value's string, or arena.
Cell convert_value_to_cell(SqlType type, const Value& value, CellArena& arena);
// An absent cell is NULL.
Value convert_cell_to_value(SqlType type, const Cell& cell);

// Equivalent to parse_text_value(), apply_modifier() as an assignment and convert_value_to_cell(), but without
// allocation for the usual forms. The cell views text or arena.
Result<Cell> parse_cell(SqlType type, std::string_view text, TimeZone time_zone, CellArena& arena);

}  // namespace sidedb
