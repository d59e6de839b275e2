// A ResultWriter without a client.
#pragma once

#include "pgwire/session_handler.h"

namespace sidedb {

// Collects the encoded rows of a query. A derived class decides when and how they are flushed.
class MessageBuffer : public ResultWriter {
 public:
  // What the arguments refer to outlives the object.
  MessageBuffer(const DataRowEncoder& encoder, ComputationControl& control) : encoder_(encoder), control_(control) {}

  uint64_t get_row_count() const { return row_count_; }
  uint64_t get_buffered_bytes() const { return messages_.size(); }
  std::string take_messages() { return std::exchange(messages_, {}); }

  uint64_t get_remaining_row_count() const final { return kNoRowLimit; }
  const DataRowEncoder& get_encoder() const final { return encoder_; }
  ComputationControl& get_computation_control() const final { return control_; }
  Status write_row(std::span<const Value> values) final {
    ++row_count_;
    const Computation computation(control_);
    return encoder_.append_row(messages_, values);
  }
  void write_encoded_rows(std::string_view messages, uint64_t row_count) final {
    row_count_ += row_count;
    messages_ += messages;
  }

 private:
  const DataRowEncoder encoder_;
  ComputationControl& control_;
  std::string messages_;
  uint64_t row_count_ = 0;
};

}  // namespace sidedb
