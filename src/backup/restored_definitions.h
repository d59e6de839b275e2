// The definitions that a restore installs, as functions of the archived catalog.
#pragma once

#include "backup/archived_objects.h"
#include "protocol/restore_messages.h"

namespace sidedb {

// staging_tables has the staging table of each table of source, by its id there.
FinishFullRestore plan_full_restore(const Catalog& source,
                                    const std::map<MapId, std::shared_ptr<const Table>>& staging_tables);

// An archived table as a new table of the target. It has no foreign keys or triggers. Under another name it also has no
// sequences, and its indexes are named after it. A column loses a default whose sequence is missing.
Result<FinishTableRestore> plan_table_restore(const ArchivedObjects& objects, const Table& archived,
                                              const QualifiedName& name);

// The staging layout of restored, which plan_table_restore() has made of archived. If expressions can have other
// results in the target, it has the constraints that the load must verify again.
Table make_restore_layout(const ArchivedObjects& objects, const Table& archived, const Table& restored);

// The source of a TableCopy of the rows of archived into target.
Table make_copy_source(const ArchivedObjects& objects, Table archived, const Table& target);

// Fails unless the rows of archived can replace those of current.
Status check_columns_match(const ArchivedObjects& objects, const Table& archived, const Table& current);

// Keeps the sequences of current from repeating the values in the rows of archived, whose columns match.
AdvanceSequences plan_sequence_advance(const ArchivedObjects& objects, const Table& archived, const Table& current);
// The same for a new table, whose own sequences are restored with it.
AdvanceSequences plan_shared_sequence_advance(const ArchivedObjects& objects, const Table& archived,
                                              const Table& restored);

struct ColumnSequence {
  size_t column_index = 0;
  Sequence sequence;
};
// The sequences of the integer columns of current that had none in archived, so that only the rows tell their
// positions.
std::vector<ColumnSequence> list_later_sequences(const ArchivedObjects& objects, const Table& archived,
                                                 const Table& current);
// Makes step advance target to at least last_value.
void add_last_value(AdvanceSequences& step, const Sequence& target, int64_t last_value);

}  // namespace sidedb
