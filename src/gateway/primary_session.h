// Relays one client's session to the primary, and to each of its successors.
#pragma once

#include "gateway/primary_locator.h"
#include "gateway/session_tracker.h"
#include "pgwire/client_startup.h"

namespace sidedb {

// Belongs to the event loop of its locator. Its coroutines share its ownership.
class PrimarySession : public std::enable_shared_from_this<PrimarySession> {
 public:
  // locator and available_state_bytes outlive the session.
  PrimarySession(std::unique_ptr<Stream> client, GatewayStartup startup, PrimaryLocator& locator,
                 int64_t& available_state_bytes)
      : client_(std::move(client)), startup_(std::move(startup)), locator_(locator), tracker_(available_state_bytes) {}

  // Returns when the session has ended.
  Task<> relay_session();
  // Leaves a primary that the locator no longer names, since a stopped one never closes its connections.
  void leave_replaced_primary();
  // Ends the delay of an idle session. Returns false if there is no resumption to wait for.
  bool request_resumption();
  bool record_cancel_request(CancelKey key) { return tracker_.record_cancel_request(key); }

 private:
  Task<> read_requests(std::shared_ptr<PrimarySession> self);
  // Returns at once if another call is writing, or if there is no server.
  Task<> write_requests(std::shared_ptr<PrimarySession> self);
  // Returns when the server's connection has ended.
  Task<> relay_replies();
  // Connects to a primary of another term than term_.
  Task<Status> connect_to_next_primary();
  void close_streams();

  const std::unique_ptr<Stream> client_;
  const GatewayStartup startup_;
  PrimaryLocator& locator_;
  SessionTracker tracker_;
  std::shared_ptr<Stream> server_;
  Term term_;          // of the last server
  Term replied_term_;  // of the last server that has replied
  Notifier request_arrival_;
  Notifier write_completion_;
  std::string request_buffer_;
  bool is_writing_ = false;
  bool is_writing_replies_ = false;
  bool is_closed_ = false;
};

}  // namespace sidedb
