#include "primary/exported_snapshots.h"

namespace sidedb {

// The random part keeps an identifier from another primary, or a guessed one, from being valid.
std::string ExportedSnapshots::add_snapshot(ExportedSnapshot snapshot) {
  const uint64_t random = get_environment().draw_random();
  std::string identifier = fmt::format("{:08X}-{:08X}-{}", random >> 32, static_cast<uint32_t>(random),
                                       snapshot.holder->get_session_number());
  const std::scoped_lock lock(mutex_);
  snapshots_.emplace(identifier, std::move(snapshot));
  return identifier;
}

void ExportedSnapshots::remove_snapshot(const std::string& identifier) {
  const std::scoped_lock lock(mutex_);
  snapshots_.erase(identifier);
}

Result<ExportedSnapshot> ExportedSnapshots::get_snapshot(std::string_view identifier) const {
  if (identifier.find_first_not_of("0123456789ABCDEF-") != std::string_view::npos)
    return make_error(ErrorCode::kInvalidParameterValue, "invalid snapshot identifier: \"{:.100}\"", identifier);
  const std::scoped_lock lock(mutex_);
  if (const auto entry = snapshots_.find(identifier); entry != snapshots_.end()) return entry->second;
  return make_error(ErrorCode::kUndefinedObject, "snapshot \"{:.100}\" does not exist", identifier);
}

}  // namespace sidedb
