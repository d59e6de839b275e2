// Decides which locks of transactions conflict with the publish of a sealed load.
#pragma once

#include <set>

#include "catalog/catalog.h"
#include "sql/lock_modes.h"

namespace sidedb {

class LoadConstraints;
class LoadKeyFilters;
struct CacheEntry;
struct CorrectedRows;

// Why a transaction must end before a publish. All but the last are provisional: the publisher dismisses them if it
// can.
enum class ClaimKind : uint8_t {
  kPossibleRemoval,  // of a referenced row; the removal itself is kDefinite
  kUniqueValue,      // it conflicts only if the load has an index entry with the value
  kReferencedValue,  // a kUniqueValue that also conflicts if the transaction has locked a row that the load rewrites
  kDefinite,
};

// Immutable.
class LoadFootprint {
 public:
  // key_filters and corrected_rows may be null.
  LoadFootprint(const Catalog& catalog, OpenLoad load, const LoadConstraints& constraints,
                std::shared_ptr<const LoadKeyFilters> key_filters,
                std::shared_ptr<const CorrectedRows> corrected_rows = nullptr);

  const OpenLoad& get_load() const { return load_; }
  const std::shared_ptr<const LoadKeyFilters>& get_key_filters() const { return key_filters_; }
  // They are complete only at the publish.
  const std::shared_ptr<const CorrectedRows>& get_corrected_rows() const { return corrected_rows_; }
  // False if the load is known not to have key.
  bool may_contain(MapId table, std::string_view key) const;
  // The loaded tables and the guarded maps.
  std::vector<MapId> list_maps() const;

  // Whether the publish would change something that a lock of this mode protects. entry is valid, and checked against
  // the load.
  bool conflicts_with_lock(const CacheEntry& entry, RowLockMode mode) const;
  // Whether the load would undo a change of a referenced value that the holder of such a lock commits before the
  // publish. entry is as for conflicts_with_lock().
  bool rewrites_referenced_row(const CacheEntry& entry, RowLockMode mode) const;
  // The claim that a kUpdate lock in map makes on any key, or nullopt if map is not guarded. With such a lock a
  // transaction adds a unique value or removes a referenced one, after a check that has not seen the load.
  std::optional<ClaimKind> find_guard(MapId map) const;

 private:
  struct LoadedTable {
    std::vector<ColumnId> unique_columns;  // of all its unique indexes
    // Its constraints are checked on rows that combine the load's columns with those of later commits.
    bool has_checked_merges = false;
    bool removes_referenced_values = false;  // from one of its unique indexes
  };

  const OpenLoad load_;
  const std::shared_ptr<const LoadKeyFilters> key_filters_;
  const std::shared_ptr<const CorrectedRows> corrected_rows_;
  std::map<MapId, LoadedTable> tables_;
  std::map<MapId, ClaimKind> guards_;
  std::set<MapId> index_parents_;  // the tables with a unique index to which the load adds references
};

// False if the load does not write table, or its seal proves that it does not have key.
bool may_contain_key(const OpenLoad& load, MapId table, std::string_view key);

}  // namespace sidedb
