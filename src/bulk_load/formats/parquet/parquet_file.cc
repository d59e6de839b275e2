#include "bulk_load/formats/parquet/parquet_file.h"

#include <zlib-ng.h>

#include "bulk_load/formats/parquet/column_text.h"
#include "bulk_load/formats/text_split.h"
#include "records/copy_text.h"

namespace sidedb {
namespace {

// The field ids of parquet.thrift.
enum MetadataField : uint8_t {
  kVersionField = 1,
  kSchemaField,
  kRowCountField,
  kRowGroupsField,
  kCreatedByField = 6,
  kEncryptionField = 8
};
enum RowGroupField : uint8_t { kChunksField = 1, kGroupRowCountField = 3 };
enum ChunkField : uint8_t { kFilePathField = 1, kChunkMetadataField = 3 };
enum ChunkMetadataField : uint8_t {
  kCodecField = 4,
  kChunkBytesField = 7,
  kDataOffsetField = 9,
  kDictionaryOffsetField = 11
};
enum PageHeaderField : uint8_t { kPageBytesField = 3, kChecksumField };

constexpr std::string_view kMagic = "PAR1";
constexpr uint64_t kTrailerBytes = sizeof(uint32_t) + kMagic.size();
constexpr uint64_t kMaximumFooterBytes = uint64_t{128} << 20;
constexpr uint64_t kInitialPageHeaderBytes = 1024;
constexpr uint64_t kMaximumPageHeaderBytes = uint64_t{16} << 20;
constexpr uint64_t kChecksumReadBytes = uint64_t{256} << 10;
constexpr size_t kOutputBytes = size_t{64} << 10;

struct RowGroup {
  std::string_view bytes;  // encoded
  uint64_t row_count = 0;
};

struct Footer {
  uint64_t offset = 0;
  std::unique_ptr<std::string> bytes = std::make_unique<std::string>();  // row_groups view them
  ParquetSchema schema;
  std::vector<RowGroup> row_groups;  // without the empty ones
};

// fastparquet writes the pages of the codec LZ4_RAW under the name of LZ4, whose pages have Hadoop's frames.
void replace_lz4_codec(Footer& footer) {
  // The encoded values of CompressionCodec.
  constexpr std::string_view kLz4 = "\x0a";
  constexpr char kLz4Raw = '\x0e';
  for (const RowGroup& group : footer.row_groups) {
    for (const std::string_view chunk : ThriftStruct::parse_element(group.bytes).list_elements(kChunksField)) {
      const std::optional<ThriftStruct> metadata = ThriftStruct::parse_element(chunk).find_struct(kChunkMetadataField);
      const std::string_view codec = metadata ? metadata->find_bytes(kCodecField) : "";
      if (codec == kLz4) (*footer.bytes)[codec.data() - footer.bytes->data()] = kLz4Raw;
    }
  }
}

Result<Footer> read_footer(File& file) {
  SIDEDB_ASSIGN(const uint64_t size_bytes, file.get_size());
  std::string trailer;
  if (size_bytes > kTrailerBytes)
    SIDEDB_TRY(append_file_bytes(trailer, file, size_bytes - kTrailerBytes, kTrailerBytes));
  const Error encryption_error{ErrorCode::kFeatureNotSupported, "encrypted Parquet files are not supported"};
  if (trailer.ends_with("PARE")) return encryption_error;
  if (!trailer.ends_with(kMagic)) return make_parquet_error("the file is truncated, or does not end with a footer");
  const uint64_t footer_bytes = load_fixed<uint32_t>(trailer.data());
  if (footer_bytes > std::min(size_bytes - kTrailerBytes, kMaximumFooterBytes)) {
    return make_parquet_error(fmt::format("the footer has {} bytes, more than the file or the limit of {}",
                                          footer_bytes, kMaximumFooterBytes));
  }
  Footer footer{size_bytes - kTrailerBytes - footer_bytes};
  SIDEDB_TRY(append_file_bytes(*footer.bytes, file, footer.offset, footer_bytes));
  ByteReader reader(*footer.bytes);
  const ThriftStruct metadata = ThriftStruct::read_struct(reader);
  if (reader.has_failed()) return make_parquet_error("the footer is malformed");
  if (metadata.find_struct(kEncryptionField)) return encryption_error;
  SIDEDB_ASSIGN(footer.schema, parse_parquet_schema(metadata));
  int64_t total_row_count = 0;
  for (const std::string_view bytes : metadata.list_elements(kRowGroupsField)) {
    const int64_t row_count = ThriftStruct::parse_element(bytes).find_integer(kGroupRowCountField).value_or(-1);
    if (row_count < 0 || __builtin_add_overflow(total_row_count, row_count, &total_row_count)) {
      return make_parquet_error(fmt::format("a row group has {} rows", row_count));
    }
    if (row_count > 0) footer.row_groups.push_back({bytes, static_cast<uint64_t>(row_count)});
  }
  // Some writers leave the file's count at zero.
  if (const int64_t row_count = metadata.find_integer(kRowCountField).value_or(0); row_count > total_row_count) {
    return make_parquet_error(
        fmt::format("the file has {} rows, and its row groups have {}", row_count, total_row_count));
  }
  if (metadata.find_string(kCreatedByField).value_or("").starts_with("fastparquet")) replace_lz4_codec(footer);
  return footer;
}

Result<uint32_t> compute_crc32(File& file, uint64_t begin, uint64_t end) {
  uint32_t checksum = 0;
  for (std::string bytes; begin < end; begin += bytes.size()) {
    bytes.clear();
    SIDEDB_TRY(append_file_bytes(bytes, file, begin, std::min(kChecksumReadBytes, end - begin)));
    checksum = zng_crc32_z(checksum, reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size());
  }
  return checksum;
}

// Verifies the page at offset if it has a checksum, and returns the offset of its end. Pages end before data_end.
Result<uint64_t> check_page(File& file, uint64_t offset, uint64_t data_end) {
  // A header does not state its size.
  for (uint64_t size = kInitialPageHeaderBytes; size <= kMaximumPageHeaderBytes && offset < data_end; size *= 4) {
    std::string bytes;
    SIDEDB_TRY(append_file_bytes(bytes, file, offset, std::min(size, data_end - offset)));
    ByteReader reader(bytes);
    const ThriftStruct header = ThriftStruct::read_struct(reader);
    if (reader.has_failed()) continue;
    const uint64_t begin = offset + bytes.size() - reader.get_remaining().size();
    const auto page_bytes = static_cast<uint64_t>(header.find_integer(kPageBytesField).value_or(-1));
    if (page_bytes > data_end - begin) break;
    if (const std::optional<int64_t> expected_checksum = header.find_integer(kChecksumField)) {
      SIDEDB_ASSIGN(const uint32_t checksum, compute_crc32(file, begin, begin + page_bytes));
      if (checksum != static_cast<uint32_t>(*expected_checksum)) {
        return make_parquet_error(fmt::format("the page at offset {} has a wrong CRC checksum", offset));
      }
    }
    return begin + page_bytes;
  }
  return make_parquet_error(fmt::format("the page at offset {} has a malformed header", offset));
}

Status check_chunk(File& file, const ThriftStruct& chunk, uint64_t data_end) {
  if (const std::string_view path = chunk.find_string(kFilePathField).value_or(""); !path.empty()) {
    return make_error(ErrorCode::kFeatureNotSupported, "its data is in another file, {:.200?}", path);
  }
  const ThriftStruct metadata = chunk.find_struct(kChunkMetadataField).value_or(ThriftStruct());
  auto begin = static_cast<uint64_t>(metadata.find_integer(kDataOffsetField).value_or(-1));
  // Some writers set it to zero if there is no dictionary.
  if (const auto offset = static_cast<uint64_t>(metadata.find_integer(kDictionaryOffsetField).value_or(0))) {
    begin = std::min(begin, offset);
  }
  const auto chunk_bytes = static_cast<uint64_t>(metadata.find_integer(kChunkBytesField).value_or(-1));
  for (uint64_t offset = begin; offset - begin < chunk_bytes;) {
    SIDEDB_ASSIGN(offset, check_page(file, offset, data_end));
  }
  return Ok{};
}

Error add_column_name(Error error, const ParquetColumn& column) {
  error.message = fmt::format("column {:.100?}: {}", column.field.name, error.message);
  return error;
}

Status check_row_group(File& file, const Footer& footer, const RowGroup& group, std::span<const size_t> read_columns) {
  const std::vector<std::string_view> chunks = ThriftStruct::parse_element(group.bytes).list_elements(kChunksField);
  const std::vector<ParquetColumn>& columns = footer.schema.columns;
  if (chunks.size() != columns.back().first_leaf + columns.back().leaf_count) {
    return make_parquet_error("the column chunks of a row group do not match the schema");
  }
  for (const size_t index : read_columns) {
    for (const std::string_view chunk :
         std::span(chunks).subspan(columns[index].first_leaf, columns[index].leaf_count)) {
      const Status status = check_chunk(file, ThriftStruct::parse_element(chunk), footer.offset);
      if (!status) return add_column_name(status.get_error(), columns[index]);
    }
  }
  return Ok{};
}

// A footer and trailer under which DuckDB reads only groups, and interprets no value.
std::string encode_physical_footer(const ParquetSchema& schema, std::span<const RowGroup> groups, uint64_t row_count) {
  std::string encoded_groups;
  for (const RowGroup& group : groups) encoded_groups += group.bytes;
  std::string footer;
  append_thrift_integer(footer, kVersionField, ThriftType::kInt32, 1);
  append_thrift_structs(footer, kSchemaField, schema.element_count, schema.physical_elements);
  append_thrift_integer(footer, kRowCountField, ThriftType::kInt64, static_cast<int64_t>(row_count));
  append_thrift_structs(footer, kRowGroupsField, groups.size(), encoded_groups);
  end_thrift_struct(footer);
  append_fixed(footer, static_cast<uint32_t>(footer.size()));
  return footer += kMagic;
}

// Converts the chunks of rows that DuckDB returns.
class RowWriter {
 public:
  RowWriter(const ParquetSchema& schema, const ParquetSelection& selection, TextSink sink)
      : schema_(schema), selection_(selection), sink_(sink) {}

  uint64_t get_row_count() const { return row_count_; }

  // vectors has the columns that are read.
  Status write_rows(std::span<const ParquetVector> vectors, size_t row_count) {
    for (size_t row = 0; row < row_count; ++row) {
      ++row_count_;
      if (row + kPrefetchDistance < row_count) prefetch_strings(vectors, row + kPrefetchDistance);
      SIDEDB_TRY(append_row(vectors, row));
      if (output_.size() < kOutputBytes && row + 1 < row_count) continue;
      SIDEDB_TRY(sink_(output_));
      output_.clear();
    }
    return Ok{};
  }

 private:
  static constexpr size_t kPrefetchDistance = 8;

  // A row's values lie in as many places as it has columns, which is more than the processor follows by itself.
  static void prefetch_strings(std::span<const ParquetVector> vectors, size_t row) {
    for (const ParquetVector& vector : vectors) {
      if (vector.value_bytes == 0 && vector.children.empty() && !vector.is_null(row)) {
        __builtin_prefetch(vector.get_bytes(row).data());
      }
    }
  }

  // Few values need escapes, so the row is first written without them, and searched once.
  Status append_row(std::span<const ParquetVector> vectors, size_t row) {
    const size_t row_offset = output_.size();
    size_t null_count = 0;
    auto next_vector = vectors.begin();
    for (size_t i = 0; i < schema_.columns.size(); ++i) {
      const TypeId type = selection_.column_types[i];
      const ParquetVector* vector = type == TypeId::kUnspecified ? nullptr : &*next_vector++;
      const size_t field_offset = output_.size();
      const bool is_null = vector == nullptr || vector->is_null(row);
      if (is_null) {
        output_ += kCopyTextNull;
        ++null_count;
      } else if (const Status status = append_column_text(output_, schema_.columns[i].field, *vector, row, type);
                 !status) {
        Error error = add_column_name(status.get_error(), schema_.columns[i]);
        error.message = fmt::format("row {}, {}", selection_.first_row + row_count_, error.message);
        return error;
      }
      fields_[i] = {field_offset - row_offset, output_.size() - field_offset, is_null};
      output_ += kCopyTextDelimiter;
    }
    if (count_copy_text_escapes(std::string_view(output_).substr(row_offset)) != fields_.size() + null_count) {
      escape_fields(row_offset);
    }
    output_.back() = '\n';
    return Ok{};
  }

  void escape_fields(size_t row_offset) {
    text_.assign(output_, row_offset);
    output_.resize(row_offset);
    for (const auto& [offset, size, is_null] : fields_) {
      if (is_null) {
        output_ += kCopyTextNull;
      } else {
        append_copy_text_field(output_, std::string_view(text_).substr(offset, size));
      }
      output_ += kCopyTextDelimiter;
    }
  }

  struct Field {
    size_t offset = 0;  // in the row's text without escapes
    size_t size = 0;
    bool is_null = false;
  };

  const ParquetSchema& schema_;
  const ParquetSelection& selection_;
  const TextSink sink_;
  uint64_t row_count_ = 0;
  std::vector<Field> fields_ = std::vector<Field>(schema_.columns.size());
  std::string text_;
  std::string output_;
};

}  // namespace

Result<ParquetDescription> describe_parquet_file(File& file) {
  SIDEDB_ASSIGN(const Footer footer, read_footer(file));
  ParquetDescription description;
  for (const ParquetColumn& column : footer.schema.columns) {
    const ParquetField* element = &column.field;
    while (element->kind == ParquetKind::kList && !element->children.empty()) element = &element->children.front();
    if (element->kind == ParquetKind::kString || element->kind == ParquetKind::kBinary) {
      description.string_columns.push_back(description.column_names.size());
    }
    description.column_names.push_back(column.field.name);
  }
  for (const RowGroup& group : footer.row_groups) description.group_row_counts.push_back(group.row_count);
  return description;
}

Status decode_parquet_rows(File& file, const ParquetSelection& selection, uint64_t memory_bytes, TextSink sink) {
  SIDEDB_ASSIGN(const Footer footer, read_footer(file));
  const std::vector<ParquetColumn>& columns = footer.schema.columns;
  if (columns.size() != selection.column_types.size()) {
    return make_error(ErrorCode::kObjectNotInPrerequisiteState, "the file changed during the load");
  }
  std::vector<size_t> read_columns;
  PhysicalParquetFile physical_file{file, footer.offset};
  for (size_t i = 0; i < columns.size(); ++i) {
    if (selection.column_types[i] == TypeId::kUnspecified) continue;
    const Status status = check_conversion(columns[i].field, selection.column_types[i]);
    if (!status) return add_column_name(status.get_error(), columns[i]);
    read_columns.push_back(i);
    physical_file.column_names.push_back(format_physical_name(i));
  }
  // Rows of defaults still have to be counted.
  if (read_columns.empty()) physical_file.column_names.push_back(format_physical_name(0));

  std::vector<RowGroup> groups;
  for (uint64_t first_row = 0; const RowGroup& group : footer.row_groups) {
    if (std::exchange(first_row, first_row + group.row_count) - selection.first_row >= selection.row_count) continue;
    SIDEDB_TRY(check_row_group(file, footer, group, read_columns));
    groups.push_back(group);
  }
  physical_file.footer = encode_physical_footer(footer.schema, groups, selection.row_count);
  RowWriter writer(footer.schema, selection, sink);
  SIDEDB_TRY(read_parquet_vectors(physical_file, memory_bytes, std::bind_front(&RowWriter::write_rows, &writer)));
  if (writer.get_row_count() == selection.row_count) return Ok{};
  return make_parquet_error(
      fmt::format("{} rows where the metadata lists {}", writer.get_row_count(), selection.row_count));
}

}  // namespace sidedb
