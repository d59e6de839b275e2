// The framing of RPC messages on a stream. Internal to the RPC layer.
#pragma once

#include <list>
#include <memory>

#include "runtime/network.h"

namespace sidedb {

struct Frame {
  uint64_t call_id = 0;
  uint32_t method_id = 0;  // requests only
  bool is_error = false;   // responses only: payload describes an error
  std::string payload;
  LogIdentity sender;  // requests only
};

// Belongs to one event loop. Frames queued during one loop iteration leave in one write.
class FrameConnection : public std::enable_shared_from_this<FrameConnection> {
 public:
  // Frames may be queued before a stream is attached.
  void attach_stream(std::unique_ptr<Stream> stream);
  // is_compressible: the payload is compressed if the peer is on another machine.
  void queue_frame(Frame frame, bool is_compressible = false);
  // Needs a stream. One call at a time.
  Task<Result<Frame>> read_frame();
  void close();

  bool is_closed() const { return is_closed_; }
  // True while the peer is so far behind that no more should be queued.
  bool is_congested() const;
  uint64_t get_received_bytes() const { return received_bytes_; }
  // That of the frame whose payload is arriving, if there is one.
  std::optional<uint64_t> get_incoming_call_id() const { return incoming_call_id_; }

 private:
  bool has_queued_output() const { return !queued_buffers_.empty() || !queued_output_.empty(); }
  void start_writer();
  static Task<> write_queued_frames(std::shared_ptr<FrameConnection> self);
  Task<Status> read_exactly(std::span<char> destination);

  std::unique_ptr<Stream> stream_;
  bool is_closed_ = false;
  bool is_remote_ = false;
  bool is_writing_ = false;
  uint64_t received_bytes_ = 0;
  std::optional<uint64_t> incoming_call_id_;
  // They precede queued_output_. A large payload is queued here as it is, instead of being copied.
  std::list<std::string> queued_buffers_;
  size_t queued_buffer_bytes_ = 0;
  std::string queued_output_;
  std::string input_buffer_ = std::string(size_t{16} << 10, '\0');
  std::string_view unread_input_;  // into input_buffer_
};

}  // namespace sidedb
