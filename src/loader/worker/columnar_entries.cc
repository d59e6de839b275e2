#include "loader/worker/columnar_entries.h"

#include <absl/strings/resize_and_overwrite.h>

#include "common/varint_writer.h"
#include "loader/worker/shuffle_block.h"
#include "storage/encoding/packed_integers.h"

namespace sidedb {
namespace {

constexpr size_t kMaximumGroupEntries = 256;
constexpr size_t kMaximumPackedFieldCount = 2048;
constexpr size_t kKeyWordCount = 3;
constexpr size_t kKeyWordBytes = kKeyWordCount * sizeof(uint64_t);
// The fields that precede those of the columns.
enum FieldIndex : uint8_t { kSplit, kLineOffset, kKeySize, kKeySuffix, kFirstKeyWord };
constexpr size_t kFirstColumn = kFirstKeyWord + kKeyWordCount;
// PackedIntegers and unpack_codes() read beyond their input.
constexpr size_t kPaddingBytes = sizeof(uint64_t);

// A Field has 4 KiB, so growing their vector would cost a small block more than its entries do.
constexpr size_t kReservedFieldCount = 48;

// One field of a group's entries.
struct Field {
  explicit Field(ColumnId id = {}) : column(id) {}

  ColumnId column;
  std::array<int64_t, kMaximumGroupEntries> kinds{};
  std::array<int64_t, kMaximumGroupEntries> values;  // an integer or a size, for each cell that has one
  size_t value_count = 0;
  std::string strings;
  size_t string_offset = 0;  // while decoding

  void append_cell(size_t entry, const Cell& cell) {
    kinds[entry] = static_cast<int64_t>(cell.kind);
    if (cell.kind == CellKind::kInteger) values[value_count++] = cell.integer;
    if (cell.kind != CellKind::kBytes) return;
    values[value_count++] = std::ssize(cell.bytes);
    strings += cell.bytes;
  }

  // These two count with value_count, from zero.
  int64_t take_integer() { return values[value_count++]; }
  std::string_view take_string() {
    const size_t size = take_integer();
    return {strings.data() + std::exchange(string_offset, string_offset + size), size};
  }
};

bool has_only_symbol_codes(std::string_view bytes) {
  uint16_t bits = 0;
  for (size_t i = 0; i < bytes.size() / 2; ++i) bits |= load_fixed<uint16_t>(&bytes[2 * i]);
  return bytes.size() % 2 == 0 && bits >> 12 == 0;
}

void append_strings(std::string& output, std::string& strings) {
  const bool has_codes = has_only_symbol_codes(strings);
  append_varint(output, strings.size() << 1 | uint64_t{has_codes});
  if (has_codes) {
    const size_t pair_count = (strings.size() + 3) / 4;
    strings.resize(pair_count * 4);
    char* const data = strings.data();
    for (size_t pair = 0; pair < pair_count; ++pair) {
      const auto codes = load_fixed<uint32_t>(data + pair * 4);
      store_fixed<uint32_t>(data + pair * 3, (codes & 0xfff) | codes >> 16 << 12);
    }
    strings.resize(pair_count * 3);
  }
  output += strings;
}

void read_strings(ByteReader& reader, std::string& strings) {
  const uint64_t header = reader.read_varint();
  const size_t size = header >> 1;
  const size_t pair_count = (size + 3) / 4;
  const std::string_view bytes = reader.read_bytes(header % 2 == 0 ? size : pair_count * 3);
  if (header % 2 == 0 || reader.has_failed()) {
    strings = bytes;
    return;
  }
  strings.resize(pair_count * 4);
  char* const data = strings.data();
  for (size_t pair = 0; pair < pair_count; ++pair) {
    const auto bits = load_fixed<uint32_t>(bytes.data() + pair * 3);
    store_fixed<uint32_t>(data + pair * 4, (bits & 0xfff) | (bits << 4 & 0xfff0000));
  }
  strings.resize(size);
}

[[gnu::flatten]] bool add_entry(const ShuffleEntry& entry, size_t index, std::vector<Field>& fields) {
  fields[kSplit].append_cell(index, Cell::make_integer(entry.origin.split));
  fields[kLineOffset].append_cell(index, Cell::make_integer(entry.origin.line_offset));
  const std::string_view prefix = entry.key.substr(0, kKeyWordBytes);
  fields[kKeySize].append_cell(index, Cell::make_integer(std::ssize(prefix)));
  fields[kKeySuffix].append_cell(index, Cell::make_bytes(entry.key.substr(prefix.size())));
  for (size_t i = 0; i < kKeyWordCount; ++i) {
    const uint64_t word = get_sort_prefix(prefix.substr(std::min(prefix.size(), i * sizeof(uint64_t))));
    fields[kFirstKeyWord + i].append_cell(index, Cell::make_integer(word));
  }
  RowReader reader(entry.row);
  ColumnId previous_column;
  for (size_t next = kFirstColumn; reader.read_next(); ++next) {
    const ColumnId column = reader.get_column();
    if (column <= std::exchange(previous_column, column) || reader.get_cell().kind == CellKind::kAbsent) return false;
    while (next < fields.size() && fields[next].column < column) ++next;
    if (next == fields.size() || fields[next].column != column) [[unlikely]] {
      if (fields.size() == kMaximumPackedFieldCount) return false;
      fields.emplace(fields.begin() + next, column);
    }
    fields[next].append_cell(index, reader.get_cell());
  }
  return !reader.has_failed();
}

// Empties the fields.
void append_group(std::string& output, size_t entry_count, std::vector<Field>& fields) {
  append_varint(output, entry_count);
  append_varint(output, fields.size());
  for (Field& field : fields) {
    append_varint(output, field.column.value);
    append_packed_integers(output, std::span(field.kinds).first(entry_count));
    if (field.value_count > 0) append_packed_integers(output, std::span(field.values).first(field.value_count));
    append_strings(output, field.strings);
    std::fill_n(field.kinds.begin(), entry_count, 0);
    field.value_count = 0;
    field.strings.clear();
  }
}

// Returns false unless the field's string sizes add up, and all its cells have required_kind, if that is set.
bool read_field(ByteReader& reader, size_t entry_count, std::optional<CellKind> required_kind, Field& field) {
  const auto read_integers = [&](size_t count, int64_t* output) {
    const PackedIntegers integers(reader, count);
    if (!reader.has_failed()) integers.decode_values({nullptr, count}, output);
  };
  field.column = ColumnId(reader.read_varint());
  read_integers(entry_count, field.kinds.data());
  const std::span kinds = std::span(field.kinds).first(entry_count);
  size_t value_count = 0;
  for (int64_t& kind : kinds) value_count += (kind &= 3) >= static_cast<int64_t>(CellKind::kInteger);
  if (value_count > 0) read_integers(value_count, field.values.data());
  read_strings(reader, field.strings);
  field.value_count = field.string_offset = 0;

  __uint128_t string_bytes = 0;
  for (size_t index = 0; const int64_t kind : kinds) {
    if (kind == static_cast<int64_t>(CellKind::kBytes)) string_bytes += static_cast<uint64_t>(field.values[index]);
    index += kind >= static_cast<int64_t>(CellKind::kInteger);
  }
  return !reader.has_failed() && string_bytes == field.strings.size() &&
         (!required_kind || std::ranges::count(kinds, static_cast<int64_t>(*required_kind)) == std::ssize(kinds));
}

// row_buffer has room for any row of the group.
[[gnu::flatten]] void append_entry(std::string& output, size_t index, std::span<Field> fields, std::string& key,
                                   char* row_buffer) {
  uint64_t words[kKeyWordCount];
  for (size_t i = 0; i < kKeyWordCount; ++i) words[i] = __builtin_bswap64(fields[kFirstKeyWord + i].take_integer());
  key.assign(reinterpret_cast<const char*>(words), std::min<size_t>(fields[kKeySize].take_integer(), kKeyWordBytes));
  key += fields[kKeySuffix].take_string();
  char* end = row_buffer;
  ColumnId previous_column;
  for (Field& field : fields.subspan(kFirstColumn)) {
    const auto kind = static_cast<CellKind>(field.kinds[index]);
    if (kind == CellKind::kAbsent) continue;
    const uint64_t column_delta = field.column.value - std::exchange(previous_column, field.column).value;
    end = write_varint(end, column_delta << 2 | static_cast<uint8_t>(kind));
    if (kind == CellKind::kInteger) end = write_varint(end, encode_zigzag(field.take_integer()));
    if (kind == CellKind::kBytes) end = write_length_prefixed(end, field.take_string());
  }
  const RecordOrigin origin{static_cast<uint32_t>(fields[kSplit].take_integer()),
                            static_cast<uint64_t>(fields[kLineOffset].take_integer())};
  append_shuffle_entry(output, {key, {row_buffer, end}, origin});
}

}  // namespace

std::optional<std::string> encode_columnar_entries(std::string_view entries) {
  std::string output;
  output.reserve(entries.size());
  std::vector<Field> fields;
  fields.reserve(kReservedFieldCount);
  fields.resize(kFirstColumn);
  for (ByteReader reader(entries); !reader.is_at_end();) {
    size_t entry_count = 0;
    for (; entry_count < kMaximumGroupEntries && !reader.is_at_end(); ++entry_count) {
      if (!add_entry(read_shuffle_entry(reader), entry_count, fields) || reader.has_failed()) return std::nullopt;
    }
    append_group(output, entry_count, fields);
  }
  output.append(kPaddingBytes, 0);
  return output;
}

std::optional<std::string> decode_columnar_entries(std::string_view bytes, size_t entry_bytes) {
  if (bytes.size() < kPaddingBytes) return std::nullopt;
  std::string output;
  output.reserve(entry_bytes + 4 * kMaximumVarintBytes);
  std::vector<Field> fields;
  std::string key;
  std::string row_buffer;
  for (ByteReader reader(bytes.substr(0, bytes.size() - kPaddingBytes)); !reader.is_at_end();) {
    const uint64_t entry_count = reader.read_varint();
    const uint64_t field_count = reader.read_varint();
    if (entry_count == 0 || entry_count > kMaximumGroupEntries || field_count < kFirstColumn ||
        field_count > kMaximumPackedFieldCount || output.size() >= entry_bytes) {
      return std::nullopt;
    }
    fields.resize(field_count);
    size_t row_bytes = 0;
    for (size_t i = 0; i < field_count; ++i) {
      std::optional<CellKind> required_kind;
      if (i < kFirstColumn) required_kind = i == kKeySuffix ? CellKind::kBytes : CellKind::kInteger;
      if (!read_field(reader, entry_count, required_kind, fields[i])) return std::nullopt;
      row_bytes += fields[i].strings.size() + 2 * kMaximumVarintBytes;
    }
    row_buffer.resize(std::max(row_buffer.size(), row_bytes));
    for (size_t index = 0; index < entry_count; ++index) append_entry(output, index, fields, key, row_buffer.data());
  }
  if (output.size() != entry_bytes) return std::nullopt;
  return output;
}

}  // namespace sidedb
