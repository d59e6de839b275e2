#include "page_server/disk_turns.h"

namespace sidedb {
namespace {

// A running scan asks a server again within this time.
constexpr Duration kScanTimeout = 3s;

}  // namespace

DiskTurns::Ticket::Ticket(DiskTurns& turns, const ScanRange& scan, TimePoint now)
    : turns_(turns), scan_(scan), wait_start_time_(now) {
  if (ScanState* state = turns.update_state(scan, now)) {
    state->is_behind = false;
    state->wait_start_time = wait_start_time_ = state->wait_start_time.value_or(now);
  }
  const auto is_later = [&](const Ticket* other) {
    return !other->read_start_time_ && other->wait_start_time_ > wait_start_time_;
  };
  position_ = turns.tickets_.insert(std::ranges::find_if(turns.tickets_, is_later), this);
}

bool DiskTurns::Ticket::try_start_read(TimePoint now) {
  if (!is_next()) return false;
  // Each scan that is left behind would repeat the read, so the waiting scans keep the share of the disk that they
  // would have then.
  const Duration pause = turns_.read_duration_ * turns_.count_scans_behind(scan_, now) / std::ssize(turns_.tickets_);
  if (now < std::min(turns_.read_end_time_ + pause, wait_start_time_ + kMaximumPause)) return false;
  read_start_time_ = now;
  return true;
}

void DiskTurns::Ticket::finish_read(TimePoint now) {
  turns_.read_end_time_ = now;
  turns_.read_duration_ = now - read_start_time_.value();
}

void DiskTurns::record_batch(const ScanRange& scan, bool is_behind, TimePoint now) {
  ScanState* state = update_state(scan, now);
  if (state == nullptr) return;
  state->is_behind = is_behind;
  state->wait_start_time.reset();
  if (!is_behind) scans_.erase(scan.scan_id);
}

DiskTurns::ScanState* DiskTurns::update_state(const ScanRange& scan, TimePoint now) {
  std::erase_if(scans_, [&](const auto& entry) { return now - entry.second.request_time > kScanTimeout; });
  if (scan.scan_id == 0) return nullptr;
  ScanState& state = scans_.try_emplace(scan.scan_id, ScanState{scan.map, scan.request.columns}).first->second;
  state.request_time = now;
  return &state;
}

int64_t DiskTurns::count_scans_behind(const ScanRange& scan, TimePoint now) const {
  return std::ranges::count_if(scans_, [&](const auto& entry) {
    const ScanState& other = entry.second;
    return other.is_behind && other.map == scan.map && now - other.request_time <= kScanTimeout &&
           std::ranges::find_first_of(other.columns, scan.request.columns) != other.columns.end();
  });
}

}  // namespace sidedb
