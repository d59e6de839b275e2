#include "storage/encoding/symbol_encoder.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <numeric>
#include <utility>

namespace sidedb {
namespace {

constexpr size_t kMaximumSampleBytes = 512 << 10;
constexpr size_t kSamplePieceBytes = 512;
constexpr size_t kMinimumPrefetchInputBytes = 2 << 10;
// Each round can double the size of symbols. It reads one in this many pieces of the sample, since short symbols are
// frequent.
constexpr size_t kRoundStrides[] = {16, 16, 8, 4, 2, 1};
constexpr size_t kFirstRejectingRound = 2;
// A smaller sample is probably all the data, so a rare symbol would cost more to store than it saves.
constexpr size_t kLargeSampleBytes = 48 << 10;

// Symbols of minimum_size to maximum_size bytes are announced in size_masks_ under their first minimum_size bytes.
struct SizeClass {
  size_t minimum_size;
  size_t maximum_size;

  constexpr uint32_t get_mask() const { return (1u << maximum_size) - (1u << (minimum_size - 1)); }
};
constexpr SizeClass kSizeClasses[] = {{2, 2}, {3, 3}, {4, 7}, {8, 16}};

constexpr auto kPrefixMasks = [] {
  std::array<SymbolBytes, kMaximumSymbolBytes + 1> masks{};
  for (size_t size = 1; size <= kMaximumSymbolBytes; ++size) {
    masks[size] = masks[size - 1];
    masks[size][(size - 1) / 8] |= uint64_t{0xff} << (size - 1) % 8 * 8;
  }
  return masks;
}();

inline SymbolBytes get_prefix(const SymbolBytes& bytes, size_t size) {
  return {bytes[0] & kPrefixMasks[size][0], bytes[1] & kPrefixMasks[size][1]};
}

inline size_t hash_symbol(const SymbolBytes& bytes, size_t hash_bits) {
  return (bytes[0] * 0x9e3779b97f4a7c15 + bytes[1] * 0xc2b2ae3d27d4eb4f) >> (64 - hash_bits);
}

void prefetch_bytes(std::span<const std::byte> bytes) {
  for (size_t offset = 0; offset < bytes.size(); offset += 64) __builtin_prefetch(&bytes[offset]);
}

size_t sum_sizes(std::span<const std::string_view> values) {
  return std::transform_reduce(values.begin(), values.end(), size_t{0}, std::plus(),
                               std::mem_fn(&std::string_view::size));
}

std::vector<std::string_view> take_evenly_spaced(std::span<const std::string_view> values, size_t stride) {
  std::vector<std::string_view> result;
  for (size_t i = 0; i < values.size(); i += stride) result.push_back(values[i]);
  return result;
}

}  // namespace

struct SymbolEncoder::Candidate {
  uint64_t gain;
  SymbolBytes bytes;
  size_t size;

  auto operator<=>(const Candidate&) const = default;
};

// Takes the longest symbol at each position. kMaximumSymbolBytes after the input must be readable.
uint16_t* SymbolEncoder::encode_value(const char* input, size_t size, uint16_t* output) const {
  for (const char* const end = input + size; input < end;) {
    const auto window = load_fixed<SymbolBytes>(input);
    uint32_t size_mask = 0;
#pragma GCC unroll 8
    for (const SizeClass& size_class : kSizeClasses) {
      size_mask |=
          size_masks_[hash_symbol(get_prefix(window, size_class.minimum_size), kSizeMaskBits)] & size_class.get_mask();
    }
    size_mask &= (1u << std::min<size_t>(end - input, kMaximumSymbolBytes)) - 1;
    uint16_t code = window[0] & 0xff;
    size_t symbol_size = 1;
    while (size_mask != 0) {
      const size_t probed_size = std::bit_width(size_mask);
      const SymbolBytes prefix = get_prefix(window, probed_size);
      const uint16_t slot = slots_[hash_symbol(prefix, kSlotBits)];
      if (((symbols_[slot][0] ^ prefix[0]) | (symbols_[slot][1] ^ prefix[1]) | (sizes_[slot] ^ probed_size)) == 0) {
        code = slot;
        symbol_size = probed_size;
        break;
      }
      size_mask ^= 1u << (probed_size - 1);
    }
    *output++ = code;
    input += symbol_size;
  }
  return output;
}

void SymbolEncoder::encode_values(std::span<const std::string_view> values, std::span<int64_t> code_counts) {
  padded_input_.clear();
  for (const std::string_view value : values) padded_input_ += value;
  codes_.resize(padded_input_.size());
  if (padded_input_.size() >= kMinimumPrefetchInputBytes) {
    // The other columns of a page have evicted the tables from the CPU cache, and random probes would load them slowly.
    prefetch_bytes(std::as_bytes(std::span(size_masks_)));
    prefetch_bytes(std::as_bytes(std::span(slots_)));
    prefetch_bytes(std::as_bytes(std::span(symbols_).first(code_count_)));
  }
  padded_input_.append(kMaximumSymbolBytes, '\0');
  const char* input = padded_input_.data();
  uint16_t* output = codes_.data();
  for (size_t i = 0; i < values.size(); input += values[i++].size()) {
    uint16_t* const end = encode_value(input, values[i].size(), output);
    code_counts[i] = end - std::exchange(output, end);
  }
  codes_.resize(output - codes_.data());
}

void SymbolEncoder::compress_values(std::span<const std::string_view> values, std::string& packed_codes,
                                    std::span<int64_t> code_counts) {
  encode_values(values, code_counts);
  pack_symbol_codes(codes_, packed_codes);
  // Each column has its own encoder, so together they would keep three times the size of the largest row.
  constexpr size_t kMaximumRetainedInputBytes = 4 << 20;
  if (padded_input_.size() <= kMaximumRetainedInputBytes) return;
  std::string().swap(padded_input_);
  codes_ = std::vector<uint16_t>();
}

std::string_view SymbolEncoder::encode_string(std::string_view value) {
  if (padded_input_.size() < value.size() + kMaximumSymbolBytes)
    padded_input_.resize(value.size() + kMaximumSymbolBytes);
  if (codes_.size() < value.size()) codes_.resize(value.size());
  const uint16_t* const end =
      encode_value(padded_input_.data(), value.copy(padded_input_.data(), value.size()), codes_.data());
  return {reinterpret_cast<const char*>(codes_.data()), reinterpret_cast<const char*>(end)};
}

void SymbolEncoder::encode_strings(std::span<std::string_view> values) {
  code_counts_.resize(values.size());
  encode_values(values, code_counts_);
  const char* position = reinterpret_cast<const char*>(codes_.data());
  for (size_t i = 0; i < values.size(); position += values[i++].size()) {
    values[i] = {position, code_counts_[i] * sizeof(uint16_t)};
  }
}

void pack_symbol_codes(std::vector<uint16_t>& codes, std::string& packed_codes) {
  const size_t size = (codes.size() * kSymbolCodeBits + 7) / 8;
  packed_codes.resize(size + sizeof(uint32_t));
  codes.push_back(0);
  char* const output = packed_codes.data();
  const uint16_t* const input = codes.data();
  for (size_t pair = 0, pair_count = codes.size() / 2; pair < pair_count; ++pair) {
    const auto bits = load_fixed<uint32_t>(input + pair * 2);
    store_fixed<uint32_t>(output + pair * 3, (bits & 0xfff) | (bits >> 4 & 0xfff000));
  }
  packed_codes.resize(size);
}

// The symbols that the sample's encoding uses and, if minimum_pair_count is set, concatenations of adjacent ones.
std::vector<SymbolEncoder::Candidate> SymbolEncoder::count_candidates(std::span<const std::string_view> sample,
                                                                      std::optional<uint32_t> minimum_pair_count) {
  std::vector<int64_t> code_counts(sample.size());
  encode_values(sample, code_counts);
  std::vector<uint32_t> use_counts(code_count_);
  for (const uint16_t code : codes_) ++use_counts[code];
  std::vector<Candidate> candidates;
  for (size_t code = kSingleByteCodeCount; code < code_count_; ++code) {
    if (use_counts[code] > 0)
      candidates.push_back({uint64_t{use_counts[code]} * sizes_[code], symbols_[code], sizes_[code]});
  }
  if (!minimum_pair_count) return candidates;

  absl::flat_hash_map<uint32_t, uint32_t> pair_counts(codes_.size() / 2);
  const uint16_t* codes = codes_.data();
  for (const int64_t count : code_counts) {
    for (int64_t i = 1; i < count; ++i) ++pair_counts[codes[i - 1] << kSymbolCodeBits | codes[i]];
    codes += count;
  }
  for (const auto& [pair, count] : pair_counts) {
    const size_t first = pair >> kSymbolCodeBits;
    const size_t second = pair % kSymbolCodeCount;
    const size_t size = sizes_[first] + sizes_[second];
    if (count < *minimum_pair_count || size > kMaximumSymbolBytes) continue;
    Candidate& candidate = candidates.emplace_back(count * size, symbols_[first], size);
    std::memcpy(reinterpret_cast<char*>(candidate.bytes.data()) + sizes_[first], symbols_[second].data(),
                sizes_[second]);
  }
  return candidates;
}

void SymbolEncoder::replace_symbols(std::vector<Candidate> candidates) {
  std::ranges::sort(candidates, std::greater());
  slots_.fill(0);
  size_masks_.fill(0);
  code_count_ = kSingleByteCodeCount;
  for (const auto& [gain, bytes, size] : candidates) {
    if (slots_[hash_symbol(bytes, kSlotBits)] == 0) add_symbol(bytes, size);
    if (code_count_ == kSymbolCodeCount) return;
  }
}

void SymbolEncoder::add_symbol(const SymbolBytes& bytes, size_t size) {
  const size_t code = code_count_++;
  symbols_[code] = bytes;
  sizes_[code] = size;
  if (size < kSizeClasses[0].minimum_size) return;  // training makes no such symbol
  slots_[hash_symbol(bytes, kSlotBits)] = code;
  const SizeClass& size_class = *std::ranges::lower_bound(kSizeClasses, size, {}, &SizeClass::maximum_size);
  size_masks_[hash_symbol(get_prefix(bytes, size_class.minimum_size), kSizeMaskBits)] |= 1u << (size - 1);
}

SymbolEncoder::SymbolEncoder() {
  for (size_t code = 0; code < kSingleByteCodeCount; ++code) {
    symbols_[code] = {code, 0};
    sizes_[code] = 1;
  }
}

std::unique_ptr<SymbolEncoder> SymbolEncoder::create_encoder(std::span<const std::string_view> symbols) {
  auto encoder = std::make_unique<SymbolEncoder>();
  for (const std::string_view symbol : symbols) {
    SymbolBytes bytes{};
    encoder->add_symbol(bytes, symbol.copy(reinterpret_cast<char*>(bytes.data()), kMaximumSymbolBytes));
  }
  return encoder;
}

std::unique_ptr<SymbolEncoder> SymbolEncoder::adopt_symbols(std::span<const std::string_view> symbols,
                                                            std::span<const std::string_view> sample) {
  const size_t total_bytes = sum_sizes(sample);
  if (total_bytes < std::max(kMinimumSampleBytes, sum_sizes(symbols))) return nullptr;
  const std::vector<std::string_view> values = take_evenly_spaced(sample, total_bytes / kMinimumSampleBytes);
  std::unique_ptr<SymbolEncoder> encoder = create_encoder(symbols);
  encoder->code_counts_.resize(values.size());
  encoder->encode_values(values, encoder->code_counts_);
  return encoder->codes_.size() * kSymbolCodeBits / 8 * 2 > sum_sizes(values) ? nullptr : std::move(encoder);
}

std::unique_ptr<SymbolEncoder> SymbolEncoder::train_symbols(std::span<const std::string_view> sample) {
  const size_t total_bytes = sum_sizes(sample);
  if (total_bytes < kMinimumSampleBytes) return nullptr;
  std::vector<std::string_view> pieces;
  for (const std::string_view value : sample) {
    for (size_t offset = 0; offset < value.size(); offset += kSamplePieceBytes) {
      pieces.push_back(value.substr(offset, kSamplePieceBytes));
    }
  }
  pieces = take_evenly_spaced(pieces, (total_bytes + kMaximumSampleBytes - 1) / kMaximumSampleBytes);

  auto encoder = std::make_unique<SymbolEncoder>();
  const size_t sample_bytes = sum_sizes(pieces);
  const size_t maximum_stride = std::max<size_t>(1, sample_bytes / kMinimumSampleBytes);
  const uint32_t minimum_pair_count = sample_bytes >= kLargeSampleBytes ? 2 : 4;
  for (size_t round = 0; round < std::size(kRoundStrides); ++round) {
    const auto round_sample = take_evenly_spaced(pieces, std::min(kRoundStrides[round], maximum_stride));
    encoder->replace_symbols(encoder->count_candidates(round_sample, minimum_pair_count));
    // Random bytes, such as uuids, still take nearly a code each.
    if (round >= kFirstRejectingRound && encoder->codes_.size() * 4 > sum_sizes(round_sample) * 3) return nullptr;
  }
  encoder->replace_symbols(encoder->count_candidates(pieces, std::nullopt));
  const size_t compressed_bytes = encoder->codes_.size() * kSymbolCodeBits / 8 + sum_sizes(encoder->get_symbols());
  return compressed_bytes * 10 > sample_bytes * 9 ? nullptr : std::move(encoder);
}

std::vector<std::string_view> SymbolEncoder::get_symbols() const {
  std::vector<std::string_view> symbols;
  for (size_t code = kSingleByteCodeCount; code < code_count_; ++code) {
    symbols.emplace_back(reinterpret_cast<const char*>(symbols_[code].data()), sizes_[code]);
  }
  return symbols;
}

}  // namespace sidedb
