// Applies committed catalog changes, and moves the log's checkpoint forward as the primary allows.
#pragma once

#include "log_node/acceptor.h"
#include "log_node/record_scanner.h"

namespace sidedb {

class CatalogFollower {
 public:
  CatalogFollower(LogStore& store, RecordScanner& scanner, const Acceptor& acceptor)
      : store_(store), scanner_(scanner), acceptor_(acceptor) {}

  // Runs forever.
  Task<> follow_log();
  // Thread-safe.
  Task<Result<CatalogPointer>> wait_for_catalog(Lsn minimum_lsn, Duration timeout);

 private:
  Task<Status> apply_next_records();
  Task<Status> advance_checkpoint();
  void publish_catalog(CatalogPointer catalog, Lsn applied_lsn);

  LogStore& store_;
  RecordScanner& scanner_;
  const Acceptor& acceptor_;
  // The applied changes after the checkpoint, by record, from which the catalog of the next checkpoint is computed.
  std::map<Lsn, std::vector<CatalogChange>> changes_;
  LsnWatermark applied_watermark_;
  std::mutex mutex_;
  CatalogPointer catalog_ = std::make_shared<Catalog>();  // changed only by follow_log()
};

}  // namespace sidedb
