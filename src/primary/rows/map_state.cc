#include "primary/rows/map_state.h"

namespace sidedb {

AppliedPublish MapState::find_publish_after(Lsn lsn) const {
  const std::scoped_lock lock(mutex_);
  return *std::ranges::upper_bound(publishes_, lsn, {}, [](const auto& publish) { return publish.stamp.visibility; });
}

void MapState::apply_publish(const OpenLoad& load, Lsn publish_lsn) {
  const auto bound = load.seal.key_upper_bounds.find(id_);
  recent_versions_.apply_publish(publish_lsn, bound == load.seal.key_upper_bounds.end() ? nullptr : &bound->second);
  const std::scoped_lock lock(mutex_);
  if (publishes_.size() == kMaximumPublishCount) publishes_.erase(publishes_.begin());
  publishes_.push_back({load.seal_lsn, load.get_stamp(id_, publish_lsn), get_publish_lsn(), load.begin.mode});
  publishes_.back().is_keep_newer = load.begin.policy == ConflictPolicy::kKeepNewer;
  if (load.begin.is_corrected) publishes_.back().corrected_after_lsn = load.begin.snapshot_lsn;
  if (staged_publish_ && staged_publish_->get_load().seal_lsn == load.seal_lsn && !is_index()) {
    publishes_.back().key_filters = staged_publish_->get_footprint().get_key_filters();
    publishes_.back().corrected_rows = staged_publish_->get_footprint().get_corrected_rows();
  }
  row_miss_count_ = 0;
  publish_lsn_.store(publish_lsn, std::memory_order_release);
}

std::shared_ptr<StagedPublish> MapState::get_staged_publish() const {
  if (!has_staged_publish_) return nullptr;
  const std::scoped_lock lock(mutex_);
  return staged_publish_ && staged_publish_->get_phase() != PublishPhase::kFinished ? staged_publish_ : nullptr;
}

void MapState::set_staged_publish(std::shared_ptr<StagedPublish> publish) {
  const std::scoped_lock lock(mutex_);
  has_staged_publish_ = publish != nullptr;
  staged_publish_ = std::move(publish);
}

}  // namespace sidedb
