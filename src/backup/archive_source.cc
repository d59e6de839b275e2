#include "backup/archive_source.h"

#include "bulk_load/driver/input_source.h"
#include "bulk_load/memory_budget.h"

namespace sidedb {
namespace {

constexpr uint64_t kEstimatedIndexKeyBytes = 24;

class ArchiveSource final : public InputSource {
 public:
  ArchiveSource(TableCopy copy, std::string url, std::vector<LayerSlice> slices)
      : copy_(std::move(copy)), url_(std::move(url)), slices_(std::move(slices)) {}

  Task<Result<uint64_t>> list_input(LoadContext& /*context*/) override { co_return copy_.target->id.value; }

  // The label names the target and the position.
  Task<Status> check_published_load(LoadContext& /*context*/, const Catalog& /*catalog*/,
                                    const PublishedLoad& /*published*/) override {
    co_return Ok{};
  }

  Result<std::vector<std::shared_ptr<const Table>>> bind_tables(LoadContext& context, const Catalog& catalog) override {
    const std::shared_ptr<const Table> current = catalog.find_table(copy_.target->id);
    if (!current || current->schema_lsn != copy_.target->schema_lsn) return context.make_aborted_error();
    return std::vector{copy_.target};
  }

  Task<Status> plan_splits(LoadContext& context) override {
    std::vector<const LayerBlock*> blocks;
    for (const LayerSlice& slice : slices_) {
      for (const LayerBlock& block : slice.blocks) blocks.push_back(&block);
    }
    std::ranges::sort(blocks, {}, &LayerBlock::first_key);
    for (const LayerBlock* block : blocks) context.plan.tables.front().input_bytes += estimate_output_bytes(*block);
    const uint64_t split_bytes = context.choose_task_sizes();
    splits_.push_back({copy_});
    for (const LayerBlock* block : blocks) {
      if (splits_.back().estimated_output_bytes >= split_bytes && block->first_key > splits_.back().range.begin) {
        splits_.back().range.end = block->first_key;
        splits_.push_back({copy_, static_cast<uint32_t>(splits_.size()), {block->first_key}});
      }
      splits_.back().estimated_row_count += block->entry_count;
      splits_.back().estimated_output_bytes += estimate_output_bytes(*block);
    }
    for (const TableSplit& split : splits_)
      context.plan.splits.push_back({.input_bytes = split.estimated_output_bytes});
    co_return Ok{};
  }

  Task<Result<SplitInput>> make_input(LoadContext& /*context*/, size_t split_index,
                                      std::optional<bool> /*starts_in_quotes*/) override {
    ArchiveSplit split{splits_[split_index], url_};
    for (const LayerSlice& slice : slices_) split.slices.push_back(select_blocks(slice, split.table.range));
    co_return split;
  }

  std::string format_origin(size_t /*split_index*/, uint64_t /*line*/) const override {
    return fmt::format("archived table \"{}\"", copy_.source->name);
  }

 private:
  uint64_t estimate_output_bytes(const LayerBlock& block) const {
    const uint64_t index_bytes = copy_.target->indexes.size() * (kSortBytesPerEntry + kEstimatedIndexKeyBytes);
    return block.entry_bytes + block.entry_count * (kSortBytesPerEntry + index_bytes);
  }

  const TableCopy copy_;
  const std::string url_;
  const std::vector<LayerSlice> slices_;
  std::vector<TableSplit> splits_;
};

}  // namespace

std::shared_ptr<InputSource> create_archive_source(TableCopy copy, std::string url, std::vector<LayerSlice> slices) {
  return std::make_shared<ArchiveSource>(std::move(copy), std::move(url), std::move(slices));
}

}  // namespace sidedb
