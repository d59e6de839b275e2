#include "primary/rows/cache_entry.h"

#include "common/row_update.h"
#include "primary/publish/corrected_rows.h"
#include "primary/publish/load_key_filters.h"

namespace sidedb {
namespace {

void apply_loaded_row(const AppliedPublish& publish, RowPointer loaded_row, VisibleVersion& version) {
  if (publish.stamp <= version.stamp) return;
  if (publish.mode == LoadMode::kUpdate) {
    if (version.row) version = {RowPointer(update_row_columns(*version.row, *loaded_row)), publish.stamp};
  } else if (publish.mode == LoadMode::kReplaceTable && !loaded_row) {
    if (version.row) version = {nullptr, make_replacement_stamp(publish.stamp.visibility)};
  } else if (loaded_row || version.row || publish.is_keep_newer) {
    // Under keep-newer, a delete load always leaves a tombstone for a key without a row.
    version = {std::move(loaded_row), publish.stamp};
  }
}

// Whether page servers may give a key without a row a tombstone that apply_loaded_row() does not. Its precedence
// decides whether a later load inserts the key.
bool may_leave_tombstone(const AppliedPublish& publish) {
  return publish.mode == (publish.is_keep_newer ? LoadMode::kUpdate : LoadMode::kDelete);
}

}  // namespace

void CacheEntry::record_access(TransactionId transaction) {
  const TransactionId previous_reader = std::exchange(last_reader, transaction);
  if (previous_reader && previous_reader != transaction && frequency < kMaximumFrequency) ++frequency;
}

bool CacheEntry::revalidate(const MapState& map_state) {
  if (!valid_lsn) return false;
  while (valid_lsn < map_state.get_publish_lsn()) {
    const AppliedPublish publish = map_state.find_publish_after(valid_lsn);
    if (valid_lsn < publish.previous_publish_lsn) return false;
    const auto apply_row = [&](RowPointer loaded_row) {
      VisibleVersion published = version;
      apply_loaded_row(publish, std::move(loaded_row), published);
      advance_version(std::move(published));
    };
    if (checked_seal_lsn == publish.seal_lsn) {
      if (is_in_load && publish.corrected_after_lsn) {
        const std::shared_ptr<const CorrectedRows> corrected = publish.corrected_rows.lock();
        const bool is_unchanged = version.row && version.stamp.visibility <= publish.corrected_after_lsn;
        if (!corrected && !is_unchanged) return false;
        if (const RowPointer* row = is_unchanged ? nullptr : corrected->find_row(key)) {
          advance_version({*row, {publish.stamp.visibility, publish.stamp.visibility}});
          is_in_load = false;
        }
      }
      if (is_in_load && !version.row && may_leave_tombstone(publish)) return false;
      if (is_in_load) apply_row(std::move(staged_row));
      clear_load_check();
    } else {
      const LoadKeyFiltersPointer filters = publish.key_filters.lock();
      if (!filters || filters->may_contain(map, key)) return false;
      if (publish.mode == LoadMode::kReplaceTable) apply_row(nullptr);
    }
    valid_lsn = publish.stamp.visibility;
  }
  return true;
}

void CacheEntry::advance_version(VisibleVersion next_version) {
  if (!version.row) insertion_lsn = next_version.stamp.visibility;
  version = std::move(next_version);
}

void CacheEntry::set_version(VisibleVersion new_version, Lsn lsn) {
  if (lsn < valid_lsn) return;
  version = std::move(new_version);
  valid_lsn = lsn;
  insertion_lsn = version.stamp.visibility;
}

void CacheEntry::clear_load_check() {
  checked_seal_lsn = Lsn();
  is_in_load = false;
  staged_row = nullptr;
}

void CacheEntry::set_load_check(const OpenLoad& load, std::optional<RowPointer> loaded_row) {
  checked_seal_lsn = load.seal_lsn;
  is_in_load =
      loaded_row || (load.begin.mode == LoadMode::kReplaceTable && std::ranges::count(load.begin.tables, map) > 0);
  staged_row = std::move(loaded_row).value_or(nullptr);
}

RowPointer CacheEntry::compute_published_row(const OpenLoad& load) const {
  VisibleVersion published = version;
  apply_loaded_row({.stamp = load.get_stamp(map, Lsn::get_maximum()),
                    .mode = load.begin.mode,
                    .is_keep_newer = load.begin.policy == ConflictPolicy::kKeepNewer},
                   staged_row, published);
  return std::move(published.row);
}

}  // namespace sidedb
