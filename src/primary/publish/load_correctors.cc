#include "primary/publish/load_correctors.h"

#include "primary/engine_state.h"
#include "primary/publish/load_corrector.h"

namespace sidedb {

void LoadCorrectors::set_maintenance_loop(LoopState& loop) {
  event_loop_ = &get_current_loop();
  loop_state_ = &loop;
}

std::shared_ptr<LoadCorrector> LoadCorrectors::create_corrector(SharedState& shared,
                                                                std::unique_ptr<RowRecheck> recheck) {
  // Under the mutex, so a concurrent collect_commits() that misses the corrector precedes its snapshot.
  const std::scoped_lock lock(mutex_);
  auto corrector = std::make_shared<LoadCorrector>(shared, std::move(recheck), shared.sequencer.get_visible_lsn());
  labels_.emplace(corrector, "");
  return corrector;
}

void LoadCorrectors::set_label(const std::shared_ptr<LoadCorrector>& corrector, std::string label) {
  const std::scoped_lock lock(mutex_);
  labels_[corrector] = std::move(label);
}

std::shared_ptr<LoadCorrector> LoadCorrectors::find_corrector(std::string_view label) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = std::ranges::find_if(labels_, [&](const auto& candidate) { return candidate.second == label; });
  return entry == labels_.end() ? nullptr : entry->first.lock();
}

Task<Status> LoadCorrectors::count_excluded_rows(std::shared_ptr<LoadCorrector> corrector, std::string label) const {
  co_return co_await run_on_loop(*event_loop_, [&] { return corrector->count_excluded_rows(*loop_state_, label); });
}

Lsn LoadCorrectors::collect_commits() {
  std::vector<std::shared_ptr<LoadCorrector>> correctors;
  {
    const std::scoped_lock lock(mutex_);
    std::erase_if(labels_, [](const auto& entry) { return entry.first.expired(); });
    for (const auto& [corrector, label] : labels_) correctors.push_back(corrector.lock());
  }
  Lsn collected_lsn = Lsn::get_maximum();
  for (const std::shared_ptr<LoadCorrector>& corrector : correctors) {
    if (corrector) collected_lsn = std::min(collected_lsn, corrector->collect_commits());
  }
  return collected_lsn;
}

}  // namespace sidedb
