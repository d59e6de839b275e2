#include "primary/part_writer.h"

#include <algorithm>

#include "catalog/transaction_part.h"
#include "primary/log_space.h"
#include "runtime/detachable_section.h"

namespace sidedb {
namespace {

std::string build_part_record(const TransactionPart& part) {
  const DetachableSection section(part.bytes.size());
  std::string record;
  begin_log_record(record);
  append_transaction_part(record, part);
  return record;
}

}  // namespace

size_t CommitPartWriter::compute_part_bytes(const Settings& settings) {
  // With its header, the largest part fits one log entry.
  constexpr uint64_t kMaximumPartBytes = uint64_t{255} << 10;
  constexpr uint64_t kMinimumPartBytes = 256;
  constexpr uint64_t kPartsPerLogFile = 128;
  return std::clamp(settings.log_file_bytes / kPartsPerLogFile, kMinimumPartBytes, kMaximumPartBytes);
}

Task<Status> CommitPartWriter::write_parts(const WriteSet& writes) {
  const size_t part_bytes = compute_part_bytes(shared_.settings);
  std::string pending;
  for (const auto& [map, versions] : writes.get_maps()) {
    for (const auto& [key, version] : versions) {
      {
        const DetachableSection section(version.row.get_memory_bytes());
        append_mutation(pending, make_mutation(*map, key, version));
      }
      size_t written_bytes = 0;
      for (; pending.size() - written_bytes >= part_bytes; written_bytes += part_bytes) {
        SIDEDB_CO_TRY(co_await write_part(std::string_view(pending).substr(written_bytes, part_bytes)));
      }
      if (written_bytes > 0) pending.erase(0, written_bytes);
      if (is_time_slice_expired()) co_await yield_to_foreground();
    }
  }
  if (pending.empty()) co_return Ok{};
  co_return co_await write_part(pending);
}

Task<Status> CommitPartWriter::write_part(std::string_view bytes) {
  // The parts of the transactions that wait for their turn come first.
  const uint64_t queued_bytes = shared_.part_permits.get_waiter_count() * compute_part_bytes(shared_.settings);
  SIDEDB_CO_TRY(co_await wait_for_log_space(shared_, owner_, queued_bytes + bytes.size()));
  // Several large transactions take turns, so that together they delay others no more than one does.
  const Semaphore::Permit permit = co_await shared_.part_permits.acquire();
  SIDEDB_CO_ASSIGN(const Lsn lsn, append_part(bytes));
  const Status status = co_await loop_.durability.wait_until_durable(lsn);
  if (status) co_return Ok{};
  co_return make_error(ErrorCode::kUnavailable, "the transaction was rolled back: {}", status.get_error().message);
}

Result<Lsn> CommitPartWriter::append_part(std::string_view bytes) {
  std::string record = build_part_record({.start_lsn = start_lsn_, .offset = size_bytes_, .bytes = bytes});
  SIDEDB_ASSIGN(const Lsn lsn, shared_.sequencer.append_record({.record = record}));
  if (!start_lsn_) start_lsn_ = Lsn(lsn.value - record.size());
  size_bytes_ += bytes.size();
  return lsn;
}

void CommitPartWriter::append_final_part(std::string& record) const {
  if (start_lsn_) append_transaction_part(record, {.start_lsn = start_lsn_, .offset = size_bytes_, .is_final = true});
}

void CommitPartWriter::discard_parts() {
  if (!start_lsn_) return;
  std::string record = build_part_record({.start_lsn = start_lsn_, .is_final = true});
  SIDEDB_CHECK(shared_.sequencer.append_record({.record = record}));
}

}  // namespace sidedb
