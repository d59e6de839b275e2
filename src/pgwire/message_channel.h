// The buffers between a connection and its stream. It belongs to the stream's event loop.
#pragma once

#include "pgwire/frontend_messages.h"
#include "runtime/admission_ticket.h"
#include "runtime/memory_account.h"

namespace sidedb {

class MessageChannel {
 public:
  // memory outlives the channel.
  MessageChannel(std::unique_ptr<Stream> stream, size_t maximum_message_bytes, MemoryAccount& memory);

  // The next buffered message. It is valid until read_input().
  std::optional<FrontendMessage> take_message() { return split_message(unread_input_); }
  std::string_view get_unread_input() const { return unread_input_; }
  // Call it when take_message() returns nullopt. kProtocolViolation for an invalid message length, and
  // kOutOfMemory if the memory account cannot hold the message.
  Task<Status> read_input(size_t minimum_space_bytes = 1);
  // The offset of the unread input in the client's stream. The setter precedes the first read.
  uint64_t get_input_offset() const { return read_offset_ - unread_input_.size(); }
  void set_input_offset(uint64_t offset) { read_offset_ = offset; }
  // Returns true once read_input() would not wait, or false after request_wakeup().
  Task<bool> wait_for_input();
  // Ends the pending or next wait_for_input().
  void request_wakeup();

  // Holds only whole messages whenever the connection is suspended.
  std::string& get_output() { return output_; }
  bool is_output_full() const { return output_.size() >= kOutputBufferBytes; }
  // Counts a large output as session memory. If that revokes the account, the connection ends unless the client reads
  // the output soon.
  void charge_output();
  Task<Status> write_output();
  // Of the outputs that count as session memory.
  uint64_t get_written_large_output_bytes() const { return written_large_output_bytes_; }
  // Whether the output is small enough for write_output_in_background().
  bool can_write_in_background() const { return background_output_.size() + output_.size() < kOutputBufferBytes; }
  // Writes the output once wait has succeeded, or else closes the channel. wait replaces an earlier one that has not
  // started.
  void write_output_in_background(Task<Status> wait);

  // Reads in the background while the connection is not reading, so that is_closed() notices a disconnected client.
  void start_background_read();
  // lib/pq rejects a ParameterStatus message during COPY FROM STDIN, so the probe is a notice while is_receiving.
  void set_receiving_copy_data(bool is_receiving) { is_receiving_copy_data_ = is_receiving; }
  // After it, reads and writes fail. fatal_error is sent instead of the buffered output, unless a write is pending.
  // A second call gives up on sending it, unless the client is still sending a refused message.
  void close(std::optional<Error> fatal_error = std::nullopt);
  bool is_waiting_for_client() const { return is_reading_ || is_writing_ || input_event_; }
  bool is_closed() const { return is_closed_; }
  // Await it after close() and before destruction.
  Task<> wait_for_background_tasks();

 private:
  // The input buffer grows from the first size to the second once a read has filled it.
  static constexpr size_t kInitialInputBufferBytes = 2 << 10;
  static constexpr size_t kInputBufferBytes = 16 << 10;
  static constexpr size_t kOutputBufferBytes = 64 << 10;

  // Moves the unread input to the start of the buffer, and returns the free space, which is at least minimum_size.
  Result<std::span<char>> prepare_input_space(size_t minimum_size);
  Task<> admit_large_message(size_t size_bytes);
  // Frees an empty buffer of more than retained_bytes.
  void shrink_output_buffer(size_t retained_bytes);
  Task<Ok> read_in_background();
  Task<Ok> write_in_background();
  bool is_writing_in_background() const { return background_write_ && !background_write_->is_ready(); }
  // The end of the stream is queued behind the unread input. A closed socket answers a write with a reset, which
  // fails the next write.
  void start_probe();
  Task<Ok> write_probe();
  // A client reads the error only after it has sent its whole message.
  Task<> discard_refused_message();
  Task<Ok> send_error_and_close(Error fatal_error);

  const std::unique_ptr<Stream> stream_;
  const size_t maximum_message_bytes_;
  MemoryAccount& memory_;
  MemoryCharge input_memory_;
  std::optional<AdmissionTicket> input_ticket_;  // while input_buffer_ is large
  MemoryCharge output_memory_;
  std::vector<char> input_buffer_;
  std::string_view unread_input_;  // within input_buffer_
  uint64_t read_offset_ = 0;       // of the end of unread_input_
  std::string background_input_;   // follows unread_input_ in the stream
  std::string output_;
  std::string background_output_;  // precedes output_ in the stream
  std::optional<Task<Status>> background_output_wait_;
  std::optional<Future<>> background_write_;
  std::optional<Future<>> background_read_;
  std::optional<Future<>> input_event_;  // set during wait_for_input()
  std::optional<Future<>> probe_write_;
  std::optional<Future<>> fatal_error_write_;
  uint64_t probed_offset_ = 0;  // read_offset_ at the last start_probe() during a COPY
  TimePoint next_copy_probe_time_;
  uint64_t written_large_output_bytes_ = 0;
  size_t refused_message_bytes_ = 0;
  TimePoint discard_deadline_;  // for the next part of the refused message
  bool is_reading_ = false;
  bool is_wakeup_requested_ = false;
  bool is_writing_ = false;
  bool is_closed_ = false;
  bool is_receiving_copy_data_ = false;
};

}  // namespace sidedb
