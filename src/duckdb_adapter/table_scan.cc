#include "duckdb_adapter/table_scan.h"

#include <duckdb/main/config.hpp>
#include <duckdb/optimizer/optimizer_extension.hpp>
#include <duckdb/planner/operator/logical_get.hpp>
#include <numeric>

#include "duckdb_adapter/column_bounds.h"
#include "duckdb_adapter/column_converter.h"
#include "duckdb_adapter/column_filter.h"
#include "duckdb_adapter/errors.h"
#include "duckdb_adapter/nan_handling.h"
#include "duckdb_adapter/query_state.h"
#include "duckdb_adapter/type_mapping.h"
#include "runtime/bulk_pacing.h"
#include "sql/parser/parse_nodes.h"
#include "sql/statistics/table_statistics.h"

namespace sidedb {
namespace {

using duckdb::ClientContext;

// How soon a thread that waits for a batch notices an interrupt. A machine may have thousands of such threads.
constexpr Duration kInterruptPollInterval = 400ms;
// A block of this many rows makes a chunk by itself, in which a constant column is a constant vector.
constexpr size_t kMinimumWholeChunkRows = STANDARD_VECTOR_SIZE / 2;
constexpr auto kAllRows = [] {
  std::array<uint32_t, kMaximumBlockRows> rows{};
  std::iota(rows.begin(), rows.end(), 0);
  return rows;
}();

using KeyFilters = std::vector<std::pair<size_t, std::shared_ptr<const JoinKeySet>>>;

struct TableBinding : duckdb::TableFunctionData {
  std::shared_ptr<const Table> table;
  std::vector<KeyRange> ranges{KeyRange()};
  KeyFilters key_filters;  // by position in the table
  uint64_t estimated_row_count = 0;
  TableStatisticsPointer statistics;  // may be null
  std::shared_ptr<DecimalScan> progress = std::make_shared<DecimalScan>();
};

// One scan, shared by its threads. A column index is a position in `columns`, and in ScanRequest::columns.
struct SharedScan : duckdb::GlobalTableFunctionState {
  duckdb::idx_t MaxThreads() const override { return MAX_THREADS; }

  std::vector<const Column*> columns;
  // The column index of each output vector; nullopt for the placeholder of a query that needs no column.
  std::vector<std::optional<size_t>> outputs;
  std::vector<std::pair<size_t, const duckdb::TableFilter*>> filters;
  KeyFilters key_filters;
  std::unique_ptr<BatchStream> batches;
  DecimalScan* progress = nullptr;
};

// One thread's part of a scan. It filters block by block, and decodes the output columns only for the remaining rows.
class ScanThread : public duckdb::LocalTableFunctionState {
 public:
  ScanThread(ClientContext& context, const SharedScan& scan)
      : context_(context), scan_(scan), cells_(scan.columns.size()) {
    ++scan.progress->unfinished_thread_count;
    scan.progress->has_started = true;
    const auto get_type = [&](size_t column) {
      return get_logical_type(get_scanned_type(QueryState::get_request(context), *scan.columns[column]));
    };
    for (const auto& [column, filter] : scan.filters) {
      filters_.push_back({column, create_column_filter(context, *scan.columns[column], get_type(column), *filter)});
    }
    for (const auto& [column, keys] : scan.key_filters) filters_.push_back({column, create_key_filter(*keys)});
    for (size_t i = 0; i < scan.outputs.size(); ++i) {
      if (const auto column = scan.outputs[i])
        outputs_.push_back({*column, i, VectorBuilder(scan.columns[*column]->type, get_type(*column))});
    }
  }

  // Leaves chunk empty only at the end of the scan. A chunk takes rows of one batch, which bounds the bytes of its
  // strings.
  void fill_chunk(duckdb::DataChunk& chunk) {
    size_t row_count = 0;
    while ((!rows_.empty() || select_next_rows()) && row_count + rows_.size() <= STANDARD_VECTOR_SIZE) {
      if (std::exchange(is_new_batch_, false) && row_count > 0) break;
      const bool is_whole_chunk = row_count == 0 && rows_.size() >= kMinimumWholeChunkRows;
      for (Output& output : outputs_) {
        duckdb::Vector& vector = chunk.data[output.vector_index];
        if (const auto constant = is_whole_chunk ? batch_->find_constant(block_, output.column) : std::nullopt) {
          output.builder.set_constant(*constant, vector);
        } else {
          output.builder.append_cells(decode_rows(output.column), rows_.size(), vector, row_count);
        }
      }
      row_count += rows_.size();
      rows_.clear();
      if (is_whole_chunk) break;
    }
    for (Output& output : outputs_) output.builder.finish_vector(chunk.data[output.vector_index], row_count);
    chunk.SetCardinality(row_count);
    if (row_count == 0) --scan_.progress->unfinished_thread_count;
  }

 private:
  // Screening all rows of a block costs less than decoding more than one in this many.
  static constexpr size_t kScreenedRowsPerDecodedRow = 5;

  struct Filter {
    size_t column;
    std::unique_ptr<ColumnFilter> evaluator;
  };
  struct Output {
    size_t column;
    size_t vector_index;
    VectorBuilder builder;
  };
  struct Cells {
    DecodedColumn decoded;
    size_t row_count = 0;  // rows_.size() when it was decoded from the current block, or 0
  };

  // Moves to the next block with rows that pass the filters. Returns false if there is none.
  bool select_next_rows() {
    while (rows_.empty()) {
      pace_bulk_thread();
      ++block_;
      while (!batch_ || block_ >= batch_->get_block_count()) {
        if (!read_next_batch()) return false;
      }
      rows_.assign(kAllRows.begin(), kAllRows.begin() + batch_->get_row_count(block_));
      located_row_count_ = 0;
      for (Cells& cells : cells_) cells.row_count = 0;
      for (const Filter& filter : filters_) {
        if (!rows_.empty() && filter.evaluator->is_worthwhile()) apply_filter(filter);
      }
      std::ranges::sort(filters_, {}, [](const Filter& filter) { return filter.evaluator->estimate_removal_cost(); });
    }
    return true;
  }

  void apply_filter(const Filter& filter) {
    const size_t tested_count = rows_.size();
    CellFilter* const cell_filter = filter.evaluator->find_cell_filter();
    if (cell_filter != nullptr && cell_filter->has_substring() &&
        tested_count * kScreenedRowsPerDecodedRow >= batch_->get_row_count(block_)) {
      uint8_t flags[kMaximumBlockRows];
      get_or_throw(batch_->screen_rows(block_, filter.column, *cell_filter, flags));
      rows_.resize(retain_rows(std::span(rows_), [&](size_t i) { return flags[rows_[i]]; }));
    }
    if (!rows_.empty()) filter.evaluator->filter_rows(decode_rows(filter.column), rows_, tested_count);
  }

  bool read_next_batch() {
    batch_.reset();
    block_ = 0;
    is_new_batch_ = true;
    const BulkThreadWait wait;
    while (!context_.interrupted) {
      if (std::optional<Result<ScanBatchPointer>> batch = scan_.batches->read_batch(kInterruptPollInterval)) {
        batch_ = get_or_throw(*std::move(batch));
        return batch_ != nullptr;
      }
    }
    throw duckdb::InterruptException();
  }

  DecodedColumn& decode_rows(size_t column) {
    Cells& cells = cells_[column];
    // rows_ only shrinks within a block, so an equal size means the same rows.
    if (std::exchange(cells.row_count, rows_.size()) == rows_.size()) return cells.decoded;
    if (rows_.size() == batch_->get_row_count(block_)) {
      get_or_throw(batch_->decode_column(block_, column, cells.decoded));
    } else {
      if (std::exchange(located_row_count_, rows_.size()) != rows_.size())
        batch_->locate_rows(block_, rows_, located_rows_);
      get_or_throw(batch_->decode_rows(located_rows_, column, cells.decoded));
    }
    if (const StoredCell& absent_value = scan_.columns[column]->absent_value;
        cells.decoded.has_kind(CellKind::kAbsent) && absent_value.kind != CellKind::kNull) {
      cells.decoded.replace_absent_cells(rows_.size(), absent_value.get_cell());
    }
    return cells.decoded;
  }

  ClientContext& context_;
  const SharedScan& scan_;
  std::vector<Filter> filters_;
  std::vector<Output> outputs_;
  std::vector<Cells> cells_;
  ScanBatchPointer batch_;
  bool is_new_batch_ = false;  // no row of batch_ is in a chunk yet
  size_t block_ = 0;
  std::vector<uint32_t> rows_;  // those of block_ that passed the filters and are not yet in a chunk
  LocatedRows located_rows_;
  size_t located_row_count_ = 0;  // as Cells::row_count
};

duckdb::unique_ptr<duckdb::FunctionData> bind_scan(ClientContext& context, duckdb::TableFunctionBindInput& input,
                                                   duckdb::vector<duckdb::LogicalType>& types,
                                                   duckdb::vector<std::string>& names) {
  const QueryRequest& request = QueryState::get_request(context);
  const TableSource& tables = *request.tables;
  auto binding = duckdb::make_uniq<TableBinding>();
  binding->table = tables.get_catalog().find_table(MapId(input.inputs[0].GetValue<uint32_t>()));
  binding->estimated_row_count = tables.estimate_row_count(binding->table->id);
  binding->statistics = tables.find_statistics(binding->table->id);
  if (input.inputs.size() > 1) binding->ranges = request.scan_ranges.at(input.inputs[1].GetValue<uint32_t>());
  for (const Column& column : binding->table->columns) {
    types.push_back(get_logical_type(get_scanned_type(request, column)));
    names.push_back(column.name);
  }
  return binding;
}

duckdb::unique_ptr<duckdb::GlobalTableFunctionState> start_scan(ClientContext& context,
                                                                duckdb::TableFunctionInitInput& input) {
  const Table& table = *input.bind_data->Cast<TableBinding>().table;
  auto scan = duckdb::make_uniq<SharedScan>();
  scan->progress = input.bind_data->Cast<TableBinding>().progress.get();
  ScanRequest request;
  std::vector<std::optional<size_t>> column_indexes;
  for (const duckdb::column_t position : input.column_ids) {
    column_indexes.emplace_back();
    if (duckdb::IsVirtualColumn(position)) continue;
    column_indexes.back() = scan->columns.size();
    for (const auto& [key_position, keys] : input.bind_data->Cast<TableBinding>().key_filters) {
      if (key_position == position) scan->key_filters.emplace_back(scan->columns.size(), keys);
    }
    scan->columns.push_back(&table.columns[position]);
    request.columns.push_back(table.columns[position].id);
  }
  if (input.projection_ids.empty()) scan->outputs = column_indexes;
  for (const duckdb::idx_t index : input.projection_ids) scan->outputs.push_back(column_indexes[index]);
  if (input.filters) {
    for (const auto& [index, filter] : input.filters->filters) {
      const size_t column = column_indexes[index].value();
      if (filter->filter_type != duckdb::TableFilterType::OPTIONAL_FILTER)
        scan->filters.emplace_back(column, filter.get());
      ColumnBounds bounds = compute_filter_bounds(*scan->columns[column], *filter).bounds;
      if (bounds.has_condition()) request.bounds.push_back(std::move(bounds));
    }
  }
  request.range = compute_key_range(table, request.bounds);
  std::vector<IndexRange> index_ranges = list_index_ranges(table, request.bounds);
  scan->batches = QueryState::get_request(context).tables->start_scan(
      {table.id, std::move(request), input.bind_data->Cast<TableBinding>().ranges, std::move(index_ranges),
       QueryState::get_state(context).batch_bytes});
  return scan;
}

// DuckDB divides a join's size by the greatest count among its columns, so a count that is too high does more harm than
// none. A sample is reliable only for few values, and for the first column of the primary key.
duckdb::unique_ptr<duckdb::BaseStatistics> get_distinct_count(ClientContext& context, const duckdb::FunctionData* data,
                                                              duckdb::column_t position) {
  constexpr double kMaximumReliableCount = 256;
  const auto& binding = data->Cast<TableBinding>();
  if (!binding.statistics || duckdb::IsVirtualColumn(position)) return nullptr;
  const Column& column = binding.table->columns[position];
  double value_count = binding.statistics->distinct_value_counts[position];
  if (!binding.table->primary_key.empty() && binding.table->primary_key[0].column == column.id) {
    value_count = static_cast<double>(binding.estimated_row_count) /
                  std::max(binding.statistics->primary_key.estimate_value(1), 1.0);
  } else if (value_count > kMaximumReliableCount) {
    return nullptr;
  }
  const duckdb::LogicalType type = get_logical_type(get_scanned_type(QueryState::get_request(context), column));
  auto statistics = duckdb::BaseStatistics::CreateUnknown(type).ToUnique();
  statistics->SetDistinctCount(static_cast<duckdb::idx_t>(value_count));
  return statistics;
}

duckdb::TableFunction make_scan_function() {
  duckdb::TableFunction function(kTableScanFunction, {duckdb::LogicalType::BIGINT}, nullptr, bind_scan, start_scan);
  function.varargs = duckdb::LogicalType::BIGINT;
  function.init_local =
      [](duckdb::ExecutionContext& context, duckdb::TableFunctionInitInput&,
         duckdb::GlobalTableFunctionState* scan) -> duckdb::unique_ptr<duckdb::LocalTableFunctionState> {
    return duckdb::make_uniq<ScanThread>(context.client, scan->Cast<SharedScan>());
  };
  function.function = [](ClientContext&, duckdb::TableFunctionInput& input, duckdb::DataChunk& chunk) {
    input.local_state->Cast<ScanThread>().fill_chunk(chunk);
  };
  function.cardinality = [](ClientContext&, const duckdb::FunctionData* binding) {
    return duckdb::make_uniq<duckdb::NodeStatistics>(binding->Cast<TableBinding>().estimated_row_count);
  };
  function.statistics = get_distinct_count;
  function.get_virtual_columns = [](ClientContext&, duckdb::optional_ptr<duckdb::FunctionData>) {
    return duckdb::virtual_column_map_t{{duckdb::COLUMN_IDENTIFIER_EMPTY, {"", duckdb::LogicalType::BOOLEAN}}};
  };
  function.to_string = [](duckdb::TableFunctionToStringInput& input) {
    duckdb::InsertionOrderPreservingMap<std::string> fields;
    fields["Table"] = input.bind_data->Cast<TableBinding>().table->name;
    return fields;
  };
  // A filter in the scan also sees the dictionary entries of deleted rows, and rows that another filter would remove.
  function.pushdown_expression = [](ClientContext&, const duckdb::LogicalGet&, duckdb::Expression& filter) {
    return !filter.CanThrow();
  };
  function.projection_pushdown = true;
  function.filter_pushdown = true;
  function.filter_prune = true;
  return function;
}

}  // namespace

ScanTarget get_scan_target(const duckdb::LogicalGet& scan) {
  const std::shared_ptr<const Table>& table = scan.bind_data->Cast<TableBinding>().table;
  std::vector<ColumnBounds> bounds;
  bounds.reserve(scan.table_filters.filters.size());
  bool are_bounds_exact = true;
  for (const auto& [position, filter] : scan.table_filters.filters) {
    FilterBounds filter_bounds = compute_filter_bounds(table->columns[position], *filter);
    are_bounds_exact &= filter_bounds.is_exact;
    bounds.push_back(std::move(filter_bounds.bounds));
  }
  return {table, compute_key_range(*table, bounds), are_bounds_exact && is_key_range_exact(*table, bounds)};
}

void add_key_filter(duckdb::LogicalGet& scan, size_t position, std::shared_ptr<const JoinKeySet> keys) {
  scan.bind_data->Cast<TableBinding>().key_filters.emplace_back(position, std::move(keys));
}

void report_decimal_scans(ClientContext& context, duckdb::LogicalOperator& plan, bool is_repeated) {
  is_repeated |= plan.type == duckdb::LogicalOperatorType::LOGICAL_RECURSIVE_CTE;
  for (auto& child : plan.children) report_decimal_scans(context, *child, is_repeated);
  if (plan.type != duckdb::LogicalOperatorType::LOGICAL_GET) return;
  const auto& scan = plan.Cast<duckdb::LogicalGet>();
  if (scan.function.name != kTableScanFunction) return;
  const auto& binding = scan.bind_data->Cast<TableBinding>();
  for (const duckdb::ColumnIndex& column : scan.GetColumnIds()) {
    if (!column.IsVirtualColumn() && scan.GetColumnType(column).id() == duckdb::LogicalTypeId::DECIMAL)
      binding.progress->columns.push_back(binding.table->columns[column.GetPrimaryIndex()].id);
  }
  if (binding.progress->columns.empty()) return;
  binding.progress->table = binding.table;
  binding.progress->range = get_scan_target(scan).range;
  binding.progress->ranges = binding.ranges;
  // It never counts as finished, because the next iteration may read other rows.
  if (is_repeated) ++binding.progress->unfinished_thread_count;
  QueryState::get_request(context).add_decimal_scan(binding.progress);
}

SqlType get_scanned_type(const QueryRequest& request, const Column& column) {
  return request.reads_exact_numerics && column.type.id == TypeId::kNumeric ? SqlType{TypeId::kNumeric} : column.type;
}

void register_table_scan(duckdb::ExtensionLoader& loader) {
  loader.RegisterFunction(make_scan_function());
  duckdb::OptimizerExtension rule;
  rule.optimize_function = [](duckdb::OptimizerExtensionInput& input,
                              duckdb::unique_ptr<duckdb::LogicalOperator>& plan) {
    report_decimal_scans(input.context, *plan);
  };
  duckdb::DBConfig::GetConfig(loader.GetDatabaseInstance()).optimizer_extensions.push_back(rule);
}

}  // namespace sidedb
