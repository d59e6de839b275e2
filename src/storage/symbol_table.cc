#include "storage/symbol_table.h"

#include <fsst.h>

#include "common/bytes.h"
#include "common/check.h"

namespace sidedb {
namespace {

constexpr size_t kMinimumSampleBytes = 16 << 10;

struct FsstInput {
  explicit FsstInput(std::span<const std::string_view> values) {
    static constexpr char kEmptyValue[] = "";
    sizes.reserve(values.size());
    pointers.reserve(values.size());
    for (const std::string_view value : values) {
      sizes.push_back(value.size());
      pointers.push_back(
          reinterpret_cast<unsigned char*>(const_cast<char*>(value.empty() ? kEmptyValue : value.data())));
      size_bytes += value.size();
    }
  }

  std::vector<size_t> sizes;
  std::vector<unsigned char*> pointers;
  size_t size_bytes = 0;
};

}  // namespace

std::unique_ptr<SymbolEncoder> SymbolEncoder::train_symbols(std::span<const std::string_view> sample) {
  FsstInput input(sample);
  if (input.size_bytes < kMinimumSampleBytes) return nullptr;
  auto encoder = std::make_unique<SymbolEncoder>();
  encoder->encoder_ = duckdb_fsst_create(sample.size(), input.sizes.data(), input.pointers.data(), 0);
  std::string codes;
  std::vector<int64_t> code_counts(sample.size());
  encoder->compress_values(sample, codes, code_counts);
  return codes.size() * 10 > input.size_bytes * 9 ? nullptr : std::move(encoder);
}

SymbolEncoder::~SymbolEncoder() { duckdb_fsst_destroy(static_cast<duckdb_fsst_encoder_t*>(encoder_)); }

std::vector<std::string> SymbolEncoder::get_symbols() const {
  const duckdb_fsst_decoder_t decoder = duckdb_fsst_decoder(static_cast<duckdb_fsst_encoder_t*>(encoder_));
  std::vector<std::string> symbols;
  for (size_t code = 0; code < FSST_ESC; ++code) {
    symbols.emplace_back(reinterpret_cast<const char*>(&decoder.symbol[code]), decoder.len[code]);
  }
  return symbols;
}

void SymbolEncoder::compress_values(std::span<const std::string_view> values, std::string& codes,
                                    std::span<int64_t> code_counts) {
  FsstInput input(values);
  codes.resize(2 * input.size_bytes + 8 * values.size() + 8);
  std::vector<size_t> sizes(values.size());
  std::vector<unsigned char*> pointers(values.size());
  const size_t count = duckdb_fsst_compress(
      static_cast<duckdb_fsst_encoder_t*>(encoder_), values.size(), input.sizes.data(), input.pointers.data(),
      codes.size(), reinterpret_cast<unsigned char*>(codes.data()), sizes.data(), pointers.data());
  SIDEDB_CHECK(count == values.size());
  size_t size_bytes = 0;
  for (size_t i = 0; i < count; ++i) size_bytes += code_counts[i] = static_cast<int64_t>(sizes[i]);
  codes.resize(size_bytes);
}

std::shared_ptr<const SymbolTable> SymbolTable::create_table(std::span<const std::string_view> symbols) {
  if (symbols.size() > FSST_ESC) return nullptr;
  auto table = std::make_shared<SymbolTable>();
  for (size_t code = 0; code < symbols.size(); ++code) {
    if (symbols[code].size() > kMaximumSymbolBytes) return nullptr;
    symbols[code].copy(reinterpret_cast<char*>(&table->symbols_[code]), kMaximumSymbolBytes);
    table->sizes_[code] = symbols[code].size();
  }
  return table;
}

char* SymbolTable::decompress_codes(std::string_view codes, char* output) const {
  for (size_t i = 0; i < codes.size(); ++i) {
    const auto code = static_cast<uint8_t>(codes[i]);
    if (code == FSST_ESC && i + 1 < codes.size()) [[unlikely]] {
      *output++ = codes[++i];
    } else {
      store_fixed(output, symbols_[code]);
      output += sizes_[code];
    }
  }
  return output;
}

}  // namespace sidedb
