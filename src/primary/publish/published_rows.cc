#include "primary/publish/published_rows.h"

#include "bulk_load/constraints/preview_reader.h"
#include "sql/constraints/table_constraints.h"

namespace sidedb {
namespace {

constexpr uint64_t kMaximumRowCount = 32'768;
constexpr uint64_t kMaximumBytes = uint64_t{8} << 20;

bool may_affect_other_load(const Catalog& catalog, const OpenLoad& load) {
  const bool is_constrained =
      std::ranges::any_of(load.begin.tables, [&](MapId table) { return has_constraints(*catalog.find_table(table)); });
  return std::ranges::any_of(catalog.open_loads, [&](const auto& entry) {
    const BeginLoad& other = entry.second.begin;
    const bool has_common_table = std::ranges::find_first_of(other.tables, load.begin.tables) != other.tables.end();
    return entry.first != load.id && (is_constrained || (has_common_table && other.policy == ConflictPolicy::kFail));
  });
}

}  // namespace

Task<Result<std::shared_ptr<const StagedRows>>> read_rows_for_other_loads(PageClient& pages, const Catalog& catalog,
                                                                          const OpenLoad& load) {
  if (load.seal.row_count > kMaximumRowCount || load.begin.mode == LoadMode::kReplaceTable ||
      !may_affect_other_load(catalog, load)) {
    co_return nullptr;
  }
  const auto rows = std::make_shared<StagedRows>();
  uint64_t size_bytes = 0;
  for (const MapId table : load.begin.tables) {
    const auto add_rows = [&](std::vector<PreviewRow>& batch) -> Task<Status> {
      for (const auto& [key, row] : batch) size_bytes += key.size() + row.size();
      if (size_bytes > kMaximumBytes) co_return Error{ErrorCode::kProgramLimitExceeded};
      std::ranges::move(batch, std::back_inserter((*rows)[table]));
      co_return Ok{};
    };
    const Status status =
        co_await read_preview_batches(pages, make_staged_rows_request(load, *catalog.find_table(table)), add_rows);
    if (size_bytes > kMaximumBytes) co_return nullptr;
    SIDEDB_CO_TRY(status);
  }
  co_return std::shared_ptr<const StagedRows>(rows);
}

}  // namespace sidedb
