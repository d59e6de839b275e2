#include "bulk_load/load_driver.h"
#include "runtime/file_system.h"
#include "simulation/cluster/clients.h"

namespace sidedb {
namespace {

constexpr auto kResumeWindow = 3s;

uint64_t draw_task_bytes(EventQueue& events) { return 2000 + events.draw_integer(20'000); }

LoadRecord draw_load(Workload& workload) {
  EventQueue& events = workload.events;
  LoadRecord load{.policy = static_cast<ConflictPolicy>(events.draw_integer(3)), .begin_time = events.get_time()};
  if (load.policy == ConflictPolicy::kKeepNewer) load.since_lsn = workload.history.observed_lsn;
  load.split_bytes = draw_task_bytes(events);
  if (load.policy != ConflictPolicy::kFail && events.draw_chance(0.5)) {
    load.mode = events.draw_chance(0.7) ? LoadMode::kUpdate : LoadMode::kDelete;
    if (load.policy == ConflictPolicy::kReplace && events.draw_chance(0.4)) load.mode = LoadMode::kReplaceTable;
  }
  const size_t first_table = events.draw_integer(kDataTableCount);
  for (size_t table = first_table; table < kDataTableCount && (table == first_table || events.draw_chance(0.5));
       ++table) {
    const bool needs_free_keys = load.policy == ConflictPolicy::kFail;
    const uint64_t key_count = needs_free_keys ? 10 : kSharedKeyCount;
    const uint64_t first_key = needs_free_keys ? events.draw_integer(kKeyCount - key_count) : 0;
    for (uint64_t count = 1 + events.draw_integer(key_count); count > 0; --count) {
      load.rows[{table, static_cast<int64_t>(first_key + events.draw_integer(key_count))}] =
          ++workload.history.last_value;
    }
  }
  return load;
}

// Writes one CSV file per table, in the order of the values, which is not that of the keys.
std::vector<LoadInput> write_input_files(const LoadRecord& load) {
  std::map<size_t, std::map<int64_t, int64_t>> keys_by_table_and_value;
  for (const auto& [key, value] : load.rows) keys_by_table_and_value[key.table][*value] = key.key;
  FileSystem& file_system = get_environment().get_file_system();
  SIDEDB_CHECK(file_system.create_directories("/input"));
  std::vector<LoadInput> inputs;
  for (const auto& [table, keys_by_value] : keys_by_table_and_value) {
    const bool is_update = load.mode == LoadMode::kUpdate;
    std::string contents = is_update ? "key,value,padding" : "key,value,padding,key_copy";
    for (const auto& [value, key] : keys_by_value) {
      contents += fmt::format("\n{},{},{}", key, value, make_padding(value));
      if (!is_update) contents += fmt::format(",{}", key);
    }
    inputs.push_back({get_table_name(table), {fmt::format("/input/{}.csv", table)}});
    SIDEDB_CHECK(replace_file(file_system, inputs.back().patterns.front(), contents + "\n"));
  }
  return inputs;
}

// Races the publish that the driver is about to request.
Task<> abort_load_soon(Workload& workload, LoadDriver& driver, size_t load_index) {
  const std::string label = std::to_string(load_index);
  const OpenLoad* open_load = workload.catalog->find_open_load(label);
  if (open_load == nullptr) co_return;
  const LoadId id = open_load->id;
  co_await sleep_for(workload.events.draw_duration(0ms, workload.events.draw_chance(0.5) ? 2ms : 30ms));
  const Status status = co_await driver.abort_load(label);
  LoadRecord& load = workload.history.loads[load_index];
  if (status) {
    load.aborted_ids.insert(id);
    workload.event_counts.add_event(ProtocolEvent::kAbortBeforePublish);
  } else if (status.has_error(ErrorCode::kObjectNotInPrerequisiteState)) {
    load.acknowledged_time = std::min(load.acknowledged_time, workload.events.get_time());
    workload.event_counts.add_event(ProtocolEvent::kAbortAfterPublish);
  }
}

std::function<void(const LoadProgress&)> make_progress_handler(Workload& workload, LoadDriver& driver,
                                                               size_t load_index) {
  return [&workload, &driver, load_index, phase = LoadPhase::kPlanning](const LoadProgress& progress) mutable {
    if (std::exchange(phase, progress.phase) == progress.phase) return;
    workload.event_counts.add_event(ProtocolEvent::kSealRequest, phase == LoadPhase::kSealing);
    if (phase != LoadPhase::kPublishing) return;
    workload.event_counts.add_event(ProtocolEvent::kPublishRequest);
    if (workload.events.draw_chance(workload.abort_probability)) spawn(abort_load_soon(workload, driver, load_index));
  };
}

// A published label must be refused once one of its tables has been recreated. Only then is refusal replaced by the
// label's result, which is checked like that of any other run.
Task<Result<LoadResult>> resolve_refused_label(LoadDriver& driver, std::string label, Error refusal) {
  SIDEDB_CO_ASSIGN(const CatalogPointer catalog, co_await driver.read_latest_catalog());
  SIDEDB_CO_ASSIGN(const auto loads, co_await driver.list_published_loads(label));
  const auto has_table = [&](MapId table) { return catalog->find_table(table) != nullptr; };
  if (loads.empty() || std::ranges::all_of(loads.at(label).tables, has_table)) co_return refusal;
  co_return LoadResult{LoadState::kAlreadyPublished, loads.at(label).row_count, loads.at(label).publish_lsn};
}

std::optional<RefusalCause> find_refusal_cause(const Error& error) {
  if (error.code == ErrorCode::kUniqueViolation) return RefusalCause::kExistingKey;
  if (error.message.find("truncated or rewritten") != std::string::npos) return RefusalCause::kReplacedTable;
  if (error.message.find("from a later extract") != std::string::npos) return RefusalCause::kLaterUpdate;
  return std::nullopt;
}

}  // namespace

Task<> run_load_client(Workload& workload, LoadDriver& driver, std::optional<size_t>& unfinished_load) {
  History& history = workload.history;
  EventQueue& events = workload.events;
  for (;; co_await sleep_for(events.draw_duration(100ms, 2s))) {
    if (history.log.empty() || (!unfinished_load && !workload.is_running)) continue;
    if (!unfinished_load) {
      unfinished_load = history.loads.size();
      history.loads.push_back(draw_load(workload));
    }
    LoadRecord& load = history.loads[*unfinished_load];
    Result<LoadResult> result = co_await driver.run_load(
        {.inputs = write_input_files(load),
         .label = std::to_string(*unfinished_load),
         .mode = load.mode,
         .policy = load.policy,
         .since_lsn = load.since_lsn,
         .resume_window = kResumeWindow,
         .report_progress = make_progress_handler(workload, driver, *unfinished_load),
         .report_notice =
             [&](std::string_view notice) {
               workload.event_counts.add_event(ProtocolEvent::kReusedWork, notice.starts_with("resuming"));
             },
         .split_bytes = events.draw_chance(0.8) ? load.split_bytes : draw_task_bytes(events),
         .partition_bytes = draw_task_bytes(events)});
    if (result.has_error(ErrorCode::kDuplicateObject)) {
      result = co_await resolve_refused_label(driver, std::to_string(*unfinished_load), result.get_error());
    }
    if (result) {
      if (result->row_count != load.rows.size() ||
          (load.acknowledged_lsn && load.acknowledged_lsn != result->publish_lsn)) {
        history.violations.push_back(fmt::format("load {} reported a wrong row count or LSN", *unfinished_load));
      }
      load.acknowledged_time = std::min(load.acknowledged_time, events.get_time());
      load.acknowledged_lsn = result->publish_lsn;
      workload.event_counts.add_event(ProtocolEvent::kRepeatedLabel, result->state == LoadState::kAlreadyPublished);
      if (events.draw_chance(0.9)) unfinished_load.reset();
    } else if (result.has_error(ErrorCode::kUndefinedTable) && workload.ddl_probability > 0) {
      continue;  // the next run loads the table that has replaced it
    } else if (!is_retryable(result.get_error().code)) {
      if (const std::optional<RefusalCause> cause = find_refusal_cause(result.get_error())) {
        load.refusal = {*cause, events.get_time()};
      } else {
        history.violations.push_back(fmt::format("load {} failed for good: {}", *unfinished_load, result.get_error()));
      }
      workload.event_counts.add_event(ProtocolEvent::kRefusedLoad);
      unfinished_load.reset();
    }
  }
}

}  // namespace sidedb
