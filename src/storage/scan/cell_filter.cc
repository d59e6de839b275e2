#include "storage/scan/cell_filter.h"

#include "storage/encoding/key_order.h"
#include "storage/encoding/vectorization.h"
#include "storage/scan/substring_search.h"

namespace sidedb {
namespace {

// The cost of decompressing and testing a string, relative to that of an integer or a dictionary code.
constexpr double kStringCost = 10;
constexpr double kScreenedStringCost = 3;
constexpr size_t kMaximumCachedDictionaries = 128;
constexpr size_t kMaximumCachedScreens = 32;

// Building a screen takes about as long as searching 20,000 rows, so a thread keeps them for a scan's next batches.
std::shared_ptr<const SubstringScreen> get_screen(const Dictionary& dictionary, std::string_view pattern) {
  thread_local absl::flat_hash_map<std::pair<uint64_t, std::string>, std::shared_ptr<const SubstringScreen>> screens;
  if (screens.size() > kMaximumCachedScreens) screens.clear();
  auto& screen = screens[{dictionary.get_id(), std::string(pattern.substr(0, SubstringScreen::kMaximumPatternBytes))}];
  if (!screen) screen = std::make_shared<SubstringScreen>(*dictionary.get_symbol_table(), pattern);
  return screen;
}

// Null if there is no bound of type Value.
template <typename Value>
const Value* find_bound(const std::optional<ColumnBounds::Bound>& bound) {
  return bound ? std::get_if<Value>(&*bound) : nullptr;
}

int64_t get_integer_bound(const std::optional<ColumnBounds::Bound>& bound, int64_t default_value) {
  const auto* integer = find_bound<int64_t>(bound);
  return integer == nullptr ? default_value : *integer;
}

}  // namespace

void FilterStatistics::record_rows(const DecodedColumn& cells, size_t row_count, size_t retained_count) {
  const bool has_strings = cells.has_kind(CellKind::kBytes) && cells.dictionary == nullptr;
  cost_ += static_cast<double>(row_count) * (has_strings ? kStringCost : 1);
  removed_row_count_ += static_cast<double>(row_count - retained_count);
}

void FilterStatistics::record_screened_rows(size_t row_count, size_t retained_count) {
  cost_ += static_cast<double>(row_count) * kScreenedStringCost;
  removed_row_count_ += static_cast<double>(row_count - retained_count);
}

bool CellFilter::matches_string(std::string_view value) const {
  const auto* minimum = find_bound<std::string>(bounds_.minimum);
  const auto* maximum = find_bound<std::string>(bounds_.maximum);
  return (minimum == nullptr || compare_keys(value, *minimum) >= 0) &&
         (maximum == nullptr || compare_keys(value, *maximum) <= 0) &&
         (bounds_.substring.empty() || find_substring(value, bounds_.substring) != std::string_view::npos);
}

bool CellFilter::matches_cell(const Cell& cell) const {
  if (cell.kind == CellKind::kBytes) return matches_string(cell.bytes);
  if (cell.kind != CellKind::kInteger) return cell.kind == CellKind::kAbsent;
  return cell.integer >= get_integer_bound(bounds_.minimum, INT64_MIN) &&
         cell.integer <= get_integer_bound(bounds_.maximum, INT64_MAX);
}

// The strings are searched as one text, and only one in which a match begins is tested.
void CellFilter::visit_matches(std::span<const std::string_view> strings, absl::FunctionRef<void(size_t)> visit) const {
  for (size_t index = 0; index < strings.size(); ++index) {
    if (has_substring()) {
      const std::string_view text(strings[index].data(), strings.back().end());
      const size_t offset = find_substring(text, bounds_.substring);
      if (offset == std::string_view::npos) return;
      while (strings[index].end() <= text.data() + offset) ++index;
      const bool is_inside = text.data() + offset >= strings[index].data() &&
                             text.data() + offset + bounds_.substring.size() <= strings[index].end();
      if (is_inside && !bounds_.minimum && !bounds_.maximum) {
        visit(index);
        continue;
      }
    }
    if (matches_string(strings[index])) visit(index);
  }
}

const CodeSet& CellFilter::match_dictionary(const Dictionary& dictionary) {
  if (dictionary_matches_.size() > kMaximumCachedDictionaries) dictionary_matches_.clear();
  const auto [entry, is_new] = dictionary_matches_.try_emplace(dictionary.get_id());
  if (is_new) visit_matches(dictionary.get_values(), [&codes = entry->second](size_t code) { codes.add_code(code); });
  return entry->second;
}

bool CellFilter::try_screen_rows(const ColumnChunk& chunk, RowSelection rows, uint8_t* flags) {
  const Dictionary* const dictionary = chunk.find_symbol_dictionary();
  if (dictionary == nullptr || !has_substring() || rows.count == 0) return false;
  if (std::exchange(screen_dictionary_id_, dictionary->get_id()) != dictionary->get_id())
    screen_ = get_screen(*dictionary, bounds_.substring);
  return chunk.screen_strings(*screen_, rows, flags);
}

void CellFilter::match_strings(const DecodedColumn& cells, size_t row_count) {
  string_matches_.assign(row_count, 0);
  const auto is_string = [&](size_t row) { return cells.kinds[row] == CellKind::kBytes; };
  const std::string_view* const strings = cells.strings.data();
  for (size_t row = 0; row < row_count;) {
    if (!is_string(row) || bounds_.substring.empty()) {
      string_matches_[row] = is_string(row) && matches_string(strings[row]);
      ++row;
      continue;
    }
    size_t end_row = row + 1;
    while (end_row < row_count && is_string(end_row) && strings[end_row].data() == strings[end_row - 1].end())
      ++end_row;
    visit_matches({strings + row, strings + end_row}, [&](size_t index) { string_matches_[row + index] = 1; });
    row = end_row;
  }
}

template <typename Row>
size_t CellFilter::filter_rows(const DecodedColumn& cells, std::span<Row> rows) {
  const int64_t minimum = get_integer_bound(bounds_.minimum, INT64_MIN);
  const int64_t maximum = get_integer_bound(bounds_.maximum, INT64_MAX);
  const auto matches_integer = [=, integers = cells.integers.data()](size_t i) {
    return (integers[i] >= minimum) & (integers[i] <= maximum);
  };
  if (cells.has_only_kind(CellKind::kInteger)) {
    // A selective filter mostly has no match, and counting is several times as fast as retaining.
    const size_t match_count = run_vectorized([=] {
      size_t count = 0;
      for (size_t i = 0; i < rows.size(); ++i) count += matches_integer(i);
      return count;
    });
    return match_count == 0 || match_count == rows.size() ? match_count : retain_rows(rows, matches_integer);
  }

  const bool has_bytes = cells.has_kind(CellKind::kBytes);
  uint8_t code_flags[kMaximumFilteredRows];
  if (has_bytes && cells.dictionary != nullptr) {
    match_dictionary(*cells.dictionary).test_codes({cells.codes.data(), rows.size()}, code_flags);
  } else if (has_bytes) {
    match_strings(cells, rows.size());
  } else {
    std::fill_n(code_flags, rows.size(), 0);
  }
  const uint8_t* const byte_flags = has_bytes && cells.dictionary == nullptr ? string_matches_.data() : code_flags;
  if (cells.has_only_kind(CellKind::kBytes)) return compact_rows(rows.data(), byte_flags, rows.size());
  const auto passes_without_integer = [=, kinds = cells.kinds.data()](size_t i) {
    return (kinds[i] == CellKind::kAbsent) | ((kinds[i] == CellKind::kBytes) & byte_flags[i]);
  };
  if (!cells.has_kind(CellKind::kInteger)) return retain_rows(rows, passes_without_integer);
  return retain_rows(rows, [=, kinds = cells.kinds.data()](size_t i) {
    return passes_without_integer(i) | ((kinds[i] == CellKind::kInteger) & matches_integer(i));
  });
}

template size_t CellFilter::filter_rows(const DecodedColumn&, std::span<uint16_t>);
template size_t CellFilter::filter_rows(const DecodedColumn&, std::span<uint32_t>);

}  // namespace sidedb
