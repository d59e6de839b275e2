#include "storage/column_encoder.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <set>

namespace sidedb {
namespace {

constexpr size_t kMaximumDictionaryBytes = 256 << 10;
constexpr size_t kShortValueHashBits = 9;

template <typename Word>
std::pair<uint64_t, uint64_t> load_end_words(std::string_view value) {
  return {load_fixed<Word>(value.data()), load_fixed<Word>(value.data() + value.size() - sizeof(Word))};
}

// Two overlapping words that, with its size, identify a value of 2 to 16 bytes.
std::pair<uint64_t, uint64_t> load_short_value(std::string_view value) {
  if (value.size() >= 8) return load_end_words<uint64_t>(value);
  return value.size() >= 4 ? load_end_words<uint32_t>(value) : load_end_words<uint16_t>(value);
}

void extend_bounds(ColumnStatistics& statistics, uint64_t sort_prefix) {
  statistics.minimum = std::min(statistics.minimum, sort_prefix);
  statistics.maximum = std::max(statistics.maximum, sort_prefix);
}

size_t find_first_cell(std::span<const Cell> cells, CellKind kind) {
  return std::ranges::find(cells, kind, &Cell::kind) - cells.begin();
}

// A cell of another kind repeats the previous integer, which widens neither the range nor the divisor.
void append_integers(std::span<const Cell> cells, std::span<int64_t> integers, std::string& output,
                     ColumnStatistics& statistics) {
  int64_t value = cells[find_first_cell(cells, CellKind::kInteger)].integer;
  int64_t minimum = value;
  int64_t maximum = value;
  for (size_t row = 0; row < cells.size(); ++row) {
    integers[row] = value = cells[row].kind == CellKind::kInteger ? cells[row].integer : value;
    minimum = std::min(minimum, value);
    maximum = std::max(maximum, value);
  }
  extend_bounds(statistics, get_sort_prefix(minimum));
  extend_bounds(statistics, get_sort_prefix(maximum));
  append_packed_integers(output, integers);
}

void extend_bounds(ColumnStatistics& statistics, const SymbolTable& symbols, CodedString value) {
  // Most values are inside the bounds whatever follows their first symbol.
  char bytes[(sizeof(uint64_t) + 1) * kMaximumSymbolBytes];
  CodedString prefix = value;
  prefix.end = std::min<size_t>(value.end, 1);
  const size_t first_size = symbols.decompress_codes(prefix, bytes) - bytes;
  if (first_size > 0) {
    const uint64_t minimum = __builtin_bswap64(load_fixed<uint64_t>(bytes));  // symbols are padded with zeros
    const uint64_t maximum = minimum | UINT64_MAX >> 1 >> (std::min<size_t>(first_size, 8) * 8 - 1);
    if (minimum >= statistics.minimum && maximum <= statistics.maximum) return;
  }
  prefix.end = std::min(value.end, sizeof(uint64_t));
  extend_bounds(statistics, get_sort_prefix(std::string_view(bytes, symbols.decompress_codes(prefix, bytes))));
}

}  // namespace

void ColumnEncoder::extend_sample(std::span<const Cell> cells) {
  if (has_chosen_encoding_) return;
  const size_t previous_count = sample_.size();
  for (const Cell& cell : cells) {
    if (cell.kind != CellKind::kBytes) continue;
    sample_.emplace_back(cell.bytes);
    sample_bytes_ += cell.bytes.size();
  }
  // A small sample is examined again only when it has about doubled.
  const bool can_train_symbols = sample_bytes_ >= SymbolEncoder::kMinimumSampleBytes;
  if (!can_train_symbols && std::bit_width(sample_.size()) == std::bit_width(previous_count)) return;

  const std::vector<std::string_view> values(sample_.begin(), sample_.end());
  const absl::flat_hash_set<std::string_view> distinct_values(values.begin(), values.end());
  size_t distinct_bytes = 0;
  for (const std::string_view value : distinct_values) distinct_bytes += value.size();
  uses_dictionary_ = distinct_values.size() * 3 <= values.size() && distinct_bytes <= kMaximumDictionaryBytes / 2 &&
                     distinct_values.size() <= Dictionary::kMaximumValueCount / 2;
  if (uses_dictionary_) {
    // In sorted order, segments with the same values get the same dictionary, which a scan then converts once.
    for (const std::string_view value : std::set(distinct_values.begin(), distinct_values.end())) find_code(value);
  } else {
    symbol_encoder_ = SymbolEncoder::train_symbols(values);
  }
  has_chosen_encoding_ = uses_dictionary_ || can_train_symbols;
  if (has_chosen_encoding_) sample_ = std::vector<std::string>();
}

// Adds value to the dictionary if it is new. Returns nullopt if it does not fit.
std::optional<uint32_t> ColumnEncoder::find_code(std::string_view value) {
  if (const auto found = codes_.find(value); found != codes_.end()) return found->second;
  if (values_.size() == Dictionary::kMaximumValueCount || dictionary_bytes_ + value.size() > kMaximumDictionaryBytes) {
    if (!std::exchange(is_dictionary_full_, true)) symbol_encoder_ = SymbolEncoder::train_symbols(values_);
    return std::nullopt;
  }
  dictionary_bytes_ += value.size();
  values_.push_back(value_storage_.emplace_back(value));
  return codes_[values_.back()] = values_.size() - 1;
}

// Returns false if a value does not fit into the dictionary.
bool ColumnEncoder::assign_codes(std::span<const Cell> cells, std::span<int64_t> codes) {
  short_values_.resize(size_t{1} << kShortValueHashBits);
  std::optional<uint32_t> code = 0;
  for (size_t row = 0; row < cells.size(); codes[row++] = *code) {
    if (cells[row].kind != CellKind::kBytes) continue;
    const std::string_view value = cells[row].bytes;
    if (value.size() < 2 || value.size() > 16) {
      if (code = find_code(value); !code) return false;
      continue;
    }
    const auto [head, tail] = load_short_value(value);
    ShortValue& entry =
        short_values_[(head * 0x9e3779b97f4a7c15 + tail * 0xc2b2ae3d27d4eb4f) >> (64 - kShortValueHashBits)];
    if (((entry.head ^ head) | (entry.tail ^ tail) | (entry.size ^ value.size())) != 0) {
      if (code = find_code(value); !code) return false;
      entry = {head, tail, static_cast<uint32_t>(value.size()), *code};
    }
    code = entry.code;
  }
  return true;
}

BytesEncoding ColumnEncoder::append_coded_strings(std::span<const Cell> cells, EncoderScratch& scratch,
                                                  std::string& output, ColumnStatistics& statistics) const {
  const SymbolTable& symbols = *shared_symbols_->get_symbol_table();
  size_t code_count = 0;
  for (size_t row = 0; row < cells.size(); ++row) {
    code_count += scratch.integers[row] = static_cast<int64_t>(CodedString(cells[row].bytes).get_code_count());
  }
  std::vector<uint16_t>& codes = scratch.unpacked_codes;
  codes.resize(code_count);
  char* position = reinterpret_cast<char*>(codes.data());
  for (size_t row = 0; row < cells.size(); ++row) {
    if (cells[row].kind != CellKind::kBytes) continue;
    extend_bounds(statistics, symbols, CodedString(cells[row].bytes));
    position += cells[row].bytes.copy(position, scratch.integers[row] * sizeof(uint16_t));
  }

  const CodedString all_codes({reinterpret_cast<const char*>(codes.data()), position});
  const size_t plain_bytes = symbols.get_decompressed_size(all_codes);
  if (code_count * kSymbolCodeBits / 8 < plain_bytes) {
    append_packed_integers(output, scratch.integers);
    pack_symbol_codes(codes, scratch.codes);
    output += scratch.codes;
    return BytesEncoding::kSymbols;
  }
  for (size_t row = 0; row < cells.size(); ++row) {
    scratch.integers[row] = static_cast<int64_t>(symbols.get_decompressed_size(CodedString(cells[row].bytes)));
  }
  append_packed_integers(output, scratch.integers);
  scratch.codes.resize(plain_bytes + kMaximumSymbolBytes);
  output.append(scratch.codes.data(), symbols.decompress_codes(all_codes, scratch.codes.data()));
  return BytesEncoding::kPlain;
}

BytesEncoding ColumnEncoder::append_byte_strings(std::span<const Cell> cells, EncoderScratch& scratch,
                                                 std::string& output, ColumnStatistics& statistics) {
  if (shared_symbols_ != nullptr) return append_coded_strings(cells, scratch, output, statistics);
  if (uses_dictionary_ && assign_codes(cells, scratch.integers)) {
    std::array<bool, Dictionary::kMaximumValueCount> is_used;
    std::fill_n(is_used.begin(), values_.size(), false);
    for (const int64_t code : scratch.integers) is_used[code] = true;
    for (size_t code = 0; code < values_.size(); ++code) {
      if (is_used[code]) extend_bounds(statistics, get_sort_prefix(values_[code]));
    }
    append_packed_integers(output, scratch.integers);
    return BytesEncoding::kDictionary;
  }

  size_t plain_bytes = 0;
  scratch.strings.assign(cells.size(), {});
  for (size_t row = 0; row < cells.size(); ++row) {
    if (cells[row].kind != CellKind::kBytes) continue;
    scratch.strings[row] = cells[row].bytes;
    plain_bytes += cells[row].bytes.size();
    extend_bounds(statistics, get_sort_prefix(cells[row].bytes));
  }
  if (symbol_encoder_ != nullptr) {
    symbol_encoder_->compress_values(scratch.strings, scratch.codes, scratch.integers);
    if (scratch.codes.size() < plain_bytes) {
      append_packed_integers(output, scratch.integers);
      output += scratch.codes;
      return BytesEncoding::kSymbols;
    }
  }
  std::ranges::transform(scratch.strings, scratch.integers.begin(), &std::string_view::size);
  append_packed_integers(output, scratch.integers);
  for (const std::string_view value : scratch.strings) output += value;
  return BytesEncoding::kPlain;
}

void ColumnEncoder::append_chunk(std::span<const Cell> cells, EncoderScratch& scratch, std::string& output,
                                 ColumnStatistics& statistics) {
  uint8_t kind_mask = 0;
  for (const Cell& cell : cells) kind_mask |= get_kind_bit(cell.kind);
  statistics.kind_mask |= kind_mask;
  if (kind_mask == get_kind_bit(CellKind::kAbsent)) return;

  const size_t header_offset = output.size();
  output.push_back(static_cast<char>(kind_mask));
  scratch.integers.resize(cells.size());
  if (!std::has_single_bit(kind_mask)) {
    for (size_t row = 0; row < cells.size(); ++row) scratch.integers[row] = static_cast<int64_t>(cells[row].kind);
    append_packed_integers(output, scratch.integers);
  }
  if ((kind_mask & get_kind_bit(CellKind::kInteger)) != 0) append_integers(cells, scratch.integers, output, statistics);
  if ((kind_mask & get_kind_bit(CellKind::kBytes)) != 0) {
    const BytesEncoding encoding = append_byte_strings(cells, scratch, output, statistics);
    output[header_offset] = static_cast<char>(kind_mask | static_cast<uint8_t>(encoding) << 4);
  }
}

std::string ColumnEncoder::serialize_dictionary() const {
  if (shared_symbols_ != nullptr) return std::string(shared_symbols_->get_bytes());
  if (values_.empty() && symbol_encoder_ == nullptr) return {};
  return Dictionary::serialize_entries(
      values_, symbol_encoder_ == nullptr ? std::vector<std::string_view>() : symbol_encoder_->get_symbols());
}

}  // namespace sidedb
