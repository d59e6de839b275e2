// The client of a scan worker's queries: a SQL session, or a statement of another node.
#pragma once

#include "scan/cursor_context.h"
#include "scan/scan_services.h"

namespace sidedb {

// Belongs to the event loop of services. The client has at most one pending call.
struct QueryContext {
  SessionAuthorization& get_authorization() const { return connection.get_settings().get_authorization(); }
  CursorContext create_cursor_context() const { return {connection, transaction}; }

  // The pending call and later ones fail with error, until `interruption` is reset.
  void interrupt(const Error& error) {
    interruption = error;
    if (wake_waiter) wake_waiter(error);
  }

  // After an interrupt, task continues in the background, so it must not refer to this context.
  template <typename T>
  Task<Result<T>> run_interruptibly(Task<Result<T>> task) {
    if (interruption) co_return *interruption;
    const Future<Result<T>> outcome;
    spawn([](Task<Result<T>> inner, Future<Result<T>> output) -> Task<> { output.set_value(co_await inner); }(
                                                                  std::move(task), outcome));
    wake_waiter = [&outcome](const Error& error) { outcome.set_value(error); };
    Result<T> result = co_await outcome;
    wake_waiter = nullptr;
    co_return result;
  }

  const ScanServices services;
  SessionContext& connection;
  TransactionProperties& transaction;
  const bool is_for_primary = false;  // the client is connected there
  AccessPointer access;               // what the current statement is checked against
  std::optional<Error> interruption;
  std::function<void(const Error&)> wake_waiter;  // ends the pending wait, if there is one
};

}  // namespace sidedb
