// A blocking libpq connection.
#pragma once

#include <libpq-fe.h>

#include <functional>
#include <memory>

#include "common/result.h"

namespace sidedb {

struct PgResultDeleter {
  void operator()(PGresult* result) const { PQclear(result); }
};
using PgResult = std::unique_ptr<PGresult, PgResultDeleter>;

// A view of one row in text format.
struct SqlRow {
  const PGresult* result = nullptr;
  int row_index = 0;

  bool is_null(int column) const { return PQgetisnull(result, row_index, column) != 0; }
  // Empty for NULL.
  std::string_view get_text(int column) const {
    return {PQgetvalue(result, row_index, column), static_cast<size_t>(PQgetlength(result, row_index, column))};
  }
  // Ignores a decimal point, so a numeric(12,2) gives hundredths. Anything else but digits gives -1.
  int64_t get_integer(int column) const;
};

// Not thread-safe.
class SqlConnection {
 public:
  static Result<SqlConnection> connect(const std::string& url);

  // Streams the result's rows to visit_row, until it returns an error. After an error of visit_row the connection is
  // unusable.
  Status execute(const std::string& sql, const std::function<Status(const SqlRow&)>& visit_row = {});

  // Returns a function that cancels the running statement, from any thread.
  std::function<void()> create_canceler() const;

  PGconn* get_handle() const { return handle_.get(); }
  // The error of result, or of the connection if result has no SQLSTATE.
  Error get_error(const PGresult* result = nullptr) const;

 private:
  struct Deleter {
    void operator()(PGconn* handle) const { PQfinish(handle); }
  };
  std::unique_ptr<PGconn, Deleter> handle_;
};

// Runs sql on a connection of its own.
Status execute_sql(const std::string& url, const std::string& sql,
                   const std::function<Status(const SqlRow&)>& visit_row = {});

}  // namespace sidedb
