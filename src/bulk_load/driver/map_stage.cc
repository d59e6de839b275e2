#include "bulk_load/driver/map_stage.h"

#include "bulk_load/input/input_errors.h"

namespace sidedb {
namespace {

// A task is urgent if its readers' waiting input, per loader, exceeds the mean by this factor.
constexpr double kUrgentBacklogRatio = 1.1;

}  // namespace

MapStage::MapStage(LoadContext& context, Mode mode)
    : context_(context),
      mode_(mode),
      plans_(context.plan.tables.size()),
      splits_(context.plan.splits.size()),
      partition_sizes_(context.plan.partitions.size()) {
  for (size_t i = 0; mode == Mode::kPartitionRecords && i < plans_.size(); ++i) {
    const auto plan = std::make_shared<const TablePlan>(context.plan.tables[i].shared);
    plans_[i] = std::make_shared<PlanDistributor>(*context.loaders, context.load, plan);
  }
  for (size_t i = 0; i < splits_.size(); ++i) {
    splits_[i].attempt_count = context.first_attempt;
    if (context.plan.splits[i].continues_previous) continue;
    splits_[i].starts_in_quotes = false;
    splits_[i].first_line = context.plan.splits[i].first_line;
  }
}

Task<Status> MapStage::run(std::span<const size_t> needed_partitions) {
  while (true) {
    std::vector<Task<Status>> attempts;
    for (size_t i = 0; i < splits_.size(); ++i) {
      if (needs_attempt(i, needed_partitions)) attempts.push_back(run_attempt(i));
    }
    if (attempts.empty() && rejected_record_count_ > context_.options.maximum_error_count)
      co_return make_rejection_error();
    if (attempts.empty()) co_return Ok{};
    SIDEDB_CO_TRY(co_await run_load_tasks(context_, std::move(attempts)));
    SIDEDB_CO_TRY(co_await retry_limit_.end_round());
  }
}

MapProgress MapStage::get_progress() const {
  MapProgress progress{.partition_sizes = partition_sizes_};
  for (uint32_t i = 0; i < splits_.size(); ++i) {
    const SplitState& split = splits_[i];
    if (!split.input_checksum) continue;
    progress.splits[i] = {*split.input_checksum,
                          split.record_count,
                          split.partitions,
                          context_.loaders->get_name(split.loader),
                          split.attempt,
                          split.skipped_record_count,
                          split.spilled_chunk_count};
  }
  return progress;
}

Task<Result<bool>> MapStage::restore_progress(const MapProgress& progress) {
  // The quote state of a split follows from all earlier ones.
  MapStage verification(context_, Mode::kCountRecords);
  verification.splits_.resize(progress.splits.empty() ? 0 : progress.splits.rbegin()->first + 1);
  SIDEDB_CO_TRY(co_await verification.run({}));
  for (const auto& [index, mapped] : progress.splits) {
    if (verification.splits_[index].input_checksum != mapped.input_checksum) co_return false;
  }
  for (size_t i = 0; i < verification.splits_.size(); ++i) {
    splits_[i].summary = verification.splits_[i].summary;
    SIDEDB_CO_TRY(verify_attempts_from(i));
  }
  for (const auto& [index, mapped] : progress.splits) {
    SplitState& split = splits_[index];
    split.input_checksum = mapped.input_checksum;
    split.record_count = mapped.record_count;
    split.skipped_record_count = mapped.skipped_record_count;
    split.digest = verification.splits_[index].digest;
    split.partitions = mapped.partitions;
    split.loader = context_.loaders->adopt_loader(mapped.loader);
    split.attempt = mapped.attempt;
    split.spilled_chunk_count = mapped.spilled_chunk_count;
    context_.progress.mapped_row_count += mapped.record_count;
  }
  partition_sizes_ = progress.partition_sizes;
  co_return true;
}

std::vector<uint64_t> MapStage::list_split_digests() const {
  std::vector<uint64_t> digests(splits_.size());
  std::ranges::transform(splits_, digests.begin(), &SplitState::digest);
  return digests;
}

uint64_t MapStage::count_skipped_records() const {
  uint64_t record_count = 0;
  for (const SplitState& split : splits_) record_count += split.skipped_record_count;
  return record_count;
}

std::vector<RejectedRecord> MapStage::list_rejected_records() const {
  std::vector<RejectedRecord> records;
  for (uint32_t i = 0; i < splits_.size(); ++i) {
    for (const auto& [line_offset, error] : splits_[i].rejected_records)
      records.push_back({format_origin({i, line_offset}), error});
  }
  return records;
}

std::vector<RejectedKey> MapStage::list_rejected_keys(size_t table_index, const KeyRange& range) const {
  std::vector<RejectedKey> keys;
  const auto table_keys = rejected_keys_.find(table_index);
  if (table_keys == rejected_keys_.end()) return keys;
  for (auto rejected = table_keys->second.lower_bound({range.begin});
       rejected != table_keys->second.end() && range.contains(rejected->key); ++rejected) {
    keys.push_back(*rejected);
  }
  return keys;
}

// The error of the first known invalid record. Its detail lists the next ones.
Error MapStage::make_rejection_error() const {
  const std::vector<RejectedRecord> records = list_rejected_records();
  Error error = add_location(records.front().error, records.front().location);
  const auto add_detail = [&](const std::string& line) { error.detail += (error.detail.empty() ? "" : "\n") + line; };
  if (const uint64_t limit = context_.options.maximum_error_count)
    add_detail(fmt::format("More records are invalid than --max-errors {} allows.", limit));
  for (size_t i = 1; i < std::min<size_t>(records.size(), kMaximumListedErrorCount); ++i)
    add_detail(add_location(records[i].error, records[i].location).message);
  return error;
}

std::vector<std::optional<size_t>> MapStage::list_partition_homes() const {
  // By partition: the loaders whose number of outputs differs from that of the previous partition, and by how much.
  std::vector<std::vector<std::pair<size_t, int>>> changes(partition_sizes_.size() + 1);
  for (const SplitState& split : splits_) {
    for (const auto [begin, end] : split.partitions.ranges) {
      changes[begin].emplace_back(split.loader.index, 1);
      changes[end].emplace_back(split.loader.index, -1);
    }
  }
  std::vector<std::optional<size_t>> homes(partition_sizes_.size());
  std::map<size_t, int64_t> output_counts;
  int64_t total_count = 0;
  for (size_t i = 0; i < homes.size(); ++i) {
    for (const auto& [loader_index, change] : changes[i]) {
      output_counts[loader_index] += change;
      total_count += change;
    }
    const auto home =
        std::ranges::find_if(output_counts, [&](const auto& entry) { return entry.second * 2 >= total_count; });
    if (home != output_counts.end()) homes[i] = home->first;
  }
  return homes;
}

std::optional<std::vector<LocatedSource>> MapStage::locate_sources(size_t partition_index) const {
  std::vector<LocatedSource> sources;  // by loader index
  for (uint32_t i = 0; i < splits_.size(); ++i) {
    const SplitState& split = splits_[i];
    if (!split.partitions.contains(partition_index)) continue;
    if (!context_.loaders->has_map_outputs(split.loader)) return std::nullopt;
    if (sources.size() <= split.loader.index) sources.resize(split.loader.index + 1);
    LocatedSource& source = sources[split.loader.index];
    source.loader = split.loader;
    for (uint32_t chunk = 0; chunk <= split.spilled_chunk_count; ++chunk) {
      source.outputs.push_back({i, split.attempt, chunk});
    }
  }
  std::erase_if(sources, [](const LocatedSource& source) { return source.outputs.empty(); });
  return sources;
}

std::string MapStage::format_origin(const RecordOrigin& origin) const {
  if (origin.split >= splits_.size()) return fmt::format("unknown split {}", origin.split);
  return context_.source->format_origin(origin.split, splits_[origin.split].first_line + origin.line_offset);
}

bool MapStage::needs_attempt(size_t split_index, std::span<const size_t> needed_partitions) const {
  const SplitState& split = splits_[split_index];
  if (!split.input_checksum) return !split.unverified_attempt;
  return !context_.loaders->has_map_outputs(split.loader) &&
         std::ranges::any_of(split.partitions.ranges, [&](PartitionCover::Range range) {
           const auto needed = std::ranges::lower_bound(needed_partitions, range.begin);
           return needed != needed_partitions.end() && *needed < range.end;
         });
}

Task<Result<LoaderPool::Slot>> MapStage::acquire_slot(size_t split_index) {
  const uint64_t input_bytes = context_.plan.splits[split_index].input_bytes;
  const auto backlog = waiting_bytes_.try_emplace(context_.source->list_readers(context_, split_index)).first;
  backlog->second += input_bytes;
  total_waiting_bytes_ += input_bytes;
  Result<LoaderPool::Slot> slot = co_await context_.source->acquire_slot(context_, split_index);
  const size_t reader_count = backlog->first.size();
  splits_[split_index].is_urgent = reader_count > 0 && backlog->second * context_.loader_nodes.size() >
                                                           kUrgentBacklogRatio * total_waiting_bytes_ * reader_count;
  backlog->second -= input_bytes;
  total_waiting_bytes_ -= input_bytes;
  co_return std::move(slot);
}

Task<Status> MapStage::run_attempt(size_t split_index) {
  const PlannedSplit& planned = context_.plan.splits[split_index];
  SIDEDB_CO_ASSIGN(LoaderPool::Slot slot, co_await acquire_slot(split_index));
  Semaphore::Permit memory;
  if (planned.is_sent_by_driver) memory = co_await context_.resources.streaming_memory.acquire(planned.input_bytes);
  std::vector<NodeName> readers = context_.source->list_readers(context_, split_index);
  SplitState& split = splits_[split_index];
  SIDEDB_CO_ASSIGN(auto outcome,
                   co_await task_runner_.run_task(std::move(slot), std::move(readers), split.attempt_count,
                                                  std::bind_front(&MapStage::make_request, this, split_index),
                                                  plans_[planned.table_index]));
  auto& [loader, attempt, result] = outcome;
  if (!result) {
    if (!LoaderPool::is_task_retryable(result.get_error().code)) co_return result.get_error();
    retry_limit_.record_failure(result.get_error());
    co_return Ok{};
  }
  retry_limit_.record_success();
  context_.loaders->set_host_core_count(loader, result->host_core_count);
  if (result->is_shuffle_memory_full) context_.loaders->mark_as_full(loader);
  split.summary = result->summary;
  split.unverified_attempt = {loader, attempt, *std::move(result)};
  co_return verify_attempts_from(split_index);
}

Task<Result<MapSplit>> MapStage::make_request(size_t split_index, uint32_t attempt) {
  MapSplit request{context_.load, {static_cast<uint32_t>(split_index), attempt}};
  request.is_urgent = splits_[split_index].is_urgent;
  if (const auto& plan = plans_[get_table_index(split_index)]) request.plan_hash = plan->get_plan_hash();
  SIDEDB_CO_ASSIGN(request.input,
                   co_await context_.source->make_input(context_, split_index, splits_[split_index].starts_in_quotes));
  if (auto* split = std::get_if<FileSplit>(&request.input))
    split->layout.reports_rejected_keys =
        context_.options.keeps_last_duplicate && context_.options.maximum_error_count > 0;
  co_return std::move(request);
}

// Passes the quote state and the line number along the file, as far as summaries are known.
Status MapStage::verify_attempts_from(size_t split_index) {
  for (size_t i = split_index; splits_[i].starts_in_quotes && splits_[i].summary; ++i) {
    SplitState& split = splits_[i];
    const std::optional<Attempt> attempt = std::exchange(split.unverified_attempt, std::nullopt);
    if (attempt && attempt->result.summary.starts_in_quotes == *split.starts_in_quotes) {
      SIDEDB_TRY(accept_attempt(i, *attempt));
    }
    if (i + 1 == splits_.size() || splits_[i + 1].starts_in_quotes) break;
    splits_[i + 1].starts_in_quotes = *split.starts_in_quotes != split.summary->has_odd_quote_count;
    splits_[i + 1].first_line = split.first_line + split.summary->line_count;
  }
  return Ok{};
}

Status MapStage::accept_attempt(size_t split_index, const Attempt& attempt) {
  const MapResult& result = attempt.result;
  const auto format_line = [&](uint64_t line_offset) {
    return format_origin({static_cast<uint32_t>(split_index), line_offset});
  };
  SplitState& split = splits_[split_index];
  if (!split.input_checksum) {
    split.rejected_records = result.rejected_records;
    rejected_record_count_ += result.rejected_records.size();
    rejected_keys_[get_table_index(split_index)].insert(result.rejected_keys.begin(), result.rejected_keys.end());
  }
  if (const std::optional<RecordError>& invalid = result.record_error) {
    // Below the limit, it is a record that cannot be skipped, because its boundaries or its key are unknown.
    if (rejected_record_count_ < context_.options.maximum_error_count)
      return add_location(invalid->error, format_line(invalid->line_offset));
    split.rejected_records.push_back(*invalid);
    return make_rejection_error();
  }
  if (rejected_record_count_ > context_.options.get_collected_error_count()) return make_rejection_error();
  if (split.input_checksum.value_or(result.input_checksum) != result.input_checksum ||
      context_.plan.splits[split_index].maximum_record_count.value_or(result.record_count) < result.record_count) {
    return make_error(ErrorCode::kObjectNotInPrerequisiteState, "{}: the file changed during the load", format_line(0));
  }
  split.loader = attempt.loader;
  split.attempt = attempt.number;
  split.spilled_chunk_count = result.spilled_chunk_count;
  if (std::exchange(split.input_checksum, result.input_checksum)) return Ok{};

  split.record_count = result.record_count;
  split.skipped_record_count = result.skipped_record_count;
  split.digest = result.summary.digest;
  if (mode_ == Mode::kCountRecords) return Ok{};
  context_.progress.mapped_row_count += result.record_count;
  const size_t table_index = get_table_index(split_index);
  size_t partition_count = 0;
  for (size_t i = context_.plan.tables[table_index].first_partition;
       i < partition_sizes_.size() && context_.plan.partitions[i].table_index == table_index; ++i) {
    if (partition_count == result.partition_sizes.size()) {
      return make_error(ErrorCode::kProtocolViolation, "the result of split {} lacks partitions", split_index);
    }
    const PartitionSize& size = result.partition_sizes[partition_count];
    partition_sizes_[i].entry_count += size.entry_count;
    partition_sizes_[i].entry_bytes += size.entry_bytes;
    ++partition_count;
  }
  split.partitions = PartitionCover::cover_entries(std::span(result.partition_sizes).first(partition_count),
                                                   context_.plan.tables[table_index].first_partition);
  return Ok{};
}

}  // namespace sidedb
