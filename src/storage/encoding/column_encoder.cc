#include "storage/encoding/column_encoder.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <set>

namespace sidedb {
namespace {

constexpr size_t kMaximumDictionaryBytes = 256 << 10;

void extend_bounds(ColumnStatistics& statistics, uint64_t sort_prefix) {
  statistics.minimum = std::min(statistics.minimum, sort_prefix);
  statistics.maximum = std::max(statistics.maximum, sort_prefix);
}

uint8_t compute_kind_mask(std::span<const CellKind> kinds) {
  uint8_t kind_mask = 0;
  // Unlike a shift by the kind, this form is vectorized.
  for (const CellKind kind : kinds) {
    const auto bits = static_cast<uint8_t>(kind);
    kind_mask |= static_cast<uint8_t>(bits + 1 + (bits == 2 ? 1 : 0) + (bits == 3 ? 4 : 0));
  }
  return kind_mask;
}

// A cell of another kind repeats the previous integer, which widens neither the range nor the divisor.
void append_integers(const CellRange& cells, bool has_other_kinds, std::span<int64_t> integers, std::string& output,
                     ColumnStatistics& statistics) {
  std::copy_n(cells.integers, integers.size(), integers.begin());
  if (has_other_kinds) {
    int64_t value = integers[std::ranges::find(cells.kinds, CellKind::kInteger) - cells.kinds.begin()];
    for (size_t row = 0; row < integers.size(); ++row) {
      integers[row] = value = cells.kinds[row] == CellKind::kInteger ? integers[row] : value;
    }
  }
  const IntegerRange range = append_packed_integers(output, integers);
  extend_bounds(statistics, get_sort_prefix(range.minimum));
  extend_bounds(statistics, get_sort_prefix(range.maximum));
}

inline void extend_bounds(ColumnStatistics& statistics, const SymbolTable& symbols, CodedString value) {
  // Most values are inside the bounds whatever follows their first symbols.
  uint64_t prefix = 0;
  for (size_t index = 0, known_bits = 0; index < value.end && known_bits < 64; ++index) {
    const auto [bytes, size] = symbols.get_symbol(value.load_code(index));
    prefix |= __builtin_bswap64(bytes[0]) >> known_bits;
    known_bits += size * 8;
    if (prefix >= statistics.minimum && (prefix | UINT64_MAX >> std::min<size_t>(known_bits, 63)) <= statistics.maximum)
      return;
  }
  extend_bounds(statistics, prefix);
}

// Whether the codes are smaller than their strings.
bool is_compressed(const SymbolTable& symbols, std::span<const uint16_t> codes, const CodedString& all_codes) {
  const size_t packed_bytes = codes.size() * kSymbolCodeBits / 8;
  uint32_t long_symbol_count = 0;
  for (const uint16_t code : codes) long_symbol_count += code >= kSingleByteCodeCount;
  return packed_bytes < codes.size() + long_symbol_count || packed_bytes < symbols.get_decompressed_size(all_codes);
}

}  // namespace

ColumnEncoder::ColumnEncoder(DictionaryPointer shared) : has_chosen_encoding_(true) {
  if (shared->get_symbol_table() != nullptr) {
    shared_symbols_ = std::move(shared);
    return;
  }
  uses_dictionary_ = true;
  assign_value_ids(*shared);
  for (const std::string_view value : shared->get_values()) find_code(value);
}

uint32_t ColumnEncoder::assign_value_ids(const Dictionary& dictionary) {
  const auto [entry, is_new] = first_value_ids_.try_emplace(dictionary.get_id(), codes_by_value_id_.size());
  if (is_new) codes_by_value_id_.resize(entry->second + dictionary.get_values().size(), kUnknownCode);
  return entry->second;
}

void ColumnEncoder::extend_sample(const CellRange& cells) {
  if (has_chosen_encoding_ || cells.strings == nullptr) return;
  const size_t previous_count = sample_.size();
  for (size_t row = 0; row < cells.get_row_count(); ++row) {
    if (cells.has_string(row)) sample_bytes_ += sample_.emplace_back(cells.strings[row]).size();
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
    if (suggested_symbols_) symbol_encoder_ = SymbolEncoder::adopt_symbols(suggested_symbols_->list_symbols(), values);
    if (!symbol_encoder_) symbol_encoder_ = SymbolEncoder::train_symbols(values);
  }
  has_chosen_encoding_ = uses_dictionary_ || can_train_symbols;
  if (has_chosen_encoding_) sample_ = std::vector<std::string>();
}

// Adds value to the dictionary if it is new. Returns nullopt if it does not fit.
std::optional<uint32_t> ColumnEncoder::find_code(std::string_view value) {
  if (const std::optional<uint32_t> code = value_index_.find_code(value)) return code;
  if (values_.size() == Dictionary::kMaximumValueCount || dictionary_bytes_ + value.size() > kMaximumDictionaryBytes) {
    if (!std::exchange(is_dictionary_full_, true)) symbol_encoder_ = SymbolEncoder::train_symbols(values_);
    return std::nullopt;
  }
  dictionary_bytes_ += value.size();
  values_.push_back(value_storage_.emplace_back(value));
  sort_prefixes_.push_back(get_sort_prefix(value));
  value_index_.add_value(values_.back(), values_.size() - 1);
  return values_.size() - 1;
}

// Returns false if a value does not fit into the dictionary.
bool ColumnEncoder::assign_codes(const CellRange& cells, std::span<int64_t> codes) {
  uint32_t* const known_codes = codes_by_value_id_.data();
  uint32_t code = 0;
  for (size_t row = 0; row < codes.size(); codes[row++] = code) {
    const uint32_t value_id = cells.value_ids[row];
    code = cells.has_string(row) ? known_codes[value_id] : code;
    if (code != kUnknownCode) continue;
    const std::optional<uint32_t> found_code = find_code(cells.strings[row]);
    if (!found_code) return false;
    code = *found_code;
    if (value_id != 0) known_codes[value_id] = code;
  }
  return true;
}

BytesEncoding ColumnEncoder::append_coded_strings(const CellRange& cells, EncoderScratch& scratch, std::string& output,
                                                  ColumnStatistics& statistics) const {
  const SymbolTable& symbols = *shared_symbols_->get_symbol_table();
  const size_t row_count = cells.get_row_count();
  int64_t* const code_counts = scratch.integers.data();
  size_t code_count = 0;
  for (size_t row = 0; row < row_count; ++row) {
    code_count += code_counts[row] = cells.has_string(row) ? std::ssize(cells.strings[row]) / 2 : 0;
  }
  std::vector<uint16_t>& codes = scratch.unpacked_codes;
  codes.resize(code_count + kCodedStringPadding);
  char* position = reinterpret_cast<char*>(codes.data());
  ColumnStatistics bounds = statistics;  // a local copy cannot alias the codes
  for (size_t row = 0; row < row_count; ++row) {
    if (!cells.has_string(row)) continue;
    const std::string_view coded = cells.strings[row];
    extend_bounds(bounds, symbols, CodedString(coded));
    // Copies of a fixed size need no call, and usually no loop.
    for (size_t offset = 0; offset < coded.size(); offset += kCodedStringPadding) {
      std::memcpy(position + offset, coded.data() + offset, kCodedStringPadding);
    }
    position += code_counts[row] * sizeof(uint16_t);
  }
  statistics = bounds;
  codes.resize(code_count);

  const CodedString all_codes({reinterpret_cast<const char*>(codes.data()), position});
  if (is_compressed(symbols, codes, all_codes)) {
    append_packed_integers(output, scratch.integers);
    pack_symbol_codes(codes, scratch.codes);
    output += scratch.codes;
    return BytesEncoding::kSymbols;
  }
  size_t plain_bytes = 0;
  for (size_t row = 0; row < row_count; ++row) {
    const CodedString coded(cells.has_string(row) ? cells.strings[row] : std::string_view());
    plain_bytes += scratch.integers[row] = static_cast<int64_t>(symbols.get_decompressed_size(coded));
  }
  append_packed_integers(output, scratch.integers);
  scratch.codes.resize(plain_bytes + kMaximumSymbolBytes);
  output.append(scratch.codes.data(), symbols.decompress_codes(all_codes, scratch.codes.data()));
  return BytesEncoding::kPlain;
}

BytesEncoding ColumnEncoder::append_byte_strings(const CellRange& cells, EncoderScratch& scratch, std::string& output,
                                                 ColumnStatistics& statistics) {
  if (shared_symbols_ != nullptr) return append_coded_strings(cells, scratch, output, statistics);
  if (uses_dictionary_ && assign_codes(cells, scratch.integers)) {
    uint64_t minimum = UINT64_MAX;
    uint64_t maximum = 0;
    for (const int64_t code : scratch.integers) {
      minimum = std::min(minimum, sort_prefixes_[code]);
      maximum = std::max(maximum, sort_prefixes_[code]);
    }
    extend_bounds(statistics, minimum);
    extend_bounds(statistics, maximum);
    append_packed_integers(output, scratch.integers);
    return BytesEncoding::kDictionary;
  }

  size_t plain_bytes = 0;
  scratch.strings.assign(cells.get_row_count(), {});
  for (size_t row = 0; row < cells.get_row_count(); ++row) {
    if (!cells.has_string(row)) continue;
    scratch.strings[row] = cells.strings[row];
    plain_bytes += cells.strings[row].size();
    extend_bounds(statistics, get_sort_prefix(cells.strings[row]));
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

void ColumnEncoder::append_chunk(const CellRange& cells, EncoderScratch& scratch, std::string& output,
                                 ColumnStatistics& statistics) {
  const uint8_t kind_mask = compute_kind_mask(cells.kinds);
  statistics.kind_mask |= kind_mask;
  if (kind_mask == get_kind_bit(CellKind::kAbsent)) return;

  const size_t header_offset = output.size();
  output.push_back(static_cast<char>(kind_mask));
  scratch.integers.resize(cells.get_row_count());
  const bool has_several_kinds = !std::has_single_bit(kind_mask);
  if (has_several_kinds) {
    std::ranges::transform(cells.kinds, scratch.integers.begin(), [](CellKind kind) { return static_cast<int>(kind); });
    append_packed_integers(output, scratch.integers);
  }
  if ((kind_mask & get_kind_bit(CellKind::kInteger)) != 0) {
    append_integers(cells, has_several_kinds, scratch.integers, output, statistics);
  }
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
