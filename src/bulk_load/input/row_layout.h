// Where each column of a table gets its value when one file is loaded.
#pragma once

#include <memory>
#include <optional>
#include <set>

#include "bulk_load/input/input_file.h"
#include "catalog/catalog_change.h"
#include "catalog/load_statement.h"

namespace sidedb {

struct SequenceValues {
  SequenceId sequence;
  int64_t first_value = 0;
  int64_t increment = 1;

  // For a split's record. Unsigned arithmetic keeps it defined beyond the reserved values.
  int64_t get_value(uint64_t record_index) const {
    return static_cast<int64_t>(first_value + record_index * increment);
  }
};

// At most one member is set; with none the column is NULL.
struct ColumnSource {
  std::optional<uint32_t> field_index;
  std::optional<std::string> constant_text;
  std::optional<SequenceValues> sequence_values;
  bool evaluates_default = false;
};

// Everything that generated values depend on, so that a repeated task produces the same rows.
struct GenerationSeed {
  LoadId load;
  int64_t timestamp = 0;  // of the clock
  std::pair<uint64_t, uint64_t> random_bits;
  uint32_t split = 0;
  std::optional<LoadStatement> statement;
};

struct RowLayout {
  // In a load that updates or deletes, it has only the columns and indexes that the load writes.
  std::shared_ptr<const Table> table;
  std::vector<std::string> field_names;
  std::vector<uint32_t> unnamed_fields;  // they must be empty
  std::vector<ColumnSource> sources;     // one per column of table
  ValueFormat value_format;
  EmptyRecordPolicy empty_record_policy = EmptyRecordPolicy::kSkipNone;
  bool requires_all_fields = false;  // otherwise a key that a JSON record lacks is NULL
  GenerationSeed seed;
  uint64_t maximum_rejected_count = 0;  // a split skips this many invalid records, and fails at the next
  bool reports_rejected_keys = false;   // a split then fails at an invalid record whose primary key is unknown
};

struct BindingOptions {
  ReadOptions read_options;
  LoadMode mode = LoadMode::kUpsert;
  ConflictPolicy policy = ConflictPolicy::kFail;
  std::map<ColumnId, SequenceId> default_sequences;  // see find_default_sequence()
  std::set<std::string> json_keys;  // the headers of all JSON Lines files of the table, which select the same columns
  // The names of the table's files that stand beside an ignored name, and are therefore no other spelling of it.
  std::set<std::string> distinct_names;

  // Call it for all files of the table before any is bound.
  void add_file(const InputFile& file);
};

// Whether the columns that the input lacks get their defaults.
bool takes_defaults(LoadMode mode, ConflictPolicy policy);

// Matches file's field names to table's columns: exactly, or else ignoring ASCII case and surrounding spaces, with
// spaces and hyphens equal to underscores. The seed and the sequence values are still to be assigned.
Result<RowLayout> bind_header(const InputFile& file, const std::shared_ptr<const Table>& table,
                              const BindingOptions& options);

// Per element of file's header, the type that reads the field, or kUnspecified if none does.
std::vector<TypeId> list_field_types(const InputFile& file, const RowLayout& layout);

}  // namespace sidedb
