#include "bench/sql_connection.h"

#include <absl/strings/ascii.h>

namespace sidedb {
namespace {

constexpr int kRowsPerChunk = 1024;

void ignore_notice(void*, const PGresult*) {}

}  // namespace

int64_t SqlRow::get_integer(int column) const {
  int64_t value = 0;
  for (const char character : get_text(column)) {
    if (character == '.') continue;
    if (!absl::ascii_isdigit(character)) return -1;
    value = value * 10 + (character - '0');
  }
  return is_null(column) ? -1 : value;
}

Result<SqlConnection> SqlConnection::connect(const std::string& url) {
  const char* keywords[] = {"dbname", "options", "connect_timeout", "gssencmode", nullptr};
  const char* values[] = {url.c_str(), "-c TimeZone=UTC", "60", "disable", nullptr};
  SqlConnection connection;
  connection.handle_.reset(PQconnectdbParams(keywords, values, 1));
  if (PQstatus(connection.get_handle()) != CONNECTION_OK) return connection.get_error();
  PQsetNoticeReceiver(connection.get_handle(), ignore_notice, nullptr);
  return connection;
}

Error SqlConnection::get_error(const PGresult* result) const {
  if (const char* sqlstate = PQresultErrorField(result, PG_DIAG_SQLSTATE)) {
    return Error{static_cast<ErrorCode>(pack_sqlstate(sqlstate)), PQresultErrorField(result, PG_DIAG_MESSAGE_PRIMARY)};
  }
  return Error{ErrorCode::kConnectionFailure, std::string(absl::StripAsciiWhitespace(PQerrorMessage(get_handle())))};
}

Status SqlConnection::execute(const std::string& sql, const std::function<Status(const SqlRow&)>& visit_row) {
  if (PQsendQuery(get_handle(), sql.c_str()) == 0) return get_error();
  PQsetChunkedRowsMode(get_handle(), kRowsPerChunk);
  Status status = Ok{};
  while (const PgResult result{PQgetResult(get_handle())}) {
    if (status && PQresultStatus(result.get()) == PGRES_FATAL_ERROR) status = get_error(result.get());
    for (int row_index = 0; visit_row && row_index < PQntuples(result.get()); ++row_index) {
      SIDEDB_TRY(visit_row({result.get(), row_index}));
    }
  }
  return status;
}

std::function<void()> SqlConnection::create_canceler() const {
  return [request = std::shared_ptr<PGcancel>(PQgetCancel(get_handle()), PQfreeCancel)] {
    char error_message[256];
    PQcancel(request.get(), error_message, sizeof error_message);
  };
}

Status execute_sql(const std::string& url, const std::string& sql,
                   const std::function<Status(const SqlRow&)>& visit_row) {
  SIDEDB_ASSIGN(SqlConnection connection, SqlConnection::connect(url));
  return connection.execute(sql, visit_row);
}

}  // namespace sidedb
