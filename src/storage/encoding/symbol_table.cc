#include "storage/encoding/symbol_table.h"

namespace sidedb {

std::shared_ptr<const SymbolTable> SymbolTable::create_table(std::span<const std::string_view> symbols) {
  if (symbols.size() > kSymbolCodeCount - kSingleByteCodeCount) return nullptr;
  auto table = std::make_shared<SymbolTable>();
  table->symbols_.resize(std::bit_ceil(kSingleByteCodeCount + symbols.size()));
  table->sizes_.resize(table->symbols_.size());
  size_t code = 0;
  for (; code < kSingleByteCodeCount; ++code) {
    table->symbols_[code] = {code, 0};
    table->sizes_[code] = 1;
  }
  for (const std::string_view symbol : symbols) {
    if (symbol.size() > kMaximumSymbolBytes) return nullptr;
    table->sizes_[code] = symbol.copy(reinterpret_cast<char*>(table->symbols_[code].data()), kMaximumSymbolBytes);
    ++code;
  }
  return table;
}

}  // namespace sidedb
