#include "sql/executor/row_rewriter.h"

#include <gtest/gtest.h>

#include <random>

namespace sidedb {
namespace {

TEST(RowRewriterTest, MatchesARowThatIsWrittenCellByCell) {
  std::mt19937_64 random(1);
  const auto draw_cell = [&] {
    return std::array{Cell(), Cell::make_null(), Cell::make_integer(static_cast<int64_t>(random() >> random() % 64)),
                      Cell::make_bytes("text")}[random() % 4];
  };
  for (int round = 0; round < 5000; ++round) {
    std::string old_row;
    RowWriter old_writer(old_row);
    std::map<uint32_t, Cell> old_cells;
    for (uint32_t id = 1; id < 100; id += random() % 8 == 0 ? 40 : 1)
      old_writer.append_cell(ColumnId(id), old_cells[id] = draw_cell());
    std::string actual;
    std::string expected;
    RowRewriter rewriter(old_row, actual);
    RowWriter writer(expected);
    for (const auto& [id, old_cell] : old_cells) {
      Column column;
      column.id = ColumnId(id);
      const uint64_t choice = random() % 8;
      if (choice == 0) continue;  // the column is dropped
      if (choice == 1) {
        const Cell cell = draw_cell();
        rewriter.add_new_cell(column.id, cell);
        writer.append_cell(column.id, cell);
      } else {
        rewriter.add_old_cell(column);
        writer.append_cell(column.id, old_cell.kind == CellKind::kAbsent ? column.absent_value.get_cell() : old_cell);
      }
    }
    ASSERT_TRUE(rewriter.finish_row());
    ASSERT_EQ(actual, expected) << "round " << round;
  }
}

}  // namespace
}  // namespace sidedb
