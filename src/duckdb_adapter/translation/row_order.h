// In PostgreSQL, the order of a sorted subquery, of VALUES or of a function's rows reaches the aggregates and window
// functions above it, and queries rely on that. DuckDB's threads lose it, so such rows are numbered first, and the
// number becomes a sort key.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace sidedb {

struct TranslationContext;

enum class OrderState : uint8_t {
  kNone,         // it depends on PostgreSQL's plan too
  kStreamed,     // DuckDB produces the rows in PostgreSQL's order
  kUnavailable,  // PostgreSQL's rows have an order, and DuckDB's do not
};

// What the translation does with the order of unions, lateral items and set-returning targets.
enum class RowOrderMode : uint8_t {
  kLost,      // it is OrderState::kUnavailable
  kRestored,  // further sorts make it OrderState::kStreamed
};

// The order of rows that have passed through an operator which only PostgreSQL runs in order.
constexpr OrderState lose_order(OrderState order) {
  return order == OrderState::kNone ? order : OrderState::kUnavailable;
}

// The numbers of the rows at one stage of a query. They are computed only if they are used.
class RowNumbering {
 public:
  // Create it before the rows' query is translated. context must outlive it.
  explicit RowNumbering(TranslationContext& context);

  // The name of the column with the numbers.
  const std::string& use_column();
  // The name of a further column, with the result of a window function.
  std::string add_window_column(std::string_view call_sql);
  bool has_window_columns() const { return !window_columns_.empty(); }
  // The FROM item that adds the columns to rows, which are a FROM clause with the given order; rows if there are none.
  std::string write_rows(std::string rows, OrderState order) const;
  // Whether the rows may come from the branches of a union, which run at once.
  bool has_parallel_input() const;

 private:
  std::string write_numbered_rows(std::string rows, OrderState order) const;

  TranslationContext& context_;
  const size_t earlier_union_count_;
  std::string column_name_;
  std::string window_columns_;  // items of a select list, each after a comma
};

// The items of a WITH clause that compute query once, and let readers of name see its rows in their order.
std::string write_materialized_definition(TranslationContext& context, std::string_view name, std::string_view query,
                                          OrderState order);

}  // namespace sidedb
