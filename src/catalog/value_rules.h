// Defaults and checks, which tables and domains have. These types are stored in the log: see common/serialization.h
// before changing them.
#pragma once

#include <string>
#include <vector>

#include "common/ids.h"
#include "common/row.h"

namespace sidedb {

// Classifies a default for loaders, which have no expression evaluator.
enum class DefaultKind : uint8_t { kNone, kConstant, kSequence, kCurrentTimestamp, kExpression };

struct ColumnDefault {
  DefaultKind kind = DefaultKind::kNone;
  std::string expression;       // SQL text
  std::string constant_text;    // kConstant: the value in the column type's text form
  SequenceId sequence;          // kSequence
  bool is_from_domain = false;  // the column has no default of its own
};

struct CheckConstraint {
  ObjectId id;
  std::string name;
  std::string expression;         // SQL text, with the current, unqualified names of the columns
  std::vector<ColumnId> columns;  // those that expression reads
  bool is_validated = true;       // false after NOT VALID: only new and updated rows are known to satisfy it
  std::string comment;
  bool is_no_inherit = false;   // only shown: tables do not inherit
  bool is_from_domain = false;  // it enforces the constraints of its column's domain, and SQL cannot name it
};

}  // namespace sidedb
