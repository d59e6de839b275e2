#include "storage/encoding/key_chunk.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <ranges>

#include "storage/encoding/chunk_checksum.h"
#include "storage/segment/segment_metadata.h"

namespace sidedb {
namespace {

// Packs get_value(i) for i in [0, count).
void append_generated_integers(std::string& output, size_t count, auto get_value) {
  int64_t values[kMaximumPageRows];
  for (size_t i = 0; i < count; ++i) values[i] = static_cast<int64_t>(get_value(i));
  append_packed_integers(output, {values, count});
}

// Each distinct header is stored once: after a compaction most rows of a page have the stamp of one of a few loads.
void append_headers(std::span<const VersionHeader> headers, std::string& output) {
  absl::InlinedVector<VersionHeader, 16> distinct;
  absl::flat_hash_map<std::tuple<VersionKind, Lsn, Lsn>, int64_t> codes_by_header;
  int64_t codes[kMaximumPageRows];
  // Those stamps alternate unpredictably, so each has a slot for its code. The map has only what collides.
  constexpr int kSlotBits = 8;
  std::array<uint16_t, 1 << kSlotBits> slots{};  // a code plus 1
  for (size_t row = 0; row < headers.size(); ++row) {
    const VersionHeader& header = headers[row];
    const uint64_t hash = (header.stamp.visibility.value * 2 + static_cast<uint64_t>(header.kind)) * 0x9e3779b97f4a7c15;
    uint16_t& slot = slots[hash >> (64 - kSlotBits)];
    if (slot == 0) {
      distinct.push_back(header);
      slot = distinct.size();
    }
    codes[row] = slot - 1;
    if (distinct[slot - 1] == header) continue;
    const auto [entry, is_new] = codes_by_header.try_emplace(
        std::tuple(header.kind, header.stamp.precedence, header.stamp.visibility), distinct.size());
    if (is_new) distinct.push_back(header);
    codes[row] = entry->second;
  }
  append_varint(output, distinct.size());
  append_generated_integers(output, distinct.size(), [&](size_t i) { return distinct[i].kind; });
  append_generated_integers(output, distinct.size(), [&](size_t i) { return distinct[i].stamp.precedence.value; });
  append_generated_integers(output, distinct.size(), [&](size_t i) {
    return distinct[i].stamp.visibility.value - distinct[i].stamp.precedence.value;
  });
  append_packed_integers(output, {codes, headers.size()});
}

void append_fixed_keys(std::span<const std::string_view> keys, std::string& output) {
  for (size_t offset = 0; offset < keys[0].size(); offset += sizeof(int64_t)) {
    if (offset + sizeof(int64_t) <= keys[0].size()) {
      append_generated_integers(output, keys.size(),
                                [&](size_t row) { return load_key_word(keys[row].data() + offset); });
      continue;
    }
    append_generated_integers(output, keys.size(), [&](size_t row) {
      return get_sort_prefix(keys[row].substr(offset)) ^ uint64_t { 1 } << 63;
    });
  }
}

void append_prefix_compressed_keys(std::span<const std::string_view> keys, std::string& output) {
  std::vector<size_t> prefix_sizes(keys.size());
  for (size_t row = 1; row < keys.size(); ++row) {
    prefix_sizes[row] = std::ranges::mismatch(keys[row], keys[row - 1]).in1 - keys[row].begin();
  }
  append_generated_integers(output, keys.size(), [&](size_t row) { return prefix_sizes[row]; });
  append_generated_integers(output, keys.size(), [&](size_t row) { return keys[row].size() - prefix_sizes[row]; });
  for (size_t row = 0; row < keys.size(); ++row) output += keys[row].substr(prefix_sizes[row]);
}

}  // namespace

void append_key_chunk(std::span<const std::string_view> keys, std::span<const VersionHeader> headers,
                      std::string& output) {
  append_headers(headers, output);
  const size_t key_bytes = keys[0].size();
  if (key_bytes <= kMaximumFixedKeyBytes &&
      std::ranges::all_of(keys, [&](std::string_view key) { return key.size() == key_bytes; })) {
    append_varint(output, key_bytes);
    append_fixed_keys(keys, output);
  } else {
    append_varint(output, 0);
    append_prefix_compressed_keys(keys, output);
  }
}

std::optional<KeyChunk> KeyChunk::parse_bytes(std::string_view chunk, size_t row_count) {
  ByteReader reader(get_chunk_payload(chunk));
  KeyChunk result;
  result.row_count_ = row_count;
  result.header_count_ = reader.read_varint();
  if (result.header_count_ == 0 || result.header_count_ > row_count) return std::nullopt;
  result.kinds_ = PackedIntegers(reader, result.header_count_);
  result.precedences_ = PackedIntegers(reader, result.header_count_);
  result.visibility_deltas_ = PackedIntegers(reader, result.header_count_);
  result.header_codes_ = PackedIntegers(reader, row_count);
  result.key_bytes_ = reader.read_varint();
  if (result.key_bytes_ > kMaximumFixedKeyBytes) return std::nullopt;
  for (size_t offset = 0; offset < result.key_bytes_; offset += sizeof(int64_t)) {
    result.words_.emplace_back(reader, row_count);
  }
  if (result.key_bytes_ == 0) result.expand_keys(reader);
  if (reader.has_failed() || !reader.is_at_end()) return std::nullopt;
  return result;
}

void KeyChunk::expand_keys(ByteReader& reader) {
  const PackedIntegers prefix_sizes(reader, row_count_);
  const PackedIntegers suffix_sizes(reader, row_count_);
  if (reader.has_failed()) return;
  uint32_t prefixes[kMaximumPageRows];
  uint32_t suffixes[kMaximumPageRows];
  prefix_sizes.decode_values({nullptr, row_count_}, prefixes);
  suffix_sizes.decode_values({nullptr, row_count_}, suffixes);
  key_offsets_.resize(row_count_ + 1);
  size_t suffix_bytes = 0;
  for (size_t row = 0, key_size = 0; row < row_count_; ++row) {
    if (prefixes[row] > key_size) return reader.set_failed();
    key_size = size_t{prefixes[row]} + suffixes[row];
    key_offsets_[row + 1] = key_offsets_[row] + key_size;
    suffix_bytes += suffixes[row];
  }
  const char* suffix = reader.read_bytes(suffix_bytes).data();
  if (reader.has_failed()) return;
  expanded_keys_.resize(key_offsets_.back());
  const char* previous_key = expanded_keys_.data();
  for (size_t row = 0; row < row_count_; suffix += suffixes[row++]) {
    char* const key = expanded_keys_.data() + key_offsets_[row];
    std::copy_n(suffix, suffixes[row], std::copy_n(std::exchange(previous_key, key), prefixes[row], key));
  }
}

VersionHeader KeyChunk::get_header(size_t row, const std::optional<VersionStamp>& load_stamp) const {
  return get_distinct_header(std::min<size_t>(header_codes_.get_value(row), header_count_ - 1), load_stamp);
}

void KeyChunk::decode_states(size_t row_count, const std::optional<VersionStamp>& load_stamp, Lsn lsn,
                             VersionState* output) const {
  VersionState states[kMaximumPageRows];
  for (size_t code = 0; code < header_count_; ++code) {
    const auto [kind, stamp] = get_distinct_header(code, load_stamp);
    states[code] = kind == VersionKind::kRow ? VersionState::kRow : VersionState::kTombstone;
    if (!stamp.is_visible_at(lsn)) states[code] = VersionState::kInvisible;
  }
  uint32_t codes[kMaximumPageRows];
  header_codes_.decode_values({nullptr, row_count}, codes);
  const size_t last_code = header_count_ - 1;
  for (size_t row = 0; row < row_count; ++row) output[row] = states[std::min<size_t>(codes[row], last_code)];
}

[[gnu::always_inline]] inline VersionHeader KeyChunk::get_distinct_header(
    size_t code, const std::optional<VersionStamp>& load_stamp) const {
  const VersionKind kind = kinds_.get_value(code) == 0 ? VersionKind::kRow : VersionKind::kTombstone;
  if (load_stamp) return {kind, *load_stamp};
  const uint64_t precedence = precedences_.get_value(code);
  return {kind, {Lsn(precedence), Lsn(precedence + visibility_deltas_.get_value(code))}};
}

std::string_view KeyChunk::get_key(size_t row, KeyBuffer& buffer) const {
  if (key_bytes_ == 0) return {expanded_keys_.data() + key_offsets_[row], key_offsets_[row + 1] - key_offsets_[row]};
  for (size_t i = 0; i < words_.size(); ++i) {
    store_fixed(&buffer[i * sizeof(int64_t)], __builtin_bswap64(get_sort_prefix(words_[i].get_value(row))));
  }
  return {buffer.data(), key_bytes_};
}

void KeyChunk::decode_rows(const std::optional<VersionStamp>& load_stamp, DecodedKeys& output) const {
  output.distinct_headers.resize(header_count_);
  for (size_t code = 0; code < header_count_; ++code) {
    output.distinct_headers[code] = get_distinct_header(code, load_stamp);
  }
  output.header_codes.resize(row_count_);
  header_codes_.decode_values({nullptr, row_count_}, output.header_codes.data());
  const uint32_t last_code = header_count_ - 1;
  for (uint32_t& code : output.header_codes) code = std::min(code, last_code);

  output.keys.resize(row_count_);
  if (key_bytes_ == 0) {
    KeyBuffer unused_buffer;
    for (size_t row = 0; row < row_count_; ++row) output.keys[row] = get_key(row, unused_buffer);
    return;
  }
  const size_t row_count = row_count_;
  const size_t stride = words_.size() * sizeof(int64_t);
  output.bytes.resize(row_count * stride);
  char* const bytes = output.bytes.data();
  int64_t values[kMaximumPageRows];
  for (size_t i = 0; i < words_.size(); ++i) {
    words_[i].decode_values({nullptr, row_count}, values);
    for (size_t row = 0; row < row_count; ++row) {
      store_fixed(bytes + row * stride + i * sizeof(int64_t), __builtin_bswap64(get_sort_prefix(values[row])));
    }
  }
  for (size_t row = 0; row < row_count; ++row) output.keys[row] = {bytes + row * stride, key_bytes_};
}

size_t KeyChunk::find_row(std::string_view key) const {
  if (key_bytes_ == sizeof(int64_t) && key.size() == sizeof(int64_t) && row_count_ > 0) {
    const PackedIntegers& words = words_[0];
    const int64_t word = load_key_word(key.data());
    if (word <= words.get_value(0)) return 0;
    if (words.is_consecutive())
      return std::min<uint64_t>(static_cast<uint64_t>(word) - static_cast<uint64_t>(words.get_value(0)), row_count_);
    size_t row = 0;  // its key is less; the search has no branch to mispredict
    for (size_t count = row_count_; count > 1; count -= count / 2)
      row += words.get_value(row + count / 2) < word ? count / 2 : 0;
    return row + 1;
  }
  KeyBuffer buffer;
  const auto rows = std::views::iota(uint32_t{0}, static_cast<uint32_t>(row_count_));
  return std::ranges::partition_point(rows, [&](size_t row) { return get_key(row, buffer) < key; }) - rows.begin();
}

}  // namespace sidedb
