#include "duckdb_adapter/translation/row_order.h"

#include "duckdb_adapter/translation/translation_context.h"

namespace sidedb {

RowNumbering::RowNumbering(TranslationContext& context)
    : context_(context), earlier_union_count_(context.union_count) {}

const std::string& RowNumbering::use_column() {
  if (column_name_.empty()) column_name_ = context_.generate_name("position");
  return column_name_;
}

std::string RowNumbering::add_window_column(std::string_view call_sql) {
  std::string name = context_.generate_name("window");
  window_columns_ += fmt::format(", {} AS {}", call_sql, name);
  return name;
}

std::string RowNumbering::write_rows(std::string rows, OrderState order) const {
  rows = write_numbered_rows(std::move(rows), order);
  if (window_columns_.empty()) return rows;
  return fmt::format("(SELECT *{} FROM {}) AS {}", window_columns_, rows, context_.generate_name("t"));
}

std::string RowNumbering::write_numbered_rows(std::string rows, OrderState order) const {
  if (column_name_.empty()) return rows;
  if (order == OrderState::kUnavailable)
    context_.refuse_shape("an aggregate or window function that depends on this row order");
  // DuckDB's streaming counter is not thread-safe. A key stops streaming.
  const bool needs_key = order == OrderState::kNone && has_parallel_input();
  return fmt::format("(SELECT *, row_number() OVER ({}) AS {} FROM {}) AS {}", needs_key ? "PARTITION BY true" : "",
                     column_name_, rows, context_.generate_name("t"));
}

bool RowNumbering::has_parallel_input() const { return context_.union_count != earlier_union_count_; }

std::string write_materialized_definition(TranslationContext& context, std::string_view name, std::string_view query,
                                          OrderState order) {
  if (order != OrderState::kStreamed) return fmt::format("{} AS MATERIALIZED ({})", name, query);
  // Several threads store the rows, so each reader sorts them again.
  ++context.counts.order_sorts;
  RowNumbering numbering(context);
  const std::string position = numbering.use_column();
  return fmt::format(
      "{0}_rows AS MATERIALIZED (FROM {1}), {0} AS NOT MATERIALIZED (SELECT * EXCLUDE ({2}) FROM {0}_rows ORDER BY "
      "{2})",
      name, numbering.write_rows(fmt::format("({})", query), order), position);
}

}  // namespace sidedb
