// The text of EXPLAIN. Only a plan that is explained has a description, so other plans pay nothing for it.
#pragma once

#include <deque>

#include "sql/executor/plan_node.h"

namespace sidedb {

struct ExplainOptions {
  bool runs_statement = false;  // ANALYZE
  bool shows_times = true;
  bool shows_summary = true;
};

// Immutable once its plan is built.
class PlanDescription {
 public:
  // Describes node as the consumer of the latest input_count nodes that have none yet. Returns a node that measures it.
  PlanNodePointer add_node(PlanNodePointer node, size_t input_count, std::string label);
  // Produces the lines of the description in slot. The description must outlive the node.
  PlanNodePointer make_explain_node(PlanNodePointer statement, ExplainOptions options, size_t slot) const;
  // The measurements are those in context.
  std::vector<std::string> format_lines(const ExplainOptions& options, ExecutionContext& context) const;

 private:
  struct Entry {
    std::string label;
    std::vector<const Entry*> inputs;
  };

  std::deque<Entry> entries_;
  std::vector<const Entry*> roots_;
};

}  // namespace sidedb
