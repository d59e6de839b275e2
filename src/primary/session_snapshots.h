// The snapshots that one transaction has exported or imported. It is destroyed when that ends.
#pragma once

#include "primary/exported_snapshots.h"
#include "sql/session/snapshot_sharing.h"

namespace sidedb {

class Session;

class SessionSnapshots final : public SnapshotSharing {
 public:
  explicit SessionSnapshots(Session& session) : session_(session) {}
  SessionSnapshots(const SessionSnapshots&) = delete;
  SessionSnapshots& operator=(const SessionSnapshots&) = delete;
  ~SessionSnapshots();

  Result<std::string> export_snapshot(uint32_t last_object_id) override;
  Result<uint32_t> import_snapshot(std::string_view identifier) override;

 private:
  Session& session_;
  std::vector<std::string> exported_identifiers_;
  LockOwnerPointer imported_holder_;
};

}  // namespace sidedb
