#include "duckdb_adapter/column_bounds.h"

#include <duckdb/planner/expression/bound_cast_expression.hpp>
#include <duckdb/planner/expression/bound_comparison_expression.hpp>
#include <duckdb/planner/expression/bound_constant_expression.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>
#include <duckdb/planner/filter/conjunction_filter.hpp>
#include <duckdb/planner/filter/constant_filter.hpp>
#include <duckdb/planner/filter/expression_filter.hpp>
#include <duckdb/planner/filter/in_filter.hpp>
#include <duckdb/planner/filter/optional_filter.hpp>

#include "duckdb_adapter/type_mapping.h"
#include "types/key_encoding.h"

namespace sidedb {
namespace {

using Bound = ColumnBounds::Bound;
using duckdb::ExpressionType;
using duckdb::TableFilterType;

// True if the order of the cells is the order of the values.
bool has_ordered_cells(SqlType type) {
  if (get_cell_kind(type) == CellKind::kInteger) return !is_float_type(type.id);
  return type.id == TypeId::kText || type.id == TypeId::kVarchar || type.id == TypeId::kBytea ||
         type.id == TypeId::kUuid;
}

class BoundsCollector {
 public:
  explicit BoundsCollector(const Column& column) : type_(column.type), bounds_{column.id} {}

  // Narrows the bounds. Returns true if they express all of filter.
  bool add_filter(const duckdb::TableFilter& filter) {
    switch (filter.filter_type) {
      case TableFilterType::CONSTANT_COMPARISON:
        return add_comparison(filter.Cast<duckdb::ConstantFilter>());
      case TableFilterType::CONJUNCTION_AND: {
        bool is_exact = true;
        for (const auto& child : filter.Cast<duckdb::ConjunctionAndFilter>().child_filters)
          is_exact &= add_filter(*child);
        return is_exact;
      }
      case TableFilterType::OPTIONAL_FILTER:
        // An operator above the scan applies it in full.
        if (const auto& child = filter.Cast<duckdb::OptionalFilter>().child_filter) add_filter(*child);
        return true;
      case TableFilterType::IN_FILTER: {
        const auto [minimum, maximum] =
            std::ranges::minmax_element(filter.Cast<duckdb::InFilter>().values, std::less<>());
        add_comparison({ExpressionType::COMPARE_GREATERTHANOREQUALTO, *minimum});
        add_comparison({ExpressionType::COMPARE_LESSTHANOREQUALTO, *maximum});
        return false;
      }
      case TableFilterType::EXPRESSION_FILTER:
        return add_expression(*filter.Cast<duckdb::ExpressionFilter>().expr);
      default:
        return false;
    }
  }

  const ColumnBounds& get_bounds() const { return bounds_; }

 private:
  // A date column is compared with a timestamp, such as date + interval, after a cast in UTC.
  bool add_date_comparison(const duckdb::BoundComparisonExpression& comparison) {
    const duckdb::LogicalTypeId type = comparison.left->return_type.id();
    if (type_.id != TypeId::kDate || comparison.left->type != ExpressionType::OPERATOR_CAST ||
        (type != duckdb::LogicalTypeId::TIMESTAMP && type != duckdb::LogicalTypeId::TIMESTAMP_TZ) ||
        comparison.left->Cast<duckdb::BoundCastExpression>().child->type != ExpressionType::BOUND_REF ||
        comparison.right->type != ExpressionType::VALUE_CONSTANT) {
      return false;
    }
    const duckdb::Value& constant = comparison.right->Cast<duckdb::BoundConstantExpression>().value;
    if (constant.IsNull()) return false;
    const auto time = constant.GetValueUnsafe<int64_t>();
    if (time % kMicrosecondsPerDay != 0 || !is_date_in_range(time / kMicrosecondsPerDay - kUnixEpochOffsetDays))
      return false;
    return add_comparison(
        {comparison.type, duckdb::Value::DATE(duckdb::date_t(static_cast<int32_t>(time / kMicrosecondsPerDay)))});
  }

  // DuckDB's optimizer rewrites LIKE '%text%' as contains(), and LIKE '%text' as suffix().
  bool add_expression(const duckdb::Expression& expression) {
    if (expression.expression_class == duckdb::ExpressionClass::BOUND_COMPARISON)
      return add_date_comparison(expression.Cast<duckdb::BoundComparisonExpression>());
    if (expression.expression_class != duckdb::ExpressionClass::BOUND_FUNCTION) return false;
    const auto& call = expression.Cast<duckdb::BoundFunctionExpression>();
    const bool is_contains = call.function.name == "contains";
    if ((!is_contains && call.function.name != "suffix") || !is_string_type(type_.id) ||
        call.children[0]->type != ExpressionType::BOUND_REF ||
        call.children[1]->type != ExpressionType::VALUE_CONSTANT) {
      return false;
    }
    const duckdb::Value& pattern = call.children[1]->Cast<duckdb::BoundConstantExpression>().value;
    if (pattern.IsNull() || pattern.type() != duckdb::LogicalType::VARCHAR || !bounds_.substring.empty()) return false;
    bounds_.substring = duckdb::StringValue::Get(pattern);
    return is_contains;
  }

  bool add_comparison(const duckdb::ConstantFilter& filter) {
    if (filter.constant.type() != get_logical_type(type_)) return false;
    const Value value = convert_from_duckdb_value(filter.constant);
    CellArena arena;
    const Cell cell = convert_value_to_cell(type_, value, arena);
    const ExpressionType comparison = filter.comparison_type;
    const int step = comparison == ExpressionType::COMPARE_GREATERTHAN ? 1
                     : comparison == ExpressionType::COMPARE_LESSTHAN  ? -1
                                                                       : 0;
    int64_t integer = 0;
    if (__builtin_add_overflow(cell.integer, step, &integer)) return false;
    const Bound bound = cell.kind == CellKind::kInteger ? Bound(integer) : Bound(std::string(cell.bytes));
    const bool is_equality = comparison == ExpressionType::COMPARE_EQUAL;
    const bool is_minimum = is_equality || step > 0 || comparison == ExpressionType::COMPARE_GREATERTHANOREQUALTO;
    const bool is_maximum = is_equality || step < 0 || comparison == ExpressionType::COMPARE_LESSTHANOREQUALTO;
    if (is_minimum) bounds_.minimum = std::max(bounds_.minimum.value_or(bound), bound);
    if (is_maximum) bounds_.maximum = std::min(bounds_.maximum.value_or(bound), bound);
    // Bounds on byte strings include the constant of a strict comparison.
    return (is_minimum || is_maximum) && (step == 0 || cell.kind == CellKind::kInteger);
  }

  SqlType type_;
  ColumnBounds bounds_;
};

std::string encode_bound(const KeyPartFormat& format, const Bound& bound) {
  const auto* integer = std::get_if<int64_t>(&bound);
  std::string key;
  append_key_part(key, format,
                  integer != nullptr ? Cell::make_integer(*integer) : Cell::make_bytes(std::get<std::string>(bound)));
  return key;
}

struct KeySearch {
  KeyRange range;
  size_t fixed_column_count = 0;  // the leading columns that have one value
};

KeySearch compute_key_search(const Table& table, std::span<const KeyColumn> key_columns,
                             const std::vector<ColumnBounds>& bounds) {
  KeySearch search;
  for (std::string prefix; const KeyColumn& key_column : key_columns) {
    const auto key_bounds = std::ranges::find(bounds, key_column.column, &ColumnBounds::column);
    if (key_bounds == bounds.end()) break;
    const KeyPartFormat format{table.columns[table.get_column_index(key_column.column)].type, key_column.is_nullable,
                               key_column.is_descending};
    const std::optional<Bound>& first = format.is_descending ? key_bounds->maximum : key_bounds->minimum;
    const std::optional<Bound>& last = format.is_descending ? key_bounds->minimum : key_bounds->maximum;
    if (first) search.range.begin = prefix + encode_bound(format, *first);
    if (last) search.range.end = make_prefix_range(prefix + encode_bound(format, *last)).end;
    if (!first || first != last) break;
    prefix = search.range.begin;
    ++search.fixed_column_count;
  }
  return search;
}

}  // namespace

FilterBounds compute_filter_bounds(const Column& column, const duckdb::TableFilter& filter) {
  if (!has_ordered_cells(column.type)) return {{column.id}};
  BoundsCollector collector(column);
  const bool is_exact = collector.add_filter(filter);
  const ColumnBounds& bounds = collector.get_bounds();
  return {bounds, is_exact && bounds.has_condition()};
}

KeyRange compute_key_range(const Table& table, const std::vector<ColumnBounds>& bounds) {
  return compute_key_search(table, table.primary_key, bounds).range;
}

bool is_key_range_exact(const Table& table, const std::vector<ColumnBounds>& bounds) {
  const auto searched_columns =
      table.primary_key | std::views::take(compute_key_search(table, table.primary_key, bounds).fixed_column_count + 1);
  return std::ranges::all_of(bounds, [&](const ColumnBounds& each) {
    return each.substring.empty() && std::ranges::count(searched_columns, each.column, &KeyColumn::column) > 0;
  });
}

std::vector<IndexRange> list_index_ranges(const Table& table, const std::vector<ColumnBounds>& bounds) {
  if (compute_key_search(table, table.primary_key, bounds).fixed_column_count > 0) return {};
  std::multimap<size_t, IndexRange, std::greater<>> ranges;
  for (const Index& index : table.indexes) {
    if (!index.is_plain() || std::ranges::any_of(index.columns, &KeyColumn::is_null_smallest)) continue;
    KeySearch search = compute_key_search(table, index.columns, bounds);
    if (search.range != KeyRange()) ranges.emplace(search.fixed_column_count, IndexRange{index.id, search.range});
  }
  const auto values = std::views::values(ranges);
  return {values.begin(), values.end()};
}

}  // namespace sidedb
