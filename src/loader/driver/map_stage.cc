#include "loader/driver/map_stage.h"

namespace sidedb {

MapStage::MapStage(LoadContext& context, Mode mode)
    : context_(context),
      mode_(mode),
      splits_(context.plan.splits.size()),
      partition_sizes_(context.plan.partitions.size()) {
  for (size_t i = 0; i < splits_.size(); ++i) {
    if (context.plan.splits[i].range.begin == 0) splits_[i].starts_in_quotes = false;
  }
}

Task<Status> MapStage::run(std::span<const size_t> needed_partitions) {
  while (true) {
    std::vector<Task<Status>> attempts;
    for (size_t i = 0; i < splits_.size(); ++i) {
      if (needs_attempt(i, needed_partitions)) attempts.push_back(run_attempt(i));
    }
    if (attempts.empty()) co_return Ok{};
    SIDEDB_CO_TRY(co_await run_load_tasks(context_, std::move(attempts)));
    SIDEDB_CO_TRY(co_await retry_limit_.end_round());
  }
}

std::optional<std::vector<LocatedSource>> MapStage::locate_sources(size_t partition_index) const {
  std::map<size_t, LocatedSource> sources_by_loader;
  for (uint32_t i = 0; i < splits_.size(); ++i) {
    if (!has_entries(i, partition_index)) continue;
    const SplitState& split = splits_[i];
    if (!context_.loaders->is_current(split.loader)) return std::nullopt;
    LocatedSource& source = sources_by_loader[split.loader.index];
    source.loader = split.loader;
    source.outputs.push_back({i, split.attempt});
  }
  std::vector<LocatedSource> sources;
  sources.reserve(sources_by_loader.size());
  for (auto& [index, source] : sources_by_loader) sources.push_back(std::move(source));
  return sources;
}

std::string MapStage::format_origin(const RecordOrigin& origin) const {
  if (origin.split >= splits_.size()) return fmt::format("unknown split {}", origin.split);
  const PlannedFile& file = context_.plan.files[context_.plan.splits[origin.split].file_index];
  return fmt::format("{}, line {}", file.listing.file->path, splits_[origin.split].first_line + origin.line_offset);
}

size_t MapStage::get_table_index(size_t split_index) const {
  return context_.plan.files[context_.plan.splits[split_index].file_index].table_index;
}

bool MapStage::has_entries(size_t split_index, size_t partition_index) const {
  const size_t table_index = get_table_index(split_index);
  return context_.plan.partitions[partition_index].table_index == table_index &&
         splits_[split_index].has_entries[partition_index - context_.plan.tables[table_index].first_partition];
}

bool MapStage::needs_attempt(size_t split_index, std::span<const size_t> needed_partitions) const {
  const SplitState& split = splits_[split_index];
  if (!split.text_checksum) return !split.unverified_attempt;
  return !context_.loaders->is_current(split.loader) &&
         std::ranges::any_of(needed_partitions, [&](size_t partition) { return has_entries(split_index, partition); });
}

Task<Status> MapStage::run_attempt(size_t split_index) {
  const PlannedFile& file = context_.plan.files[context_.plan.splits[split_index].file_index];
  SIDEDB_CO_ASSIGN(LoaderPool::Slot slot, co_await context_.loaders->acquire_slot(file.listing.readers));
  Semaphore::Permit memory;
  if (!context_.options.is_on_workers) {
    const SplitRange& range = context_.plan.splits[split_index].range;
    memory = co_await context_.resources.streaming_memory.acquire(range.end - range.begin);
  }
  SplitState& split = splits_[split_index];
  SIDEDB_CO_ASSIGN(auto outcome,
                   co_await task_runner_.run_task(std::move(slot), file.listing.readers, split.attempt_count,
                                                  std::bind_front(&MapStage::make_request, this, split_index)));
  auto& [loader, attempt, result] = outcome;
  if (!result) {
    if (!LoaderPool::is_task_retryable(result.get_error().code)) co_return result.get_error();
    retry_limit_.record_failure(result.get_error());
    co_return Ok{};
  }
  retry_limit_.record_success();
  context_.loaders->set_host_core_count(loader, result->host_core_count);
  split.summary = result->summary;
  split.unverified_attempt = {loader, attempt, *std::move(result)};
  co_return verify_attempts_from(split_index);
}

Task<Result<MapSplit>> MapStage::make_request(size_t split_index, uint32_t attempt) {
  MapSplit request{context_.load, {static_cast<uint32_t>(split_index), attempt}};
  request.split = context_.plan.make_input_split(split_index);
  if (mode_ == Mode::kPartitionRecords)
    request.boundaries = context_.plan.tables[get_table_index(split_index)].boundaries;
  request.shared_dictionaries = context_.plan.tables[get_table_index(split_index)].shared_dictionaries;
  request.encoding = context_.plan.shuffle_encoding;
  SplitRange& range = request.split.range;
  range.starts_in_quotes = splits_[split_index].starts_in_quotes;

  if (!context_.options.is_on_workers) {
    SIDEDB_CO_TRY(context_.check_is_running());
    Result<SplitText> text = co_await run_blocking(context_.resources.file_pool, [&]() -> Result<SplitText> {
      SIDEDB_ASSIGN(const auto file, open_local_file(get_environment().get_file_system(), *request.split.file));
      return read_split(*file, range);
    });
    // Another loader would not remove an error of the driver's own disk.
    if (!text) context_.end_load(text.get_error());
    SIDEDB_CO_ASSIGN(request.text, std::move(text));
  }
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
  if (const std::optional<RecordError>& invalid = result.record_error) {
    return make_error(invalid->error.code, "{}: {}", format_line(invalid->line_offset), invalid->error.message);
  }
  SplitState& split = splits_[split_index];
  if (split.text_checksum.value_or(result.text_checksum) != result.text_checksum ||
      context_.plan.splits[split_index].record_count.value_or(result.record_count) != result.record_count) {
    return make_error(ErrorCode::kObjectNotInPrerequisiteState, "{}: the file changed during the load", format_line(0));
  }
  split.loader = attempt.loader;
  split.attempt = attempt.number;
  if (std::exchange(split.text_checksum, result.text_checksum)) return Ok{};

  split.record_count = result.record_count;
  if (mode_ == Mode::kCountRecords) return Ok{};
  context_.progress.mapped_row_count += result.record_count;
  const size_t table_index = get_table_index(split_index);
  for (size_t i = context_.plan.tables[table_index].first_partition;
       i < partition_sizes_.size() && context_.plan.partitions[i].table_index == table_index; ++i) {
    if (split.has_entries.size() == result.partition_sizes.size()) {
      return make_error(ErrorCode::kProtocolViolation, "the result of split {} lacks partitions", split_index);
    }
    const PartitionSize& size = result.partition_sizes[split.has_entries.size()];
    partition_sizes_[i].entry_count += size.entry_count;
    partition_sizes_[i].entry_bytes += size.entry_bytes;
    split.has_entries.push_back(size.entry_count > 0);
  }
  return Ok{};
}

}  // namespace sidedb
