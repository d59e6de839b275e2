// Joins the parts of a transaction (catalog/transaction_part.h) for readers. Thread-safe.
#pragma once

#include "catalog/transaction_part.h"
#include "log_node/record_scanner.h"

namespace sidedb {

class TransactionAssembler {
 public:
  using Mutations = std::shared_ptr<const std::string>;

  explicit TransactionAssembler(RecordScanner& scanner) : scanner_(scanner) {}

  // The mutations that the committed final record at lsn commits. kLogTruncated if the log lacks the first part.
  Task<Result<Mutations>> assemble_mutations(TransactionPart final_part, Lsn lsn);

 private:
  RecordScanner& scanner_;
  // Readers reach a transaction together. They wait for one assembly and share it, which bounds memory and disk reads.
  Semaphore assembly_mutex_{1};
  Lsn shared_lsn_;
  std::weak_ptr<const std::string> shared_mutations_;
};

}  // namespace sidedb
