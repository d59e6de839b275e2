#include "loader/worker/shuffle_store.h"

#include "bulk_load/formats/text_split.h"
#include "common/varint_writer.h"
#include "loader/worker/shuffle_block.h"

namespace sidedb {
namespace {

// A response ends with the block that reaches this size.
constexpr uint64_t kTargetResponseBytes = uint64_t{1} << 20;

uint64_t count_memory_bytes(const MapBlocks& blocks) {
  uint64_t memory_bytes = 0;
  for (const std::string& block : blocks) memory_bytes += sizeof(std::string) + block.size();
  return memory_bytes;
}

// Writes the blocks of one partition next to each other, so that a build task gets them with one read.
Result<std::vector<std::vector<FileExtent>>> write_by_partition(
    SpillFile& file, std::span<const std::shared_ptr<const MapBlocks>> outputs) {
  size_t partition_count = 0;
  for (const auto& blocks : outputs) partition_count = std::max(partition_count, blocks->size());
  std::vector<std::vector<FileExtent>> extents(outputs.size());
  std::string buffer;
  for (size_t partition = 0; partition < partition_count; ++partition) {
    for (size_t i = 0; i < outputs.size(); ++i) {
      if (partition >= outputs[i]->size()) continue;
      SIDEDB_ASSIGN(extents[i].emplace_back(), file.append(compress_shuffle_block((*outputs[i])[partition], buffer)));
    }
  }
  SIDEDB_TRY(file.flush());
  return extents;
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

void ShuffleStore::add_spilled_chunks(LoadId load, MapOutputId id, std::vector<SpilledChunk> chunks) {
  LoadOutputs& load_outputs = *loads_.try_emplace(load, std::make_shared<LoadOutputs>()).first->second;
  for (SpilledChunk& chunk : chunks) {
    ++id.chunk;
    load_outputs.chunks.try_emplace(id, std::move(chunk));
  }
}

bool ShuffleStore::has_room(const MapBlocks& blocks, uint64_t output_count) const {
  return resident_bytes_ + output_count * count_memory_bytes(blocks) <= budget_bytes_;
}

Task<Status> ShuffleStore::spill_largest_load() {
  const auto [load, load_outputs] =
      *std::ranges::max_element(loads_, {}, [](const auto& entry) { return entry.second->resident_bytes; });
  std::vector<Output*> outputs;
  std::vector<std::shared_ptr<const MapBlocks>> blocks;
  for (auto& [id, output] : load_outputs->outputs) {
    if (!output.resident_blocks) continue;
    outputs.push_back(&output);
    blocks.push_back(output.resident_blocks);
  }
  const uint64_t spilled_bytes = load_outputs->resident_bytes;

  if (!load_outputs->spill_file) {
    SIDEDB_CO_ASSIGN(load_outputs->spill_file,
                     co_await run_blocking(io_pool_, [&] { return SpillFile::create(directory_); }));
  }
  SpillFile& file = *load_outputs->spill_file;
  SIDEDB_CO_ASSIGN(auto extents, co_await run_blocking(io_pool_, [&] { return write_by_partition(file, blocks); }));

  for (size_t i = 0; i < outputs.size(); ++i) *outputs[i] = {.spilled_blocks = std::move(extents[i])};
  // remove_load() has subtracted the bytes if it ran meanwhile.
  if (const auto current = loads_.find(load); current != loads_.end() && current->second == load_outputs) {
    load_outputs->resident_bytes -= spilled_bytes;
    resident_bytes_ -= spilled_bytes;
  }
  co_return Ok{};
}

Task<Result<ShuffleBlocks>> ShuffleStore::read_blocks(FetchShuffleBlocks request) {
  const auto load = loads_.find(request.load);
  if (load == loads_.end()) co_return make_error(ErrorCode::kUndefinedObject, "no output of load {}", request.load);
  const std::shared_ptr<LoadOutputs> load_outputs = load->second;

  std::vector<std::string_view> resident_blocks;
  std::vector<FileExtent> extents;
  std::vector<const SpilledChunk*> chunks;
  uint64_t response_bytes = 0;
  for (const MapOutputId& id : request.outputs) {
    const auto entry = load_outputs->outputs.find(id);
    const Output* output = entry == load_outputs->outputs.end() ? nullptr : &entry->second;
    if (output && output->resident_blocks && request.partition < output->resident_blocks->size()) {
      response_bytes += resident_blocks.emplace_back((*output->resident_blocks)[request.partition]).size();
    } else if (output && request.partition < output->spilled_blocks.size()) {
      response_bytes += extents.emplace_back(output->spilled_blocks[request.partition]).size;
    } else if (const auto chunk = load_outputs->chunks.find(id);
               chunk != load_outputs->chunks.end() && request.partition < chunk->second.blocks.size()) {
      response_bytes += chunks.emplace_back(&chunk->second)->blocks[request.partition].size;
    } else {
      co_return make_error(ErrorCode::kUndefinedObject, "no partition {} of attempt {} of split {} of load {}",
                           request.partition, id.attempt, id.split, request.load);
    }
    if (response_bytes >= kTargetResponseBytes) break;
  }
  ShuffleBlocks response;
  // The message's other fields follow in the same buffer.
  response.bytes.reserve(response_bytes +
                         (resident_blocks.size() + extents.size() + chunks.size() + 4) * kMaximumVarintBytes);
  const auto append_block = [&](std::string_view block) {
    response.bytes += block;
    response.block_sizes.push_back(block.size());
  };
  std::ranges::for_each(resident_blocks, append_block);
  for (const SpilledChunk* chunk : chunks) {
    const FileExtent block = chunk->blocks[request.partition];
    SIDEDB_CO_TRY(co_await run_blocking(
        io_pool_, [&] { return append_file_bytes(response.bytes, *chunk->file, block.offset, block.size); }));
    response.block_sizes.push_back(block.size);
  }
  if (extents.empty()) co_return response;
  SIDEDB_CO_ASSIGN(const auto spilled_blocks,
                   co_await run_blocking(io_pool_, [&] { return load_outputs->spill_file->read_extents(extents); }));
  std::ranges::for_each(spilled_blocks, append_block);
  co_return response;
}

void ShuffleStore::remove_load(LoadId load) {
  auto entry = loads_.extract(load);
  if (!entry) return;
  resident_bytes_ -= entry.mapped()->resident_bytes;
  // Closing a large file blocks.
  io_pool_.post([load_outputs = std::move(entry.mapped())] {});
}

}  // namespace sidedb
