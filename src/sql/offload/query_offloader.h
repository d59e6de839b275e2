// Hands the query of a statement that exceeds the row budget to the scan workers.
#pragma once

#include "sql/executor/plan.h"
#include "sql/offload/offload_service.h"

namespace sidedb {

// With kProgramLimitExceeded: workers can run the query, but the primary cannot take its result.
constexpr ErrorReason kOffloadedResultTooLarge{"run_offloaded_query"};

// Serves one execution of a statement, whose tables are locked. The constructor's arguments outlive it.
class QueryOffloader {
 public:
  QueryOffloader(const Plan& plan, ExecutionContext& context) : plan_(plan), context_(context) {}

  // kFeatureNotSupported with the obstacle, unless workers can run the query of a statement with command_tag.
  Status check_is_possible(std::string_view command_tag) const;
  // The same for a load of its result.
  Status check_can_load(size_t column_count) const;
  // select_list is that of parse_source_query().
  Task<Result<OffloadedQuery>> describe_query(std::vector<std::string> select_list, std::vector<TypeId> result_types);
  // Only the rows of the result count against the row budget.
  Task<Result<OffloadedRows>> run_query(OffloadedQuery query);
  // Awaits consume_row with each of rows in values.
  Task<Status> produce_rows(const OffloadedRows& rows, std::span<const TypeId> types, std::span<Value> values,
                            RowConsumer consume_row);
  OffloadService& get_service() const { return *context_.get_engine().get_offload_service(); }

 private:
  const Plan& plan_;
  ExecutionContext& context_;
};

inline bool is_too_large_for_primary(const Error& error) {
  return has_reason(error, kRowBudgetExceeded) || has_reason(error, kOffloadedResultTooLarge);
}
// obstacle completes "Scan workers cannot run the statement:".
Error make_offload_refusal(std::string obstacle);
// Whether error says that workers cannot do the work, rather than that the statement is wrong.
bool is_offload_refusal(const Error& error);
// The error of a statement that has failed with budget_error on the primary, and then with offload_error.
Error combine_offload_errors(Error budget_error, Error offload_error);

}  // namespace sidedb
