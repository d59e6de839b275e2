#include "archive/verification.h"

#include <algorithm>

#include "archive/log_replay.h"

namespace sidedb {
namespace {

class TimelineVerifier {
 public:
  explicit TimelineVerifier(const Timeline& timeline) : timeline_(timeline) {}

  TimelineVerdict take_verdict() { return std::move(verdict_); }

  Status verify_objects(const TimelineHead& head) {
    SIDEDB_ASSIGN(chunks_, timeline_.list_chunks());
    if (head.is_restorable()) SIDEDB_TRY(verify_positions(head));
    return verify_pending_objects(head);
  }

 private:
  static Lsn get_checkpoint_lsn(const CheckpointName& name) { return name.position.lsn; }

  Status verify_positions(const TimelineHead& head) {
    SIDEDB_ASSIGN(std::vector<CheckpointName> checkpoints, timeline_.list_checkpoints());
    std::erase_if(checkpoints, [&](const CheckpointName& name) {
      return name.position.lsn < head.first.lsn || name.position.lsn > head.last.lsn;
    });
    std::vector<Lsn> expected_positions{head.first.lsn, head.checkpoint_lsn};
    for (const CheckpointName& name : checkpoints) expected_positions.push_back(name.previous_lsn);
    for (const Lsn lsn : expected_positions) {
      if (lsn < head.first.lsn || lsn > head.last.lsn ||
          std::ranges::binary_search(checkpoints, lsn, {}, get_checkpoint_lsn))
        continue;
      const std::string name = fmt::format("{}/{:020}-*", timeline_.format_directory("checkpoints"), lsn.value);
      SIDEDB_TRY(record_damage(timeline_.archive.make_damage_error(name, "is missing")));
    }
    for (size_t i = 0; i < checkpoints.size(); ++i) {
      const bool is_last = i + 1 == checkpoints.size();
      SIDEDB_TRY(
          verify_interval(checkpoints[i], is_last ? head.last.lsn : Lsn(checkpoints[i + 1].position.lsn.value - 1)));
    }
    // A replay ends at the first damaged object.
    if (verdict_.problems.empty()) return Ok{};
    for (const ChunkName& chunk : chunks_) {
      if (chunk.end_lsn <= head.first.lsn || chunk.begin_lsn >= head.last.lsn) continue;
      SIDEDB_TRY(verify_chunk(chunk));
    }
    return Ok{};
  }

  // The log and the finished layers that positions will need once the pending images are complete.
  Status verify_pending_objects(const TimelineHead& head) {
    if (!head.log_end.lsn) return Ok{};
    Lsn lsn = head.is_restorable() || chunks_.empty() ? head.last.lsn : chunks_.front().begin_lsn;
    while (lsn < head.log_end.lsn) {
      const Result<ChunkName> chunk = timeline_.find_chunk_after(chunks_, lsn);
      SIDEDB_TRY(chunk ? verify_chunk(*chunk) : record_damage(chunk.get_error()));
      const auto next = std::ranges::upper_bound(chunks_, lsn, {}, &ChunkName::begin_lsn);
      lsn = chunk ? chunk->end_lsn : next == chunks_.end() ? head.log_end.lsn : next->begin_lsn;
    }
    SIDEDB_ASSIGN(const auto layers, timeline_.list_layer_objects());
    for (const auto& [layer, names] : layers) {
      const bool is_finished = std::ranges::count(names, timeline_.format_index_name(layer)) > 0;
      if (is_finished && layer.kind != LayerKind::kLog && layer.lsn > head.checkpoint_lsn)
        SIDEDB_TRY(is_layer_intact(layer));
    }
    return Ok{};
  }

  Status verify_chunk(const ChunkName& chunk) {
    const Result<LogChunk> contents = timeline_.archive.read_value<LogChunk>(timeline_.format_name(chunk));
    return contents ? Ok{} : record_damage(contents.get_error());
  }

  // Returns the other errors.
  Status record_damage(const Error& error) {
    if (error.code != ErrorCode::kDataCorrupted) return error;
    if (std::ranges::count(verdict_.problems, error.message) == 0) verdict_.problems.push_back(error.message);
    return Ok{};
  }

  Result<bool> is_layer_intact(const LayerId& layer) {
    const auto [entry, is_new] = intact_layers_.try_emplace(layer);
    if (is_new) {
      const Result<LayerSlice> slice = read_layer_index(timeline_, layer);
      const Status status = slice ? verify_slice(timeline_.archive, *slice) : slice.get_error();
      if (!status) SIDEDB_TRY(record_damage(status.get_error()));
      entry->second = status.is_ok();
    }
    return entry->second;
  }

  Result<bool> are_layers_intact(const ArchiveState& state) {
    bool are_intact = true;
    for (const auto& [table, layers] : state.layers) {
      for (const LayerReference& layer : layers) {
        SIDEDB_ASSIGN(const bool is_intact, is_layer_intact(layer.id));
        are_intact &= is_intact;
      }
    }
    return are_intact;
  }

  void add_interval(Lsn first, Lsn last) {
    std::vector<LsnInterval>& intervals = verdict_.restorable_intervals;
    if (intervals.empty() || intervals.back().last.value + 1 < first.value) intervals.push_back({first});
    intervals.back().last = last;
  }

  // The positions whose restore starts at checkpoint.
  Status verify_interval(const CheckpointName& checkpoint, Lsn last_lsn) {
    Result<ArchiveState> state = timeline_.archive.read_value<ArchiveState>(timeline_.format_name(checkpoint));
    if (!state) return record_damage(state.get_error());
    LogReplay replay{timeline_, chunks_, *std::move(state), /*collects_entries=*/false};
    Lsn intact_since;  // zero while a layer is damaged
    replay.check_state = [&]() -> Status {
      const Lsn lsn = replay.state.position.lsn;
      if (intact_since) add_interval(intact_since, Lsn(lsn.value - 1));
      SIDEDB_ASSIGN(const bool are_intact, are_layers_intact(replay.state));
      intact_since = are_intact ? lsn : Lsn();
      return Ok{};
    };
    SIDEDB_TRY(replay.check_state());
    if (const Status status = replay.advance_to({last_lsn, kUnlimitedTime}); !status)
      SIDEDB_TRY(record_damage(status.get_error()));
    if (intact_since) add_interval(intact_since, replay.state.position.lsn);
    return Ok{};
  }

  const Timeline& timeline_;
  std::vector<ChunkName> chunks_;
  std::map<LayerId, bool> intact_layers_;
  TimelineVerdict verdict_;
};

}  // namespace

Result<TimelineVerdict> verify_timeline(const Timeline& timeline) {
  Result<TimelineHead> head = timeline.read_head();
  if (head.has_error(ErrorCode::kDataCorrupted)) return TimelineVerdict{{head.get_error().message}};
  while (true) {
    SIDEDB_TRY(head);
    TimelineVerifier verifier(timeline);
    SIDEDB_TRY(verifier.verify_objects(*head));
    TimelineVerdict verdict = verifier.take_verdict();
    if (verdict.problems.empty()) return verdict;
    // The missing objects may have expired meanwhile. The same end keeps the next attempt shorter.
    SIDEDB_ASSIGN(const TimelineHead current, timeline.read_head());
    if (current.first == head->first) return verdict;
    head->first = current.first;
    if (head->last.lsn < current.first.lsn) head->last = current.last;
  }
}

}  // namespace sidedb
