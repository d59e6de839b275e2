#include "loader/worker/shuffle_store.h"

#include "common/varint_writer.h"
#include "loader/worker/shuffle_block.h"

namespace sidedb {
namespace {

// A response ends with the block that reaches this size.
constexpr uint64_t kTargetResponseBytes = uint64_t{1} << 20;
constexpr uint64_t kIndexShareDivisor = 4;

uint64_t count_memory_bytes(const MapBlocks& blocks) {
  uint64_t memory_bytes = 0;
  for (const std::string& block : blocks) memory_bytes += sizeof(std::string) + block.size();
  return memory_bytes;
}

}  // namespace

ShuffleStore::ShuffleStore(SpillDirectory& directory, Executor& io_pool, uint64_t budget_bytes)
    : directory_(directory), io_pool_(io_pool), budget_bytes_(budget_bytes) {}

Task<Status> ShuffleStore::add_output(LoadId load, MapOutputId id, MapBlocks blocks) {
  LoadOutputs& load_outputs = *loads_.try_emplace(load, std::make_shared<LoadOutputs>()).first->second;
  const uint64_t memory_bytes = count_memory_bytes(blocks);
  if (load_outputs.outputs.try_emplace(id, Output{std::make_shared<MapBlocks>(std::move(blocks))}).second) {
    load_outputs.resident_bytes += memory_bytes;
    resident_bytes_ += memory_bytes;
  }
  const Semaphore::Permit permit = co_await spill_mutex_.acquire();
  while (resident_bytes_ > budget_bytes_) SIDEDB_CO_TRY(co_await spill_largest_load());
  co_return Ok{};
}

void ShuffleStore::add_spilled_chunks(LoadId load, MapOutputId id, std::vector<SpilledRun> chunks) {
  LoadOutputs& load_outputs = *loads_.try_emplace(load, std::make_shared<LoadOutputs>()).first->second;
  for (SpilledRun& chunk : chunks) {
    ++id.chunk;
    load_outputs.outputs.try_emplace(id, Output{.run = adopt_run(load_outputs, std::move(chunk))});
  }
}

std::shared_ptr<const SpilledRun> ShuffleStore::adopt_run(LoadOutputs& load_outputs, SpilledRun run) {
  const uint64_t index_bytes = run.section_offsets.size() * sizeof(uint64_t);
  if (index_bytes_ + index_bytes > budget_bytes_ / kIndexShareDivisor) {
    run.section_offsets = std::vector<uint64_t>();
  } else {
    load_outputs.index_bytes += index_bytes;
    index_bytes_ += index_bytes;
    resident_bytes_ += index_bytes;
  }
  return std::make_shared<SpilledRun>(std::move(run));
}

bool ShuffleStore::has_room(const MapBlocks& blocks, uint64_t output_count) const {
  return resident_bytes_ + output_count * count_memory_bytes(blocks) <= budget_bytes_;
}

Task<Status> ShuffleStore::spill_largest_load() {
  const auto [load, load_outputs] =
      *std::ranges::max_element(loads_, {}, [](const auto& entry) { return entry.second->resident_bytes; });
  std::vector<Output*> outputs;
  std::vector<std::shared_ptr<const MapBlocks>> blocks;
  size_t partition_count = 0;
  for (auto& [id, output] : load_outputs->outputs) {
    if (!output.resident_blocks) continue;
    outputs.push_back(&output);
    blocks.push_back(output.resident_blocks);
    partition_count = std::max(partition_count, output.resident_blocks->size());
  }
  const uint64_t spilled_bytes = load_outputs->resident_bytes;

  const auto get_block = [&](uint32_t partition, uint32_t output_index, std::string& buffer) {
    const MapBlocks& output = *blocks[output_index];
    return partition < output.size() ? compress_shuffle_block(output[partition], buffer) : std::string_view();
  };
  SIDEDB_CO_ASSIGN(SpilledRun written_run, co_await run_blocking(io_pool_, [&] {
                     return write_spilled_run(directory_, partition_count, blocks.size(), get_block);
                   }));

  // remove_load() has subtracted the bytes if it ran meanwhile.
  if (const auto current = loads_.find(load); current == loads_.end() || current->second != load_outputs)
    co_return Ok{};
  const std::shared_ptr<const SpilledRun> run = adopt_run(*load_outputs, std::move(written_run));
  for (uint32_t i = 0; i < outputs.size(); ++i) *outputs[i] = {.run = run, .index_in_run = i};
  load_outputs->resident_bytes -= spilled_bytes;
  resident_bytes_ -= spilled_bytes;
  co_return Ok{};
}

Result<ShuffleBlocks> ShuffleStore::collect_blocks(std::span<const Output> outputs, uint32_t partition) {
  ShuffleBlocks response;
  uint64_t resident_bytes = 0;
  for (const Output& output : outputs) resident_bytes += output.run ? 0 : (*output.resident_blocks)[partition].size();
  // The message's other fields follow in the same buffer.
  response.bytes.reserve(resident_bytes + (outputs.size() + 4) * kMaximumVarintBytes);
  std::map<const SpilledRun*, SpilledSection> sections;
  for (const Output& output : outputs) {
    const size_t previous_size = response.bytes.size();
    if (previous_size >= kTargetResponseBytes) break;
    if (const SpilledRun* run = output.run.get()) {
      if (!sections.contains(run)) {
        SIDEDB_ASSIGN(sections[run], SpilledSection::read_section(*run, partition));
      }
      SIDEDB_TRY(sections[run].append_block(output.index_in_run, response.bytes));
    } else {
      response.bytes += (*output.resident_blocks)[partition];
    }
    response.block_sizes.push_back(response.bytes.size() - previous_size);
  }
  return response;
}

Task<Result<ShuffleBlocks>> ShuffleStore::read_blocks(FetchShuffleBlocks request) {
  const auto load = loads_.find(request.load);
  if (load == loads_.end()) co_return make_error(ErrorCode::kUndefinedObject, "no output of load {}", request.load);
  const auto has_partition = [&](const Output& output) {
    return request.partition < (output.run ? output.run->partition_count : output.resident_blocks->size());
  };
  std::vector<Output> outputs;
  uint64_t resident_bytes = 0;
  bool needs_disk = false;
  for (const MapOutputId& id : request.outputs) {
    const auto entry = load->second->outputs.find(id);
    if (entry == load->second->outputs.end() || !has_partition(entry->second)) {
      co_return make_error(ErrorCode::kUndefinedObject, "no partition {} of attempt {} of split {} of load {}",
                           request.partition, id.attempt, id.split, request.load);
    }
    const Output& output = outputs.emplace_back(entry->second);
    needs_disk |= output.run != nullptr;
    if (!output.run) resident_bytes += (*output.resident_blocks)[request.partition].size();
    if (resident_bytes >= kTargetResponseBytes) break;
  }
  if (!needs_disk) co_return collect_blocks(outputs, request.partition);
  co_return co_await run_blocking(io_pool_, [&] { return collect_blocks(outputs, request.partition); });
}

void ShuffleStore::remove_load(LoadId load) {
  auto entry = loads_.extract(load);
  if (!entry) return;
  resident_bytes_ -= entry.mapped()->resident_bytes + entry.mapped()->index_bytes;
  index_bytes_ -= entry.mapped()->index_bytes;
  // Closing a large file blocks.
  io_pool_.post([load_outputs = std::move(entry.mapped())] {});
}

}  // namespace sidedb
