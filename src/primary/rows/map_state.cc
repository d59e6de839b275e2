#include "primary/rows/map_state.h"

namespace sidedb {

AppliedPublish MapState::get_last_publish() const {
  const std::scoped_lock lock(mutex_);
  return last_publish_;
}

void MapState::apply_publish(const OpenLoad& load, Lsn publish_lsn) {
  const auto bound = load.seal.key_upper_bounds.find(id_);
  recent_versions_.apply_publish(publish_lsn, bound == load.seal.key_upper_bounds.end() ? nullptr : &bound->second);
  const std::scoped_lock lock(mutex_);
  last_publish_ = {load.seal_lsn, load.get_stamp(id_, publish_lsn), get_publish_lsn(), load.begin.mode};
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
