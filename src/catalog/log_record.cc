#include "catalog/log_record.h"

#include "common/serialization.h"

namespace sidedb {
namespace {

constexpr uint8_t kLogFormatVersion = 3;
constexpr uint8_t kFirstVersionWithTime = 2;
constexpr uint8_t kFirstVersionWithDurablePosition = 3;
constexpr size_t kChecksumOffset = 4;
constexpr size_t kVersionOffset = 8;
constexpr size_t kDurablePositionOffset = kLogRecordHeaderBytes + sizeof(int64_t);

uint32_t compute_record_checksum(std::string_view record) {
  return static_cast<uint32_t>(compute_checksum(record.substr(kVersionOffset)));
}

}  // namespace

void append_mutation(std::string& output, const Mutation& mutation) {
  append_varint(output, uint64_t{mutation.map.value} << 2 | static_cast<uint8_t>(mutation.kind));
  append_length_prefixed(output, mutation.key);
  append_length_prefixed(output, mutation.row);
}

void begin_log_record(std::string& record, std::span<const CatalogChange> changes) {
  record.assign(kVersionOffset, '\0');
  // Nothing of a term is durable before its first record, which therefore has no durable position.
  const bool starts_term = !changes.empty() && std::holds_alternative<StartTerm>(changes.front());
  append_fixed(record, starts_term ? kFirstVersionWithTime : kLogFormatVersion);
  record.resize(kDurablePositionOffset + (starts_term ? 0 : sizeof(uint64_t) + sizeof(int64_t)));
  append_length_prefixed(record, changes.empty() ? std::string() : serialize(changes));
}

void finish_log_record(std::string& record, int64_t unix_microseconds, DurablePosition durable) {
  SIDEDB_CHECK(record.size() <= kMaximumLogRecordBytes);
  store_fixed(record.data(), static_cast<uint32_t>(record.size()));
  store_fixed(record.data() + kLogRecordHeaderBytes, unix_microseconds);
  if (static_cast<uint8_t>(record[kVersionOffset]) >= kFirstVersionWithDurablePosition) {
    store_fixed(record.data() + kDurablePositionOffset, durable.lsn.value);
    store_fixed(record.data() + kDurablePositionOffset + sizeof(uint64_t), durable.unix_microseconds);
  }
  store_fixed(record.data() + kChecksumOffset, compute_record_checksum(record));
}

Result<LogRecord> parse_log_record(std::string_view bytes) {
  const size_t size = bytes.size() < kLogRecordHeaderBytes ? 0 : peek_log_record_size(bytes);
  if (size <= kLogRecordHeaderBytes || size > bytes.size()) {
    return make_error(ErrorCode::kDataCorrupted, "log record declares {} bytes; {} are available", size, bytes.size());
  }
  bytes = bytes.substr(0, size);
  if (load_fixed<uint32_t>(bytes.data() + kChecksumOffset) != compute_record_checksum(bytes)) {
    return make_error(ErrorCode::kDataCorrupted, "log record of {} bytes has a wrong checksum", size);
  }
  ByteReader reader(bytes.substr(kVersionOffset));
  const auto version = reader.read_fixed<uint8_t>();
  if (version == 0 || version > kLogFormatVersion) {
    return make_error(ErrorCode::kFeatureNotSupported, "log record has format version {}; this release reads 1 to {}",
                      version, kLogFormatVersion);
  }
  const int64_t unix_microseconds = version >= kFirstVersionWithTime ? reader.read_fixed<int64_t>() : 0;
  DurablePosition durable;
  if (version >= kFirstVersionWithDurablePosition)
    durable = {Lsn(reader.read_fixed<uint64_t>()), reader.read_fixed<int64_t>()};
  const std::string_view catalog_changes = reader.read_length_prefixed();
  if (reader.has_failed()) return make_error(ErrorCode::kDataCorrupted, "log record of {} bytes is malformed", size);
  return LogRecord{size, catalog_changes, reader.get_remaining(), unix_microseconds, durable};
}

Lsn find_term_begin(const StartTerm& start, Lsn record_lsn, std::string_view catalog_changes) {
  if (start.begin_lsn) return *start.begin_lsn;
  std::string body;
  append_length_prefixed(body, catalog_changes);
  return Lsn(record_lsn.value - kDurablePositionOffset - body.size());
}

Result<std::vector<CatalogChange>> parse_catalog_changes(std::string_view catalog_changes) {
  return deserialize<std::vector<CatalogChange>>(catalog_changes);
}

}  // namespace sidedb
