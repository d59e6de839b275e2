#include "log_node/record_scanner.h"

namespace sidedb {
namespace {

constexpr size_t kReadBytes = size_t{1} << 20;

// The bytes of the committed record that starts with the fragment first_entry.
Task<Result<std::string>> assemble_record(LogStore& store, const LogEntry& first_entry) {
  std::string record = first_entry.bytes;
  if (record.size() >= kLogRecordHeaderBytes) {
    record.reserve(std::min(peek_log_record_size(record), kMaximumLogRecordBytes));
  }
  for (;; co_await yield_to_loop()) {
    const Lsn next_lsn(first_entry.start_lsn.value + record.size());
    SIDEDB_CO_ASSIGN(const LogEntries entries, co_await store.read_entries(next_lsn, kReadBytes));
    if (entries.empty())
      co_return make_error(ErrorCode::kDataCorrupted, "the log ends inside a record at {}", next_lsn);
    for (const LogEntryPointer& entry : entries) {
      record += entry->bytes;
      if (entry->ends_record()) co_return record;
    }
  }
}

}  // namespace

Task<Result<RecordScanner::AssembledRecord>> RecordScanner::get_assembled_record(const LogEntry& first_entry) {
  const Semaphore::Permit permit = co_await assembly_mutex_.acquire();
  AssembledRecord record = std::exchange(shared_record_, nullptr);
  if (!record || shared_start_lsn_ != first_entry.start_lsn) {
    record.reset();
    SIDEDB_CO_ASSIGN(std::string bytes, co_await assemble_record(store_, first_entry));
    record = std::make_shared<const std::string>(std::move(bytes));
    shared_start_lsn_ = first_entry.start_lsn;
  }
  if (assembly_mutex_.get_waiter_count() > 0) shared_record_ = record;
  co_return record;
}

Task<Result<Lsn>> RecordScanner::scan_records(Lsn from_lsn, absl::FunctionRef<bool(Lsn, const LogRecord&)> visit_record,
                                              std::optional<Lsn> end_lsn) {
  const Lsn limit_lsn = end_lsn.value_or(store_.get_commit_watermark().get_lsn());
  if (from_lsn >= limit_lsn) co_return from_lsn;
  SIDEDB_CO_ASSIGN(const LogEntries entries, co_await store_.read_entries(from_lsn, kReadBytes));
  Lsn lsn = from_lsn;
  for (const LogEntryPointer& entry : entries) {
    if (lsn >= limit_lsn) break;
    AssembledRecord assembled_record;
    std::string_view bytes = entry->bytes;
    if (!entry->ends_record()) {
      SIDEDB_CO_ASSIGN(assembled_record, co_await get_assembled_record(*entry));
      bytes = *assembled_record;
    }
    if (lsn < entry->start_lsn || lsn.value - entry->start_lsn.value > bytes.size()) {
      co_return make_error(ErrorCode::kDataCorrupted, "LSN {} is outside the log entry at {}", lsn, entry->start_lsn);
    }
    for (bytes.remove_prefix(lsn.value - entry->start_lsn.value); !bytes.empty();) {
      SIDEDB_CO_ASSIGN(const LogRecord record, parse_log_record(bytes));
      bytes.remove_prefix(record.size);
      lsn.value += record.size;
      if (bytes.empty()) lsn = std::max(lsn, entry->boundary_lsn);  // it differs after a SkipPositions
      if (!visit_record(lsn, record)) co_return lsn;
    }
    if (!entry->ends_record()) break;
  }
  co_return lsn;
}

}  // namespace sidedb
