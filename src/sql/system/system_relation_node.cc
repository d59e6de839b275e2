#include "sql/system/system_relation_node.h"

#include "sql/executor/materialization.h"
#include "sql/executor/statement_admission.h"
#include "sql/expression/evaluator.h"
#include "sql/system/relation_sizes.h"
#include "sql/system/system_catalog.h"

namespace sidedb {
namespace {

// Each statement buffers rows for all objects of the catalog.
constexpr AdmissionLimits kCatalogStatementLimits{.permits_per_loop = 4, .permit_timeout = 500ms};

class SystemRelationNode : public PlanNode {
 public:
  explicit SystemRelationNode(SystemRelationScan scan) : scan_(std::move(scan)), layout_{scan_.referenced_slots} {
    for (size_t i = 0; i < scan_.slots.size(); ++i) {
      if (!scan_.relation->constants[i]) generated_slots_.push_back(scan_.slots[i]);
    }
  }

  Task<Status> produce_rows(ExecutionContext& context, uint64_t /*expected_row_count*/,
                            RowConsumer consume_row) const override {
    auto& rows = context.get_node_state<std::optional<RowBuffer>>(this);
    if (!rows) SIDEDB_CO_TRY(co_await generate_rows(context, rows.emplace(layout_, context)));
    co_return co_await produce_buffered_rows(*rows, layout_.slots, context, consume_row);
  }

 private:
  Task<Status> generate_rows(ExecutionContext& context, RowBuffer& rows) const {
    SIDEDB_CO_TRY(co_await admit_statement(context, kCatalogStatementLimits));
    const SystemRelation& definition = *scan_.relation;
    for (size_t i = 0; i < scan_.slots.size(); ++i)
      context.frame.slots[scan_.slots[i]] = definition.constants[i].value_or(Value());
    Status status = Ok{};
    bool should_yield = false;
    const auto add_row = [&](std::initializer_list<SystemValue> values) {
      SIDEDB_CHECK(values.size() == generated_slots_.size());
      for (size_t i = 0; i < values.size(); ++i) context.frame.slots[generated_slots_[i]] = values.begin()[i].value;
      if (status) status = rows.append_current_row();
      should_yield |= context.count_memory_row();
    };
    if (definition.generate_rows != nullptr) {
      const DetachableSection section;
      definition.generate_rows(get_snapshot_catalog(context), add_row);
    }
    if (definition.generate_live_rows != nullptr)
      SIDEDB_CO_TRY(co_await definition.generate_live_rows(context, add_row));
    SIDEDB_CO_ASSIGN(const std::span<const RelationEntry> relations, select_relations(context));
    const Result<const MapSizes*> sizes = co_await get_sizes_if_referenced(context);
    for (const RelationEntry& relation : relations) {
      if (sizes && *sizes != nullptr) set_size_columns(find_relation_size(**sizes, relation), context.frame);
      definition.generate_relation_rows(get_snapshot_catalog(context), relation, add_row);
      SIDEDB_CO_TRY(status);
      if (std::exchange(should_yield, false)) SIDEDB_CO_TRY(co_await context.yield_and_check_interruption());
    }
    co_return status;
  }

  // After an error, the columns keep their constants, which mean that the size is unknown.
  Task<Result<const MapSizes*>> get_sizes_if_referenced(ExecutionContext& context) const {
    const auto is_referenced = [&](std::string_view name) {
      return std::ranges::count(scan_.referenced_slots, get_column_slot(name)) > 0;
    };
    if (scan_.relation->name != "pg_class" || !(is_referenced("reltuples") || is_referenced("relpages")))
      co_return nullptr;
    co_return co_await get_map_sizes(context);
  }

  size_t get_column_slot(std::string_view name) const {
    const std::vector<ResultColumn>& columns = scan_.relation->columns;
    return scan_.slots[std::ranges::find(columns, name, &ResultColumn::name) - columns.begin()];
  }

  void set_size_columns(std::optional<MapSize> size, RowFrame& frame) const {
    constexpr uint64_t kPageBytes = 8192;
    const uint64_t page_count = size ? (size->size_bytes + kPageBytes - 1) / kPageBytes : 0;
    frame.slots[get_column_slot("relpages")] = Value::make_integer(std::min<int64_t>(page_count, INT32_MAX));
    frame.slots[get_column_slot("reltuples")] = Value::make_float(size ? static_cast<float>(size->row_count) : -1);
  }

  Result<std::span<const RelationEntry>> select_relations(ExecutionContext& context) const {
    if (scan_.relation->generate_relation_rows == nullptr) return std::span<const RelationEntry>();
    const DetachableSection section;
    const SystemCatalog& catalog = get_snapshot_catalog(context);
    if (!scan_.relation_oid) return catalog.list_relations();
    SIDEDB_ASSIGN(const Value oid, evaluate_synchronously(*scan_.relation_oid, context));
    const RelationEntry* relation = oid.is_null() ? nullptr : catalog.find_relation(oid.get_integer());
    return std::span(relation, relation == nullptr ? 0 : 1);
  }

  SystemRelationScan scan_;
  FrameLayout layout_;
  std::vector<size_t> generated_slots_;
};

}  // namespace

PlanNodePointer make_system_relation_node(SystemRelationScan scan) {
  return std::make_unique<SystemRelationNode>(std::move(scan));
}

}  // namespace sidedb
