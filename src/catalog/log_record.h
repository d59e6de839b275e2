// The format of log records. The log is their concatenation.
//
//   u32 size of the whole record | u32 checksum of all that follows it | u8 format version
//   from version 2: i64 time of the commit, in microseconds since 1970 by the primary's clock
//   from version 3: u64 and i64 of a DurablePosition
//   length-prefixed serialized catalog changes (empty if there are none)
//   mutations to the end: varint(map id << 2 | kind), length-prefixed key, length-prefixed row
//
// A record is atomic. Its catalog changes apply before its mutations. Of several mutations of one key, which only a
// publish has, the last one counts.
// A large transaction has several records; see transaction_part.h.
#pragma once

#include <span>

#include "catalog/catalog_change.h"
#include "common/bytes.h"
#include "common/result.h"
#include "common/version.h"

namespace sidedb {

constexpr size_t kLogRecordHeaderBytes = 9;
constexpr size_t kMaximumLogRecordBytes = size_t{512} << 20;

// A view.
struct Mutation {
  MapId map;
  VersionKind kind = VersionKind::kRow;
  std::string_view key;
  std::string_view row;
};

void append_mutation(std::string& output, const Mutation& mutation);

// Iterates over encoded mutations, which must outlive the reader and its results.
class MutationReader {
 public:
  explicit MutationReader(std::string_view mutations) : reader_(mutations) {}

  // Returns false at the end or at malformed bytes.
  bool read_next(Mutation& mutation) {
    if (reader_.is_at_end()) return false;
    const uint64_t tag = reader_.read_varint();
    mutation.map = MapId(static_cast<uint32_t>(tag >> 2));
    mutation.kind = static_cast<VersionKind>(tag & 3);
    mutation.key = reader_.read_length_prefixed();
    mutation.row = reader_.read_length_prefixed();
    return !reader_.has_failed();
  }

  bool has_failed() const { return reader_.has_failed(); }

 private:
  ByteReader reader_;
};

// How far the primary knew the log to be durable when it appended a record, and since when. Zero if it is unknown.
struct DurablePosition {
  Lsn lsn;
  int64_t unix_microseconds = 0;
};

// Builds a record in place: begin_log_record(), append_mutation() for each mutation, then finish_log_record().
// record is cleared first, so its capacity can be reused. unix_microseconds is a time between the request for
// the commit and the record's append, or zero if it is unknown.
void begin_log_record(std::string& record, std::span<const CatalogChange> changes = {});
void finish_log_record(std::string& record, int64_t unix_microseconds = 0, DurablePosition durable = {});

// Views into the parsed bytes.
struct LogRecord {
  size_t size = 0;
  std::string_view catalog_changes;  // serialized; empty if there are none
  std::string_view mutations;
  int64_t unix_microseconds = 0;  // zero if it is unknown
  DurablePosition durable;
};

// The size that the record at the start of bytes declares. bytes holds at least kLogRecordHeaderBytes.
inline size_t peek_log_record_size(std::string_view bytes) { return load_fixed<uint32_t>(bytes.data()); }

// Parses the record at the start of bytes. An incomplete or damaged record is kDataCorrupted; an intact one of another
// format version is kFeatureNotSupported.
Result<LogRecord> parse_log_record(std::string_view bytes);

Result<std::vector<CatalogChange>> parse_catalog_changes(std::string_view catalog_changes);
// Where the record at record_lsn begins, whose catalog_changes consist of start.
Lsn find_term_begin(const StartTerm& start, Lsn record_lsn, std::string_view catalog_changes);

}  // namespace sidedb
