#include "primary/rows/cache_entry.h"

namespace sidedb {

void CacheEntry::record_access(TransactionId transaction) {
  const TransactionId previous_reader = std::exchange(last_reader, transaction);
  if (previous_reader && previous_reader != transaction && frequency < kMaximumFrequency) ++frequency;
}

bool CacheEntry::revalidate(const MapState& map_state) {
  if (!valid_lsn) return false;
  if (valid_lsn >= map_state.get_publish_lsn()) return true;
  const AppliedPublish publish = map_state.get_last_publish();
  if (checked_seal_lsn != publish.seal_lsn || valid_lsn < publish.previous_publish_lsn) return false;
  if (is_in_load && publish.stamp > version.stamp) version = {std::move(staged_row), publish.stamp};
  valid_lsn = publish.stamp.visibility;
  set_load_check(Lsn(), std::nullopt);
  return true;
}

void CacheEntry::set_version(VisibleVersion new_version, Lsn lsn) {
  if (lsn < valid_lsn) return;
  version = std::move(new_version);
  valid_lsn = lsn;
}

void CacheEntry::set_load_check(Lsn seal_lsn, std::optional<RowPointer> loaded_row) {
  checked_seal_lsn = seal_lsn;
  is_in_load = loaded_row.has_value();
  staged_row = std::move(loaded_row).value_or(nullptr);
}

}  // namespace sidedb
