// A committed log in memory, which the test writes directly. For the simulator's single thread only.
#pragma once

#include "catalog/log_record.h"
#include "log_client/log_reader.h"

namespace sidedb {

class FakeLog {
 public:
  // Returns the record's LSN, or the error of a change that does not apply.
  Result<Lsn> append_record(const std::vector<CatalogChange>& changes, const std::vector<Mutation>& mutations = {});
  // Drops the records up to lsn, which is a record boundary.
  void truncate_before(Lsn lsn) { begin_lsn_ = std::max(begin_lsn_, lsn); }
  // While it is set, the readers of server receive nothing.
  void set_stalled(const NodeName& server, bool is_stalled) { is_stalled_[server] = is_stalled; }

  // While it is set, no starting server is confirmed.
  void set_unavailable(bool is_unavailable) { is_unavailable_ = is_unavailable; }

  Lsn get_end_lsn() const { return records_.rbegin()->first; }
  const Catalog& get_catalog() const { return *records_.rbegin()->second.catalog; }
  std::unique_ptr<LogReader> create_reader(const NodeName& server);

 private:
  class Reader;

  struct Record {
    std::string bytes;
    CatalogPointer catalog;
  };

  std::map<Lsn, Record> records_{{Lsn(), {"", std::make_shared<Catalog>()}}};
  Lsn begin_lsn_;
  bool is_unavailable_ = false;
  std::map<NodeName, bool> is_stalled_;
};

}  // namespace sidedb
