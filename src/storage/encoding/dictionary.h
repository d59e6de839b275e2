// The byte strings that the pages of one segment share for one column.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

namespace sidedb {

class Dictionary;
class SymbolTable;
using DictionaryPointer = std::shared_ptr<const Dictionary>;

// Immutable. It holds whole values, for dictionary-encoded chunks, and symbols, for compressed chunks.
class Dictionary {
 public:
  static constexpr size_t kMaximumValueCount = 4096;

  static std::string serialize_entries(std::span<const std::string_view> values,
                                       std::span<const std::string_view> symbols);
  // Returns null if bytes is malformed.
  static DictionaryPointer parse_bytes(std::string bytes);

  // A checksum of the contents: equal ids mean equal dictionaries, across batches, segments and servers. Never zero.
  uint64_t get_id() const { return id_; }
  // Indexed by code; distinct, and not sorted.
  std::span<const std::string_view> get_values() const { return values_; }

  std::vector<std::string_view> list_symbols() const;
  std::string_view get_bytes() const { return bytes_; }
  const SymbolTable* get_symbol_table() const { return symbol_table_.get(); }

 private:
  std::string bytes_;
  uint64_t id_ = 0;
  std::vector<std::string_view> values_;
  std::shared_ptr<const SymbolTable> symbol_table_;  // null if there are no symbols
};

}  // namespace sidedb
