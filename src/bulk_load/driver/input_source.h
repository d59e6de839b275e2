// Where the rows of a load come from. The driver's stages know the input only through this interface.
#pragma once

#include "bulk_load/driver/load_context.h"

namespace sidedb {

// Serves one load, on the driver's loop. The methods are listed in the order of their first calls.
class InputSource {
 public:
  virtual ~InputSource() = default;

  // Finds the input and returns its fingerprint, which covers only samples of it.
  virtual Task<Result<uint64_t>> list_input(LoadContext& context) = 0;
  // Called instead of all that follow if the label is published. kDuplicateObject unless published is this load. It may
  // read the whole input.
  virtual Task<Status> check_published_load(LoadContext& context, const Catalog& /*catalog*/,
                                            const PublishedLoad& /*published*/) {
    co_return make_error(ErrorCode::kDuplicateObject, "label \"{}\" is already published", context.options.label);
  }
  // Checks the input against catalog, and returns the tables with the columns and indexes that the load writes. Called
  // before the load is opened, and again with a catalog in which it is open.
  virtual Result<std::vector<std::shared_ptr<const Table>>> bind_tables(LoadContext& context,
                                                                        const Catalog& catalog) = 0;
  // Sets the input_bytes of context.plan.tables, calls context.choose_task_sizes(), and fills context.plan.splits.
  virtual Task<Status> plan_splits(LoadContext& context) = 0;

  virtual std::vector<const NodeConfig*> list_usable_loaders(const ClusterConfig& cluster) const {
    return cluster.list_active_nodes(Role::kLoader);
  }
  // The loaders that can run a task of the split, or an empty list if all can.
  virtual std::vector<NodeName> list_readers(LoadContext& /*context*/, size_t /*split_index*/) const { return {}; }
  virtual Task<Result<LoaderPool::Slot>> acquire_slot(LoadContext& context, size_t split_index) {
    return context.loaders->acquire_slot(list_readers(context, split_index), context.plan.find_split_home(split_index));
  }
  // The input of a task of the split. Every attempt must read the same records from it.
  virtual Task<Result<SplitInput>> make_input(LoadContext& context, size_t split_index,
                                              std::optional<bool> starts_in_quotes) = 0;
  // By default a loader does it.
  virtual Task<Result<SplitSample>> sample_split(LoadContext& context, size_t split_index, SampleSize size);

  // Whether the table's own map becomes a partial index, and so may have fewer entries than the input has records.
  virtual bool fills_partial_index() const { return false; }
  // split_digests has the SplitSummary::digest of each split. nullopt if no second run can follow.
  virtual std::optional<LoadIdentity> compute_identity(const LoadContext& /*context*/,
                                                       std::span<const uint64_t> /*split_digests*/) const {
    return std::nullopt;
  }

  // Names a record in messages. line counts as PlannedSplit::first_line does.
  virtual std::string format_origin(size_t split_index, uint64_t line) const = 0;
  // May replace the error for a key that occurs twice.
  virtual Error describe_duplicate_key(Error error, std::string_view /*key_text*/) const { return error; }

 protected:
  // The caller holds a slot on loader.
  Task<Result<SplitSample>> sample_on_loader(LoadContext& context, LoaderHandle loader, size_t split_index,
                                             SampleSize size);
};

}  // namespace sidedb
