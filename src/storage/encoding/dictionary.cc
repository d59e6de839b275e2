#include "storage/encoding/dictionary.h"

#include "common/bytes.h"
#include "storage/encoding/symbol_table.h"

namespace sidedb {
namespace {

std::vector<std::string_view> read_entries(ByteReader& reader) {
  std::vector<std::string_view> entries;
  for (uint64_t count = reader.read_varint(); count > 0 && !reader.has_failed(); --count) {
    entries.push_back(reader.read_length_prefixed());
  }
  return entries;
}

}  // namespace

std::string Dictionary::serialize_entries(std::span<const std::string_view> values,
                                          std::span<const std::string_view> symbols) {
  std::string bytes;
  for (const auto entries : {values, symbols}) {
    append_varint(bytes, entries.size());
    for (const std::string_view entry : entries) append_length_prefixed(bytes, entry);
  }
  return bytes;
}

std::vector<std::string_view> Dictionary::list_symbols() const {
  ByteReader reader(bytes_);
  read_entries(reader);
  return read_entries(reader);
}

DictionaryPointer Dictionary::parse_bytes(std::string bytes) {
  auto dictionary = std::make_shared<Dictionary>();
  dictionary->bytes_ = std::move(bytes);
  dictionary->id_ = std::max<uint64_t>(compute_checksum(dictionary->bytes_), 1);
  ByteReader reader(dictionary->bytes_);
  dictionary->values_ = read_entries(reader);
  const std::vector<std::string_view> symbols = read_entries(reader);
  if (reader.has_failed() || !reader.is_at_end() || dictionary->values_.size() > kMaximumValueCount) return nullptr;
  if (!symbols.empty()) {
    dictionary->symbol_table_ = SymbolTable::create_table(symbols);
    if (dictionary->symbol_table_ == nullptr) return nullptr;
  }
  return dictionary;
}

}  // namespace sidedb
