// Symbol tables that many segments share. A byte string of their columns is compressed once, into a *coded string* of
// 16-bit codes, and passes through shuffles and compactions in that form. A load also shares the values of columns that
// have few, and its rows hold such a value's index as an integer cell. See journal/shared-symbols.md.
#pragma once

#include "common/result.h"
#include "storage/encoding/dictionary.h"
#include "storage/encoding/symbol_encoder.h"
#include "storage/segment/segment_metadata.h"

namespace sidedb {

class Segment;
struct ShardView;

struct CodedColumn {
  ColumnId column;
  DictionaryPointer dictionary;            // it has either symbols or values
  std::shared_ptr<SymbolEncoder> encoder;  // null if it has values, or if it is only suggested
};

// Ascending by column. Not thread-safe, because of the encoders.
using CodedColumns = std::vector<CodedColumn>;

// The dictionaries of the columns that a segment of rows would encode with either symbols or values. rows have the
// format of common/row.h. A column keeps its symbols in `current` if they are nearly as good as new ones.
std::vector<StoredDictionary> train_shared_dictionaries(std::span<const std::string> rows,
                                                        const CodedColumns& current = {});

// The segment's dictionaries that have symbols and no values.
std::vector<StoredDictionary> list_shared_symbols(const Segment& segment);

// Those of the largest segment in the view's range, without encoders. Never blocks.
CodedColumns find_current_symbols(const ShardView& view);

// kDataCorrupted unless dictionaries ascend and each has either symbols or values.
Result<CodedColumns> parse_shared_dictionaries(std::span<const StoredDictionary> dictionaries);

// Per column, the symbols that most rows of the view's runs use, unless they suit the other rows badly. Blocks.
Result<CodedColumns> choose_shared_symbols(const ShardView& view);

}  // namespace sidedb
