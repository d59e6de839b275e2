// Runs a PL/pgSQL program.
#pragma once

#include "sql/routines/plpgsql_program.h"

namespace sidedb {

// Receives what RETURN, RETURN NEXT and RETURN QUERY produce.
class ReturnSink {
 public:
  virtual Status add_value(Value value, SqlType type) = 0;
  virtual Status add_row(std::span<const ResultColumn> columns, std::span<const Value> values) = 0;
  // For RETURN QUERY, whose values are not converted.
  virtual Status check_query_columns(std::span<const ResultColumn> columns) const = 0;
  // The current values of the OUT parameters.
  virtual Status add_output_parameters() = 0;

 protected:
  ~ReturnSink() = default;
};

// frame has the variables of the program's signature. name is for the context of errors.
Task<Status> run_plpgsql(const PlProgram& program, CallFrame& frame, ReturnSink& sink, std::string_view name);

}  // namespace sidedb
