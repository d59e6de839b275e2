// An immutable expression of a generated column or an index. It needs only its table's definition, so every node can
// evaluate it.
#pragma once

#include <memory>
#include <span>

#include "catalog/schema.h"
#include "types/cell.h"

namespace sidedb {

struct Expression;

// Immutable, and independent of the Table that it was built from.
class CellExpression {
 public:
  // The result of text is converted to type as in an assignment. An error of binding is returned by each use.
  CellExpression(const Table& table, std::string_view text, SqlType type);

  // cells has one cell per table column. The result views arena.
  Result<Cell> evaluate_cell(std::span<const Cell> cells, CellArena& arena) const;
  // Its slots are positions in Table::columns.
  Result<std::shared_ptr<const Expression>> get_column_expression() const;

 private:
  struct Input {
    size_t column_index = 0;
    SqlType type;
    size_t slot = 0;
  };

  Result<std::shared_ptr<const Expression>> bind_text(const Table& table, std::string_view text);

  SqlType type_;
  std::vector<Input> inputs_;
  size_t slot_count_ = 0;
  Result<std::shared_ptr<const Expression>> expression_;
};

}  // namespace sidedb
