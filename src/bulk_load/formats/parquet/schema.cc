#include "bulk_load/formats/parquet/schema.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/time/civil_time.h>

#include "bulk_load/formats/parquet/arrow_schema.h"
#include "records/text_syntax.h"
#include "types/datetime_text.h"

namespace sidedb {
namespace {

// The field ids and enumerators of parquet.thrift.
enum MetadataField : uint8_t { kSchemaField = 2, kKeyValuesField = 5, kCreatedByField = 6 };
enum ElementField : uint8_t {
  kTypeField = 1,
  kTypeLengthField,
  kRepetitionField,
  kNameField,
  kChildCountField,
  kConvertedTypeField,
  kScaleField,
  kLogicalTypeField = 10,
};
enum class PhysicalType : uint8_t { kBoolean, kInt32, kInt64, kInt96, kFloat, kDouble, kByteArray, kFixedByteArray };
enum class LogicalType : int16_t {
  kNone,
  kString,
  kMap,
  kList,
  kEnum,
  kDecimal,
  kDate,
  kTime,
  kTimestamp,
  kInterval,
  kInteger,
  kNull,
  kJson,
  kBson,
  kUuid,
  kFloat16,
  kVariant,
  kGeometry,
  kGeography,
  kUnknown,
};
constexpr auto kPhysicalTypeNames = std::to_array<std::string_view>(
    {"BOOLEAN", "INT32", "INT64", "INT96", "FLOAT", "DOUBLE", "BYTE_ARRAY", "FIXED_LEN_BYTE_ARRAY"});
constexpr auto kLogicalTypeNames =
    std::to_array<std::string_view>({"",        "STRING",  "MAP",      "LIST",      "ENUM",
                                     "DECIMAL", "DATE",    "TIME",     "TIMESTAMP", "INTERVAL",
                                     "INTEGER", "UNKNOWN", "JSON",     "BSON",      "UUID",
                                     "FLOAT16", "VARIANT", "GEOMETRY", "GEOGRAPHY", "an unrecognized logical type"});
constexpr int64_t kRepeated = 2;
constexpr int64_t kInt96Bytes = 12;
constexpr int kMaximumDepth = 64;
constexpr int64_t kMaximumDecimalScale = 16'383;

struct Annotation {
  LogicalType type = LogicalType::kNone;
  int64_t scale = 0;  // as in ParquetField
  bool is_unsigned = false;
  bool is_instant = true;
};

// The older way to annotate a type, by the value of ConvertedType.
Annotation convert_annotation(int64_t converted_type, int64_t decimal_scale) {
  using enum LogicalType;
  constexpr Annotation kUnsigned{.type = kInteger, .is_unsigned = true};
  const auto annotations = std::to_array<Annotation>(
      {{kString},  {kMap},     {kMap},     {kList},         {kEnum},         {kDecimal, decimal_scale},
       {kDate},    {kTime, 3}, {kTime, 6}, {kTimestamp, 3}, {kTimestamp, 6}, kUnsigned,
       kUnsigned,  kUnsigned,  kUnsigned,  {kInteger},      {kInteger},      {kInteger},
       {kInteger}, {kJson},    {kBson},    {kInterval},     {kUnknown},      {kUnknown},
       {kNull}});
  return static_cast<uint64_t>(converted_type) < annotations.size() ? annotations[converted_type]
                                                                    : Annotation{kUnknown};
}

Annotation read_annotation(const ThriftStruct& element) {
  using enum LogicalType;
  const std::optional<ThriftStruct> logical_type = element.find_struct(kLogicalTypeField);
  if (!logical_type) {
    const std::optional<int64_t> converted_type = element.find_integer(kConvertedTypeField);
    if (!converted_type) return {};
    return convert_annotation(*converted_type, element.find_integer(kScaleField).value_or(0));
  }
  const int64_t id = logical_type->get_union_id();
  const std::optional<ThriftStruct> parameters = logical_type->find_struct(id);
  if (!parameters || id <= 0 || id >= static_cast<int64_t>(kUnknown)) return {kUnknown};
  Annotation annotation{static_cast<LogicalType>(id)};
  if (annotation.type == kDecimal) annotation.scale = parameters->find_integer(1).value_or(-1);
  if (annotation.type == kInteger) annotation.is_unsigned = parameters->find_integer(2) == 0;
  if (annotation.type == kTime || annotation.type == kTimestamp) {
    const int64_t unit = parameters->find_struct(2).value_or(ThriftStruct()).get_union_id();
    if (unit < 1 || unit > 3) return {kUnknown};
    annotation.scale = 3 * unit;
    annotation.is_instant = parameters->find_integer(1) == 1;
  }
  return annotation;
}

// kUnsupported for a combination that the format does not define.
ParquetKind choose_kind(const Annotation& annotation, PhysicalType type, int64_t type_length) {
  using enum ParquetKind;
  const auto select_if = [](bool is_valid, ParquetKind kind) { return is_valid ? kind : kUnsupported; };
  const auto has_length = [&](int64_t length) {
    return type == PhysicalType::kFixedByteArray && type_length == length;
  };
  const bool is_integer = type == PhysicalType::kInt32 || type == PhysicalType::kInt64;
  const bool is_binary = type == PhysicalType::kByteArray || type == PhysicalType::kFixedByteArray;
  switch (annotation.type) {
    case LogicalType::kNone:
    case LogicalType::kNull:
      return std::array{
          kBoolean, kSigned, kSigned, kInt96, kFloat, kFloat, kBinary, kBinary}[static_cast<size_t>(type)];
    case LogicalType::kString:
    case LogicalType::kEnum:
      return select_if(is_binary, kString);
    case LogicalType::kJson:
      return select_if(is_binary, kJson);
    case LogicalType::kBson:
    case LogicalType::kGeometry:
    case LogicalType::kGeography:
      return select_if(is_binary, kBinary);
    case LogicalType::kInteger:
      return select_if(is_integer, annotation.is_unsigned ? kUnsigned : kSigned);
    case LogicalType::kDecimal:
      return select_if((is_integer || is_binary) && annotation.scale >= 0 && annotation.scale <= kMaximumDecimalScale,
                       is_integer ? kIntegerDecimal : kBinaryDecimal);
    case LogicalType::kDate:
      return select_if(type == PhysicalType::kInt32, kDate);
    case LogicalType::kTime:
      return select_if(is_integer, kTime);
    case LogicalType::kTimestamp:
      return select_if(type == PhysicalType::kInt64, kTimestamp);
    case LogicalType::kInterval:
      return select_if(has_length(12), kInterval);
    case LogicalType::kUuid:
      return select_if(has_length(16), kUuid);
    case LogicalType::kFloat16:
      return select_if(has_length(2), kFloat);
    default:
      return kUnsupported;
  }
}

// What the program that wrote a file implies about its dates and timestamps.
struct WriterTraits {
  // It counted in the Julian calendar before October 1582, and applied other offsets to time zones before 1900.
  bool has_legacy_dates = false;
  bool has_legacy_int96 = false;
  bool has_utc_session = false;
  bool has_local_int96 = false;
  bool has_infinities = false;
};

using KeyValues = std::map<std::string_view, std::string_view>;

WriterTraits identify_writer(std::string_view created_by, const KeyValues& values) {
  const auto get_value = [&](std::string_view key) { return values.contains(key) ? values.at(key) : ""; };
  const std::pair<std::string_view, std::string_view> parts =
      absl::StrSplit(get_value("org.apache.spark.version"), '.');
  std::pair version(0, 0);
  const bool has_version =
      absl::SimpleAtoi(parts.first, &version.first) && absl::SimpleAtoi(parts.second, &version.second);
  // Spark states its version only since 2.4.6, and Hive its calendar only since 3.1.3.
  const std::string_view is_proleptic = get_value("writer.date.proleptic");
  const bool is_old_java_writer = !has_version && created_by.starts_with("parquet-mr") && is_proleptic != "true";
  const bool is_old_spark = is_old_java_writer && values.contains("org.apache.spark.sql.parquet.row.metadata");
  return {.has_legacy_dates = values.contains("org.apache.spark.legacyDateTime") || is_proleptic == "false" ||
                              is_old_spark || (has_version && version < std::pair(3, 0)),
          .has_legacy_int96 = values.contains("org.apache.spark.legacyINT96") || is_old_java_writer ||
                              (has_version && version < std::pair(3, 1)),
          .has_utc_session = get_value("org.apache.spark.timeZone") == "UTC",
          .has_local_int96 = absl::StartsWithIgnoreCase(created_by, "impala"),
          .has_infinities = created_by.starts_with("DuckDB") || created_by == "sidedb"};
}

void apply_writer_traits(const WriterTraits& writer, ParquetField& field) {
  constexpr int64_t kFirstGregorianDay = absl::CivilDay(1582, 10, 15) - absl::CivilDay();
  constexpr int64_t kFirstDayOf1900 = absl::CivilDay(1900, 1, 1) - absl::CivilDay();
  field.has_infinities = writer.has_infinities;
  if (field.kind == ParquetKind::kInt96) field.is_instant = !writer.has_local_int96;
  if (field.kind == ParquetKind::kDate && writer.has_legacy_dates) field.first_certain_day = kFirstGregorianDay;
  if ((field.kind == ParquetKind::kTimestamp && field.is_instant && writer.has_legacy_dates) ||
      (field.kind == ParquetKind::kInt96 && writer.has_legacy_int96)) {
    field.first_certain_day = writer.has_utc_session ? kFirstGregorianDay : kFirstDayOf1900;
  }
}

struct SchemaNode {
  std::string name;
  bool is_repeated = false;
  Annotation annotation;
  PhysicalType type = PhysicalType::kBoolean;  // of a leaf
  int64_t type_length = 0;
  std::vector<SchemaNode> children;
};

// Turns the footer's list of elements into a tree, and writes their physical form.
class ElementReader {
 public:
  ElementReader(std::vector<std::string_view> elements, std::string& physical_elements)
      : elements_(std::move(elements)), physical_elements_(physical_elements) {}

  size_t get_read_count() const { return read_count_; }

  Result<SchemaNode> read_node(size_t child_index, int depth) {
    if (read_count_ == elements_.size()) return make_parquet_error("the schema is incomplete");
    if (depth > kMaximumDepth || read_count_ > kMaximumFieldCount) {
      return make_error(ErrorCode::kProgramLimitExceeded, "the schema has more than {} fields or {} levels",
                        kMaximumFieldCount, kMaximumDepth);
    }
    const ThriftStruct element = ThriftStruct::parse_element(elements_[read_count_++]);
    const int64_t repetition = depth == 0 ? 0 : element.find_integer(kRepetitionField).value_or(0);
    const int64_t child_count = element.find_integer(kChildCountField).value_or(0);
    const int64_t type = element.find_integer(kTypeField).value_or(-1);
    SchemaNode node{std::string(element.find_string(kNameField).value_or("")), repetition == kRepeated,
                    read_annotation(element), static_cast<PhysicalType>(type),
                    element.find_integer(kTypeLengthField).value_or(0)};
    if (repetition < 0 || repetition > kRepeated ||
        (child_count <= 0 && (type < 0 || type >= std::ssize(kPhysicalTypeNames))) ||
        (child_count <= 0 && node.type == PhysicalType::kFixedByteArray &&
         (node.type_length <= 0 || node.type_length > INT32_MAX))) {
      return make_parquet_error(fmt::format("field {:?} has no valid type", node.name));
    }
    append_integer(kRepetitionField, repetition);
    append_thrift_string(physical_elements_, kNameField, format_physical_name(child_index));
    if (child_count > 0) {
      append_integer(kChildCountField, child_count);
    } else if (node.type == PhysicalType::kInt96 || node.type == PhysicalType::kFixedByteArray) {
      append_integer(kTypeField, static_cast<int64_t>(PhysicalType::kFixedByteArray));
      append_integer(kTypeLengthField, node.type == PhysicalType::kInt96 ? kInt96Bytes : node.type_length);
    } else {
      append_integer(kTypeField, type);
    }
    end_thrift_struct(physical_elements_);
    for (int64_t i = 0; i < child_count; ++i) {
      SIDEDB_ASSIGN(SchemaNode child, read_node(i, depth + 1));
      node.children.push_back(std::move(child));
    }
    return node;
  }

 private:
  void append_integer(int64_t id, int64_t value) {
    append_thrift_integer(physical_elements_, id, ThriftType::kInt32, value);
  }

  const std::vector<std::string_view> elements_;
  std::string& physical_elements_;
  size_t read_count_ = 0;
};

ParquetField convert_field(const SchemaNode& node);

// One value of node, even if node is repeated.
ParquetField convert_value(const SchemaNode& node) {
  const LogicalType logical_type = node.annotation.type;
  const std::string_view type_name = kLogicalTypeNames[static_cast<size_t>(logical_type)];
  ParquetField field{.name = node.name, .is_collapsed = node.is_repeated && node.children.size() == 1};
  if (node.children.empty()) {
    field.kind = choose_kind(node.annotation, node.type, node.type_length);
    field.unsupported_type =
        fmt::format("{} stored as {}", type_name, kPhysicalTypeNames[static_cast<size_t>(node.type)]);
    if (node.type == PhysicalType::kFixedByteArray) field.value_bytes = node.type_length;
    if (node.type == PhysicalType::kInt96) field.value_bytes = kInt96Bytes;
    field.scale = static_cast<int>(node.annotation.scale);
    field.is_instant = node.annotation.is_instant;
    field.is_always_null = logical_type == LogicalType::kNull;
    return field;
  }
  const SchemaNode& entry = node.children.front();
  const bool has_entries = node.children.size() == 1 && entry.is_repeated;
  if (logical_type == LogicalType::kMap && has_entries && entry.children.size() == 2) {
    field.kind = ParquetKind::kMap;
    field.children = {convert_field(entry.children[0]), convert_field(entry.children[1])};
  } else if (logical_type == LogicalType::kList && has_entries) {
    // The format's rules for the lists of old writers, whose repeated field is itself the element.
    const bool is_element = entry.children.size() != 1 || entry.children[0].is_repeated || entry.name == "array" ||
                            entry.name == node.name + "_tuple";
    field.kind = ParquetKind::kList;
    field.children = {is_element ? convert_value(entry) : convert_field(entry.children[0])};
  } else {
    if (logical_type == LogicalType::kNone) field.kind = ParquetKind::kStruct;
    field.unsupported_type = fmt::format("{} stored as a group of {} fields", type_name, node.children.size());
    for (const SchemaNode& child : node.children) field.children.push_back(convert_field(child));
  }
  return field;
}

ParquetField convert_field(const SchemaNode& node) {
  if (!node.is_repeated) return convert_value(node);
  return {.name = node.name, .kind = ParquetKind::kList, .children = {convert_value(node)}, .is_collapsed = true};
}

void add_leaves(ParquetField& field, std::vector<ParquetField*>& leaves) {
  if (field.children.empty()) leaves.push_back(&field);
  for (ParquetField& child : field.children) add_leaves(child, leaves);
}

std::optional<TimeZone> find_arrow_time_zone(std::string_view name) {
  if (name == "Z") return TimeZone();
  // load_time_zone() follows POSIX, whose offsets have the opposite sign. Java writes GMT+08:00.
  const size_t sign = name.find_first_of("+-");
  const std::string_view prefix = name.substr(0, sign);
  if (prefix != name && (prefix.empty() || prefix == "GMT" || prefix == "UTC" || prefix == "UT")) {
    const auto epoch = parse_datetime(TypeId::kTimestampTz, fmt::format("2000-01-01 00:00 {}", name.substr(sign)), {});
    return epoch ? std::optional(absl::FixedTimeZone(-*epoch / kMicrosecondsPerSecond)) : std::nullopt;
  }
  const Result<TimeZone> time_zone = load_time_zone(name);
  return time_zone ? std::optional(*time_zone) : std::nullopt;
}

void apply_arrow_leaf(const ArrowLeaf& arrow, ParquetField& field) {
  if (!arrow.time_zone.empty() && field.is_instant) field.time_zone = find_arrow_time_zone(arrow.time_zone);
  if (field.kind == ParquetKind::kInt96 && arrow.is_local_timestamp) field.is_instant = false;
  if (field.kind == ParquetKind::kSigned && arrow.duration_digits) {
    field.kind = ParquetKind::kDuration;
    field.scale = *arrow.duration_digits;
  }
}

}  // namespace

Result<ParquetSchema> parse_parquet_schema(const ThriftStruct& metadata) {
  KeyValues values;
  for (const std::string_view bytes : metadata.list_elements(kKeyValuesField)) {
    const ThriftStruct entry = ThriftStruct::parse_element(bytes);
    values[entry.find_string(1).value_or("")] = entry.find_string(2).value_or("");
  }
  const WriterTraits writer = identify_writer(metadata.find_string(kCreatedByField).value_or(""), values);
  std::optional<ArrowColumns> arrow_columns =
      values.contains("ARROW:schema") ? parse_arrow_schema(values["ARROW:schema"]) : ArrowColumns();
  if (!arrow_columns) return make_parquet_error("the metadata key ARROW:schema is malformed");

  ParquetSchema schema;
  ElementReader reader(metadata.list_elements(kSchemaField), schema.physical_elements);
  SIDEDB_ASSIGN(const SchemaNode root, reader.read_node(0, 0));
  if (root.children.empty()) return make_parquet_error("the schema has no column");
  schema.element_count = reader.get_read_count();
  size_t leaf_count = 0;
  for (const SchemaNode& node : root.children) {
    ParquetColumn& column = schema.columns.emplace_back(convert_field(node), leaf_count);
    std::vector<ParquetField*> leaves;
    add_leaves(column.field, leaves);
    leaf_count += column.leaf_count = leaves.size();
    for (ParquetField* leaf : leaves) apply_writer_traits(writer, *leaf);
    const auto arrow = arrow_columns->lower_bound(node.name);
    if (arrow == arrow_columns->end() || arrow->first != node.name) continue;
    for (size_t i = 0; i < leaves.size() && arrow->second.size() == leaves.size(); ++i) {
      apply_arrow_leaf(arrow->second[i], *leaves[i]);
    }
    arrow_columns->erase(arrow);
  }
  return schema;
}

std::string format_physical_name(size_t child_index) { return fmt::format("field{}", child_index); }

Error make_parquet_error(std::string_view problem) {
  return make_error(ErrorCode::kBadCopyFileFormat, "invalid Parquet data: {}", problem);
}

}  // namespace sidedb
