// Delivers interrupts to the handler of one connection, and only while it prepares or executes a statement.
#pragma once

#include "pgwire/scoped_timer.h"
#include "pgwire/session_handler.h"

namespace sidedb {

// It belongs to the connection's event loop. handler outlives it.
class StatementMonitor {
 public:
  explicit StatementMonitor(SessionHandler& handler) : handler_(handler) {}

  // A zero timeout is disabled.
  void begin_statement(Duration timeout) {
    is_running_ = true;
    if (timeout == Duration::zero()) return;
    timer_.start_timer(timeout, [this] {
      interrupt_statement({ErrorCode::kQueryCanceled, "canceling statement due to statement timeout"});
    });
  }

  void end_statement() {
    is_running_ = false;
    timer_.cancel_timer();
    if (interrupt_) handler_.clear_interrupt();
    interrupt_.reset();
  }

  // Does nothing between statements, or if the statement is already interrupted.
  void interrupt_statement(Error error) {
    if (is_running_ && !interrupt_) handler_.interrupt(interrupt_.emplace(std::move(error)));
  }

  bool is_running() const { return is_running_; }
  Status check_interrupt() const { return interrupt_ ? Status(*interrupt_) : Ok{}; }

 private:
  SessionHandler& handler_;
  ScopedTimer timer_;
  std::optional<Error> interrupt_;
  bool is_running_ = false;
};

}  // namespace sidedb
