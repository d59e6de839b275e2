#include "primary/rows/statement_views.h"

#include <algorithm>

namespace sidedb {
namespace {

WriteSetPointer copy_writes(const WriteSet& writes) {
  auto copy = std::make_shared<WriteSet>();
  for (const auto& [map, versions] : writes.get_maps()) {
    for (const auto& [key, version] : versions) SIDEDB_CHECK(copy->add_write(*map, key, version.row));
  }
  return copy;
}

Error make_copy_limit_error(uint64_t maximum_bytes) {
  Error error =
      make_error(ErrorCode::kOutOfMemory,
                 "the copies of the transaction's writes for its open cursors exceed memory_bytes ({})", maximum_bytes);
  error.hint = "Close cursors before further writes.";
  return error;
}

}  // namespace

std::shared_ptr<StatementView> StatementViews::create_view() {
  auto view = std::make_shared<View>();
  view->snapshot = snapshot_;
  views_.push_back(view);
  has_attached_view_ = true;
  return view;
}

std::shared_ptr<StatementView> StatementViews::create_snapshot_view() {
  has_open_view();  // removes the views of earlier calls
  auto view = std::make_shared<View>();
  view->snapshot = snapshot_;
  view->writes.emplace();
  views_.push_back(view);
  return view;
}

bool StatementViews::has_open_view() {
  std::erase_if(views_, [](const auto& view) { return view.expired(); });
  return !views_.empty();
}

bool StatementViews::try_enter_view(StatementView& view) {
  if (std::ranges::none_of(views_, [&](const auto& other) { return other.lock().get() == &view; })) return false;
  entered_view_ = &static_cast<View&>(view);
  swap_state(*entered_view_);
  return true;
}

void StatementViews::leave_view() { swap_state(*std::exchange(entered_view_, nullptr)); }

void StatementViews::swap_state(View& view) {
  std::swap(snapshot_, view.snapshot);
  if (view.writes) writes_.swap(*view.writes);
}

Status StatementViews::detach_views(uint64_t maximum_bytes) {
  SIDEDB_CHECK(entered_view_ == nullptr);
  if (!has_attached_view_) return Ok{};
  std::erase_if(copies_, [](const auto& copy) { return copy.expired(); });
  WriteSetPointer copy;
  for (const std::weak_ptr<View>& pointer : views_) {
    const std::shared_ptr<View> view = pointer.lock();
    if (!view || view->writes) continue;
    if (writes_ && !copy) {
      if (!copies_.empty() && get_memory_bytes() + writes_->estimate_memory_bytes() > maximum_bytes)
        return make_copy_limit_error(maximum_bytes);
      copies_.push_back(copy = copy_writes(*writes_));
    }
    view->writes = copy;
  }
  has_attached_view_ = false;
  return Ok{};
}

bool StatementViews::is_written_after_view(MapId map, std::string_view key) const {
  if (entered_view_ == nullptr || !entered_view_->writes || !*entered_view_->writes) return false;
  const RecentVersion* latest_write = (*entered_view_->writes)->find_write(map, key);
  const RecentVersion* visible_write = writes_ ? writes_->find_write(map, key) : nullptr;
  return latest_write != nullptr && (visible_write == nullptr || visible_write->row != latest_write->row);
}

uint64_t StatementViews::get_memory_bytes() const {
  uint64_t byte_count = 0;
  for (const std::weak_ptr<WriteSet>& pointer : copies_) {
    if (const WriteSetPointer copy = pointer.lock()) byte_count += copy->estimate_memory_bytes();
  }
  return byte_count;
}

}  // namespace sidedb
