#include "duckdb_adapter/translation/row_order.h"

#include "duckdb_adapter/translation/translation_context.h"

namespace sidedb {

RowNumbering::RowNumbering(TranslationContext& context)
    : context_(context), earlier_union_count_(context.union_count) {}

const std::string& RowNumbering::use_column() {
  if (column_name_.empty()) column_name_ = context_.generate_name("position");
  return column_name_;
}

std::string RowNumbering::write_rows(std::string rows, OrderState order) const {
  if (column_name_.empty()) return rows;
  context_.use_row_order(order);
  // DuckDB's streaming counter is not thread-safe, and the branches of a union may run at once. A key stops streaming.
  const bool has_parallel_input = order == OrderState::kNone && context_.union_count != earlier_union_count_;
  return fmt::format("(SELECT *, row_number() OVER ({}) AS {} FROM {}) AS {}",
                     has_parallel_input ? "PARTITION BY true" : "", column_name_, rows, context_.generate_name("t"));
}

}  // namespace sidedb
