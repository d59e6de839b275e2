#include "runtime/tls_stream.h"

#include <absl/strings/escaping.h>
#include <openssl/err.h>

#include "runtime/future.h"

namespace sidedb {
namespace {

// The input buffer doubles whenever a read fills it.
constexpr size_t kInitialInputBytes = size_t{2} << 10;
constexpr size_t kMaximumInputBytes = size_t{128} << 10;
// The records of this much data leave in one write, so they fill whole packets and are still in the processor's cache.
constexpr size_t kWriteBatchBytes = size_t{256} << 10;
constexpr size_t kRetainedOutputBytes = size_t{32} << 10;
constexpr size_t kRecordOverheadBytes = 32;
constexpr size_t kConnectionIdBytes = 16;
constexpr size_t kMaximumHandshakeBytes = size_t{64} << 10;
// RFC 8446, section 5.5, allows AES-GCM 2^24.5 records under one key.
constexpr uint64_t kRecordsPerKey = uint64_t{1} << 23;

// The memory through which OpenSSL reads and writes records.
struct RecordBuffers {
  std::string_view unread_input;
  std::string output;
  bool needs_input = false;  // OpenSSL has tried to read beyond unread_input
};

RecordBuffers& get_buffers(BIO* bio) { return *static_cast<RecordBuffers*>(BIO_get_data(bio)); }

int read_from_buffers(BIO* bio, char* destination, size_t capacity, size_t* size) {
  RecordBuffers& buffers = get_buffers(bio);
  *size = buffers.unread_input.copy(destination, capacity);
  buffers.unread_input.remove_prefix(*size);
  buffers.needs_input = *size == 0;
  BIO_clear_retry_flags(bio);
  if (buffers.needs_input) BIO_set_retry_read(bio);
  return buffers.needs_input ? 0 : 1;
}

int write_to_buffers(BIO* bio, const char* source, size_t size, size_t* written_size) {
  get_buffers(bio).output.append(source, size);
  *written_size = size;
  return 1;
}

BIO* create_bio(RecordBuffers& buffers) {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* result = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "sidedb");
    BIO_meth_set_read_ex(result, read_from_buffers);
    BIO_meth_set_write_ex(result, write_to_buffers);
    BIO_meth_set_ctrl(result, [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH; });
    return result;
  }();
  BIO* bio = BIO_new(method);
  SIDEDB_CHECK(bio != nullptr);
  BIO_set_data(bio, &buffers);
  BIO_set_init(bio, 1);
  return bio;
}

Error make_connection_error() {
  const std::string reason = ERR_peek_error() == 0 ? "the peer has closed the connection" : take_openssl_error();
  return {ErrorCode::kUnavailable, "TLS: " + reason};
}

class TlsStream final : public Stream {
 public:
  TlsStream(std::unique_ptr<Stream> transport, const TlsContext& context, const TlsOptions& options)
      : transport_(std::move(transport)), connection_(context.create_connection()) {
    BIO* bio = create_bio(buffers_);
    SSL_set_bio(connection_.get(), bio, bio);
    if (options.side == ConnectionSide::kServer) {
      SSL_set_accept_state(connection_.get());
    } else {
      SSL_set_connect_state(connection_.get());
      // Nodes trust no certificate, so this refuses a server that presents one instead of the pre-shared key.
      SSL_set_verify(connection_.get(), SSL_VERIFY_PEER, nullptr);
      if (!options.server_name.empty()) SSL_set_tlsext_host_name(connection_.get(), options.server_name.c_str());
    }
  }

  Task<Status> perform_handshake(Executor* pool) {
    const auto advance = [this] { return advance_handshake(); };
    for (size_t received_size = 0; received_size < kMaximumHandshakeBytes;) {
      Result<bool> is_complete = false;
      if (pool == nullptr) {
        is_complete = advance();
      } else {
        is_complete = co_await run_blocking(*pool, advance);
      }
      // After a failure, the output is the alert that tells the peer why.
      const Status status = co_await send_output();
      SIDEDB_CO_TRY(is_complete);
      if (!status || *is_complete) co_return status;
      SIDEDB_CO_TRY(co_await receive_handshake_record());
      received_size += buffers_.unread_input.size();
    }
    co_return make_handshake_error(fmt::format("it exceeds {} bytes", kMaximumHandshakeBytes));
  }

  Result<TlsSession> describe_session() const {
    constexpr std::string_view kLabel = "EXPERIMENTAL sidedb connection id";
    std::string id(kConnectionIdBytes, '\0');
    if (SSL_export_keying_material(connection_.get(), reinterpret_cast<unsigned char*>(id.data()), id.size(),
                                   kLabel.data(), kLabel.size(), nullptr, 0, 0) != 1)
      return make_handshake_error(take_openssl_error());
    const char* server_name = SSL_get_servername(connection_.get(), TLSEXT_NAMETYPE_host_name);
    return TlsSession{absl::BytesToHexString(id), get_used_key_identity(*connection_),
                      server_name == nullptr ? "" : server_name};
  }

  std::unique_ptr<Stream> release_transport() { return std::move(transport_); }

  Task<Result<size_t>> read_some(std::span<char> buffer) override {
    for (;;) {
      if (is_closed_) co_return Error{ErrorCode::kUnavailable, "the connection is closed"};
      size_t size = 0;
      while (size < buffer.size() && (!buffers_.unread_input.empty() || SSL_pending(connection_.get()) > 0)) {
        size_t record_size = 0;
        buffers_.needs_input = false;
        if (SSL_read_ex(connection_.get(), &buffer[size], buffer.size() - size, &record_size) == 1) {
          size += record_size;
        } else if (!buffers_.needs_input) {
          // The data before the end of the stream is returned first.
          read_error_ = make_connection_error();
          buffers_.unread_input = {};
          break;
        }
      }
      if (size > 0) co_return size;
      if (read_error_) co_return *read_error_;
      if (std::exchange(was_input_full_, false)) input_.resize(std::min(2 * input_.size(), kMaximumInputBytes));
      SIDEDB_CO_ASSIGN(const size_t received_size, co_await transport_->read_some(input_));
      buffers_.unread_input = {input_.data(), received_size};
      was_input_full_ = received_size == input_.size();
    }
  }

  Task<Status> write(std::string_view bytes) override {
    while (!bytes.empty()) {
      const std::string_view batch = bytes.substr(0, kWriteBatchBytes);
      bytes.remove_prefix(batch.size());
      SIDEDB_CO_TRY(encrypt_batch(batch));
      SIDEDB_CO_TRY(co_await send_output());
    }
    if (buffers_.output.capacity() > kRetainedOutputBytes) buffers_.output.shrink_to_fit();
    co_return Ok{};
  }

  void close() override {
    is_closed_ = true;
    transport_->close();
  }

  bool is_local() const override { return transport_->is_local(); }
  bool is_peer_lost() const override { return transport_->is_peer_lost(); }
  void limit_receive_buffer(size_t size_bytes) override { transport_->limit_receive_buffer(size_bytes); }

 private:
  static Error make_handshake_error(std::string_view reason) {
    return make_error(ErrorCode::kInvalidAuthorization, "the TLS handshake failed: {}", reason);
  }

  // Returns true if the handshake is complete, and false if it needs another record.
  Result<bool> advance_handshake() {
    buffers_.needs_input = false;
    if (SSL_do_handshake(connection_.get()) == 1) return true;
    if (buffers_.needs_input) return false;
    return make_handshake_error(take_openssl_error());
  }

  Task<Status> receive_handshake_record() {
    std::array<char, SSL3_RT_HEADER_LENGTH> header{};
    SIDEDB_CO_TRY(co_await read_exactly(*transport_, header));
    const auto get_byte = [&](size_t index) -> size_t { return static_cast<uint8_t>(header[index]); };
    if (get_byte(1) != SSL3_VERSION_MAJOR) co_return make_handshake_error("the peer does not use TLS");
    const size_t record_size = header.size() + (get_byte(3) << 8 | get_byte(4));
    input_.resize(std::max(input_.size(), record_size));
    std::ranges::copy(header, input_.begin());
    buffers_.unread_input = {input_.data(), record_size};
    co_return co_await read_exactly(*transport_, std::span(input_).first(record_size).subspan(header.size()));
  }

  Status encrypt_batch(std::string_view batch) {
    const size_t record_count = batch.size() / SSL3_RT_MAX_PLAIN_LENGTH + 1;
    buffers_.output.reserve(batch.size() + record_count * kRecordOverheadBytes);
    records_under_key_ += record_count;
    if (records_under_key_ > kRecordsPerKey && SSL_version(connection_.get()) == TLS1_3_VERSION) {
      if (SSL_key_update(connection_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) != 1) return make_connection_error();
      records_under_key_ = record_count;
    }
    size_t size = 0;
    if (SSL_write_ex(connection_.get(), batch.data(), batch.size(), &size) != 1) return make_connection_error();
    return Ok{};
  }

  // A concurrent read may append an alert, so the bytes that are being sent are moved out of the buffer.
  Task<Status> send_output() {
    if (buffers_.output.empty()) co_return Ok{};
    std::string records = std::exchange(buffers_.output, {});
    const Status status = co_await transport_->write(records);
    records.assign(buffers_.output);
    buffers_.output = std::move(records);
    co_return status;
  }

  std::unique_ptr<Stream> transport_;
  RecordBuffers buffers_;
  SslPointer connection_;
  std::vector<char> input_ = std::vector<char>(kInitialInputBytes);
  bool was_input_full_ = false;
  bool is_closed_ = false;
  uint64_t records_under_key_ = 0;
  std::optional<Error> read_error_;
};

}  // namespace

Task<Result<std::unique_ptr<Stream>>> start_tls(std::unique_ptr<Stream> transport, const TlsContext& context,
                                                TlsOptions options) {
  auto stream = std::make_unique<TlsStream>(std::move(transport), context, options);
  SIDEDB_CO_TRY(co_await stream->perform_handshake(options.handshake_pool));
  if (options.session != nullptr) {
    SIDEDB_CO_ASSIGN(*options.session, stream->describe_session());
  }
  if (options.usage == TlsUsage::kHandshakeOnly) co_return stream->release_transport();
  co_return std::move(stream);
}

}  // namespace sidedb
