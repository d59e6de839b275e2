// Decides whether a page server can answer a read with exactly the requested state.
#pragma once

#include "page_server/replicas/replica_store.h"

namespace sidedb {

// The state that one request reads. Holding it keeps that state readable. Immutable.
class ReadSnapshot {
 public:
  explicit ReadSnapshot(const ReplicaStore& store)
      : store_(store), applied_lsn_(store.get_applied_lsn()), view_(store.get_view()) {}

  const Catalog& get_catalog() const { return *view_->catalog; }
  void count_reads(MapId map, std::string_view key, uint64_t read_count) const {
    if (const Replica* replica = view_->find_replica_of_key(map, key)) replica->request_meter->add_reads(read_count);
  }

  // The contents of the replica that has key, for a read at lsn that needs the log up to required_lsn.
  Result<const ShardView*> get_contents(MapId map, std::string_view key, Lsn lsn, Lsn required_lsn) const {
    return check_replica(view_->find_replica_of_key(map, key), map, lsn, required_lsn);
  }
  // As get_contents(), for the keys just before end.
  Result<const ShardView*> get_contents_before(MapId map, std::string_view end, Lsn lsn, Lsn required_lsn) const {
    return check_replica(view_->find_replica_before(map, end), map, lsn, required_lsn);
  }

 private:
  Result<const ShardView*> check_replica(const Replica* replica, MapId map, Lsn lsn, Lsn required_lsn) const;

  const ReplicaStore& store_;
  Lsn applied_lsn_;  // read before view_, which therefore holds everything up to it
  ServerViewPointer view_;
};

}  // namespace sidedb
