// The snapshots of pg_export_snapshot(). Thread-safe.
#pragma once

#include "primary/locks/lock_owner.h"

namespace sidedb {

struct ExportedSnapshot {
  // It has the snapshot, so the history stays while the exporter or an importer refers to it. A snapshot that moved
  // between their own owners could escape a concurrent LockOwnerRegistry::visit_owners().
  LockOwnerPointer holder;
  ObjectId database;
  uint32_t last_object_id = 0;
};

class ExportedSnapshots {
 public:
  // Returns a new identifier.
  std::string add_snapshot(ExportedSnapshot snapshot);
  void remove_snapshot(const std::string& identifier);
  Result<ExportedSnapshot> get_snapshot(std::string_view identifier) const;

 private:
  mutable std::mutex mutex_;
  std::map<std::string, ExportedSnapshot, std::less<>> snapshots_;
};

}  // namespace sidedb
