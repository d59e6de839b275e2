// Range reads for constraints and DDL, which see the newest commits and the transaction's writes at any isolation
// level.
#pragma once

#include "sql/executor/plan_node.h"

namespace sidedb {

// The rows are valid until it returns.
using BatchVisitor = absl::FunctionRef<Task<Result<Flow>>(std::span<KeyedRow>)>;

// Awaits visit_batch with the rows that range has at the time of the call, in key order, until it returns kStop.
// read_lsn, unless it is null, has the position of those rows from the first batch on.
Task<Status> visit_latest_rows(ExecutionContext& context, MapId map, KeyRange range, BatchVisitor visit_batch,
                               Lsn* read_lsn = nullptr);

// Reads keys at the transaction's snapshot, so that a serializable commit fails if one of them has changed. map is
// table or one of its indexes, and has the keys of codec.
Task<Status> record_range_read(ExecutionContext& context, MapId table, MapId map, const KeyCodec& codec, KeyRange keys);

// The row of key at lsn, which is the position of an earlier read of the statement.
Task<Result<RowPointer>> read_row_at(ReadAccess& engine, MapId map, std::string_view key, Lsn lsn);

// Replaces each of the entries of an index of table by its newest row, which may be null or have other values.
Task<Status> read_latest_indexed_rows(ReadAccess& engine, MapId table, const KeyCodec& index_codec,
                                      std::span<KeyedRow> entries);

}  // namespace sidedb
