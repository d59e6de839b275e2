// The keys, version kinds and stamps of one page. Format: docs/storage-format.md.
#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <optional>
#include <vector>

#include "common/version.h"
#include "storage/encoding/packed_integers.h"

namespace sidedb {

// Keys of equal length up to this are stored as columns of 8-byte words.
constexpr size_t kMaximumFixedKeyBytes = 64;
using KeyBuffer = std::array<char, kMaximumFixedKeyBytes>;

// Maps 8 key bytes to a signed integer of the same order.
inline int64_t load_key_word(const char* bytes) {
  return static_cast<int64_t>(__builtin_bswap64(load_fixed<uint64_t>(bytes)) ^ uint64_t{1} << 63);
}

struct VersionHeader {
  VersionKind kind = VersionKind::kRow;
  VersionStamp stamp;

  bool operator==(const VersionHeader&) const = default;
};

enum class VersionState : uint8_t { kInvisible, kTombstone, kRow };

// Appends a chunk without its checksum. keys is sorted, not empty and parallel to headers.
void append_key_chunk(std::span<const std::string_view> keys, std::span<const VersionHeader> headers,
                      std::string& output);

// All keys and headers of a chunk, by row. Reuse one object, so that decoding does not allocate.
struct DecodedKeys {
  std::vector<std::string_view> keys;  // they point into bytes or into the KeyChunk
  std::vector<VersionHeader> distinct_headers;
  std::vector<uint32_t> header_codes;
  std::string bytes;

  const VersionHeader& get_header(size_t row) const { return distinct_headers[header_codes[row]]; }
};

// A view of a chunk, which must outlive it. It does not verify the checksum, but no input makes it read out of bounds.
class KeyChunk {
 public:
  // chunk includes its checksum. Returns nullopt if it is malformed.
  static std::optional<KeyChunk> parse_bytes(std::string_view chunk, size_t row_count);

  size_t get_row_count() const { return row_count_; }
  size_t get_memory_bytes() const { return expanded_keys_.capacity() + key_offsets_.capacity() * sizeof(size_t); }
  // load_stamp, if set, replaces the stored stamp.
  VersionHeader get_header(size_t row, const std::optional<VersionStamp>& load_stamp) const;
  // Writes the state at lsn of each of the first row_count rows.
  void decode_states(size_t row_count, const std::optional<VersionStamp>& load_stamp, Lsn lsn,
                     VersionState* output) const;
  // The result may point into buffer.
  std::string_view get_key(size_t row, KeyBuffer& buffer) const;
  // Much faster than get_key() and get_header() for each row.
  void decode_rows(const std::optional<VersionStamp>& load_stamp, DecodedKeys& output) const;
  // The first row whose key is at least key, or the row count.
  size_t find_row(std::string_view key) const;

  // Zero unless all keys have one size.
  size_t get_key_bytes() const { return key_bytes_; }
  // For keys of one size: the load_key_word() values of their 8-byte words, the last of which is padded with zeros.
  std::span<const PackedIntegers> get_words() const { return words_; }

 private:
  VersionHeader get_distinct_header(size_t code, const std::optional<VersionStamp>& load_stamp) const;
  void expand_keys(ByteReader& reader);

  size_t row_count_ = 0;
  size_t header_count_ = 0;
  PackedIntegers kinds_;
  PackedIntegers precedences_;
  PackedIntegers visibility_deltas_;
  PackedIntegers header_codes_;
  size_t key_bytes_ = 0;  // zero if the keys are prefix-compressed
  absl::InlinedVector<PackedIntegers, 1> words_;
  std::string expanded_keys_;
  std::vector<size_t> key_offsets_;
};

}  // namespace sidedb
