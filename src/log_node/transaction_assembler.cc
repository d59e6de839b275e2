#include "log_node/transaction_assembler.h"

namespace sidedb {

Task<Result<TransactionAssembler::Mutations>> TransactionAssembler::assemble_mutations(TransactionPart final_part,
                                                                                       Lsn lsn) {
  const Semaphore::Permit permit = co_await assembly_mutex_.acquire();
  if (Mutations shared = shared_mutations_.lock(); shared && shared_lsn_ == lsn) co_return shared;
  std::string mutations;
  mutations.reserve(std::min<uint64_t>(final_part.offset, kMaximumLogRecordBytes));
  const auto append_part = [&](Lsn record_lsn, const LogRecord& record) {
    const std::optional<TransactionPart> part = parse_transaction_part(record, record_lsn);
    if (part && part->start_lsn == final_part.start_lsn && part->offset == mutations.size()) mutations += part->bytes;
    return record_lsn < lsn;
  };
  for (Lsn scanned_lsn = final_part.start_lsn; scanned_lsn < lsn; co_await yield_to_loop()) {
    SIDEDB_CO_ASSIGN(scanned_lsn, co_await scanner_.scan_records(scanned_lsn, append_part));
  }
  if (mutations.size() != final_part.offset) {
    co_return make_error(ErrorCode::kDataCorrupted, "the transaction at LSN {} has {} bytes, but its parts have {}",
                         lsn, final_part.offset, mutations.size());
  }
  auto assembled = std::make_shared<const std::string>(std::move(mutations));
  shared_lsn_ = lsn;
  shared_mutations_ = assembled;
  co_return assembled;
}

}  // namespace sidedb
