#include "backup/revert.h"

#include "backup/undone_loads.h"
#include "bulk_load/driver/input_source.h"
#include "catalog/load_holds.h"
#include "page_client/read_lease.h"
#include "types/table_codec.h"

namespace sidedb {
namespace {

// Sizes only the memory of tasks, which spill if it is too low.
constexpr uint64_t kEstimatedRevertedRowBytes = 256;

// One split for each shard. The page servers find the load's keys, and their earlier rows.
class RevertSource final : public InputSource {
 public:
  explicit RevertSource(KeptKeyVisitor report_kept_key) : report_kept_key_(std::move(report_kept_key)) {}

  Task<Result<uint64_t>> list_input(LoadContext& /*context*/) override { co_return 0; }

  Task<Status> check_published_load(LoadContext& context, const Catalog& catalog,
                                    const PublishedLoad& published) override {
    if (published.is_revert) co_return Ok{};
    co_return co_await InputSource::check_published_load(context, catalog, published);
  }

  Result<std::vector<std::shared_ptr<const Table>>> bind_tables(LoadContext& context, const Catalog& catalog) override {
    SIDEDB_ASSIGN(const RetentionHold* hold, get_load_hold(catalog, context.options.reverted_label));
    hold_ = *hold;
    std::vector<std::shared_ptr<const Table>> tables;
    for (const MapId id : hold->definition.tables) {
      // A revert has an empty row for each deletion.
      if (tables.emplace_back(catalog.find_table(id))->columns.empty())
        return make_error(ErrorCode::kFeatureNotSupported, "table \"{}\" has no columns", tables.back()->name);
    }
    return tables;
  }

  Task<Status> plan_splits(LoadContext& context) override {
    ClusterClients& clients = context.resources.clients;
    const Lsn lsn(context.load.value);
    pin_position(clients, lsn);
    const CatalogPointer catalog = clients.get_cached_catalog();
    SIDEDB_CO_TRY(context.check_is_open(*catalog));
    SIDEDB_CO_ASSIGN(const LoadsByLabel loads, co_await read_published_loads(clients, lsn));
    const LaterLoads later_loads = find_later_loads(loads, hold_.last_lsn);
    std::vector<PlannedTable>& tables = context.plan.tables;
    for (size_t i = 0; i < tables.size(); ++i) {
      const uint64_t row_count = hold_.load->row_count / tables.size() + 1;
      tables[i].input_bytes = row_count * kEstimatedRevertedRowBytes;
      const ShardList& shards = catalog->find_map(tables[i].table->id)->shards;
      // Loaders evaluate the checks of target. The definition that has admitted the earlier rows needs none.
      const auto target = std::make_shared<Table>(*tables[i].table);
      if (target->schema_lsn <= hold_.lsn) target->checks.clear();
      const bool is_replaced = later_loads.replaced_tables.contains(target->id);
      const std::vector<UndoneLoad> undone_loads =
          find_undone_loads(*catalog, loads, context.options.reverted_label, hold_.last_lsn, target->id);
      for (const Shard& shard : shards) {
        const TableSplit split{.copy = {.source = tables[i].table, .target = target, .keeps_hidden_keys = true},
                               .number = static_cast<uint32_t>(splits_.size()),
                               .range = shard.range,
                               .lsn = lsn,
                               .estimated_row_count = row_count / shards.size(),
                               .estimated_output_bytes = tables[i].input_bytes / shards.size(),
                               .reverted_lsn = hold_.last_lsn,
                               .undone_loads = undone_loads};
        if (report_kept_key_) SIDEDB_CO_TRY(co_await report_kept_keys(clients.get_page_client(), split, is_replaced));
        if (is_replaced) continue;
        SIDEDB_CO_TRY(co_await check_no_value_has_returned(clients.get_page_client(), split, later_loads));
        SIDEDB_CO_TRY(co_await check_earlier_rows_are_held(clients.get_page_client(), split, loads));
        splits_.push_back(split);
        context.plan.splits.push_back({i, split.estimated_output_bytes});
      }
    }
    context.choose_task_sizes();
    co_return Ok{};
  }

  Task<Result<SplitInput>> make_input(LoadContext& /*context*/, size_t split_index,
                                      std::optional<bool> /*starts_in_quotes*/) override {
    co_return splits_[split_index];
  }

  // Without a sample, each shard is one partition.
  Task<Result<SplitSample>> sample_split(LoadContext& /*context*/, size_t split_index, SampleSize /*size*/) override {
    co_return SplitSample{splits_[split_index].estimated_row_count};
  }

  std::string format_origin(size_t split_index, uint64_t /*line*/) const override {
    return fmt::format("an earlier row of table \"{}\"", splits_[split_index].copy.source->name);
  }

 private:
  // Every attempt of a task must skip the same keys.
  void pin_position(ClusterClients& clients, Lsn lsn) {
    static ReadLease& lease = [&]() -> ReadLease& {
      auto* created = new ReadLease;  // lives as long as the command
      const Settings& settings = clients.get_cluster().list_nodes(Role::kPageServer).front()->settings;
      spawn(created->renew_periodically(clients.get_page_client(), settings));
      return *created;
    }();
    pin_ = lease.add_pin(lsn);
    lease.request_renewal();
  }

  Task<Status> report_kept_keys(PageClient& pages, const TableSplit& split, bool keeps_all_keys) const {
    const Table& table = *split.copy.source;
    const TableCodec codec(table);
    std::vector<Cell> cells(table.columns.size());
    for (std::optional range = split.range; range;) {
      ExportRows request{.map = table.id, .range = *range, .lsn = split.lsn, .reverted_lsn = split.reverted_lsn};
      SIDEDB_CO_ASSIGN(const RangeReadResult batch, co_await pages.export_rows(std::move(request)));
      for (const auto& [key, version] : batch.rows) {
        if (!keeps_all_keys && version.stamp.visibility <= split.reverted_lsn) continue;
        SIDEDB_CO_TRY(codec.decode_row(version.row, cells));
        report_kept_key_(table, table.primary_key.empty() ? "" : codec.get_primary_key_codec().format_key(cells));
      }
      range = batch.remaining;
    }
    co_return Ok{};
  }

  const KeptKeyVisitor report_kept_key_;
  RetentionHold hold_;
  ReadLease::Pin pin_;
  std::vector<TableSplit> splits_;
};

}  // namespace

void configure_revert(LoadOptions& options, std::string label, KeptKeyVisitor report_kept_key) {
  options.source = std::make_shared<RevertSource>(std::move(report_kept_key));
  options.label = format_revert_label(label);
  options.reverted_label = std::move(label);
  options.policy = ConflictPolicy::kKeepNewer;
}

}  // namespace sidedb
