// Delivers interrupts to the handler of one connection, and only while it prepares or executes a statement.
#pragma once

#include "pgwire/scoped_timer.h"
#include "pgwire/session_handler.h"

namespace sidedb {

// It belongs to the connection's event loop. handler and control outlive it.
class StatementMonitor {
 public:
  StatementMonitor(SessionHandler& handler, ComputationControl& control) : handler_(handler), control_(control) {}

  // A zero timeout is disabled.
  void begin_statement(Duration timeout) {
    is_running_ = true;
    if (timeout == Duration::zero()) return;
    timer_.start_timer(timeout, [this] {
      interrupt_statement({ErrorCode::kQueryCanceled, "canceling statement due to statement timeout"});
    });
  }

  void disable_timeout() { timer_.cancel_timer(); }

  void end_statement() {
    is_running_ = false;
    timer_.cancel_timer();
    if (!control_.is_interrupted()) return;
    handler_.clear_interrupt();
    control_.clear_interrupt();
  }

  // Does nothing between statements, or if the statement is already interrupted.
  void interrupt_statement(const Error& error) {
    if (!is_running_ || control_.is_interrupted()) return;
    control_.interrupt(error);
    handler_.interrupt(error);
  }

  bool is_running() const { return is_running_; }
  Status check_interrupt() const { return control_.is_interrupted() ? control_.check_status() : Ok{}; }

 private:
  SessionHandler& handler_;
  ComputationControl& control_;
  ScopedTimer timer_;
  bool is_running_ = false;
};

}  // namespace sidedb
