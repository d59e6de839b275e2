#include "cli/pipe_input.h"

#include <fcntl.h>
#include <poll.h>
#include <unistd.h>

#include <filesystem>

#include "runtime/future.h"

namespace sidedb {
namespace {

constexpr int kReadBytes = 1 << 20;
constexpr int kInterruptPollMilliseconds = 100;

// Blocks until it has kReadBytes or the input ends.
Result<std::string> read_descriptor(int descriptor, const std::string& path, const std::atomic<bool>& is_interrupted) {
  std::string bytes(kReadBytes, '\0');
  size_t size = 0;
  while (size < bytes.size() && !is_interrupted) {
    if (pollfd request{descriptor, POLLIN}; poll(&request, 1, kInterruptPollMilliseconds) <= 0) continue;
    const ssize_t read_size = read(descriptor, &bytes[size], bytes.size() - size);
    if (read_size == 0) break;
    if (read_size > 0) {
      size += read_size;
    } else if (errno != EINTR && errno != EAGAIN) {
      return make_error(ErrorCode::kIoError, "cannot read {}: {}", path, std::generic_category().message(errno));
    }
  }
  if (is_interrupted) return make_error(ErrorCode::kLoadAborted, "the load was canceled");
  bytes.resize(size);
  return bytes;
}

// The descriptor stays open until the command exits.
struct PipeReader {
  std::string path;
  const std::atomic<bool>& is_interrupted;
  Executor& pool;
  int descriptor = -1;

  Task<Result<std::string>> operator()() {
    if (descriptor < 0) {
      descriptor = path == kStandardInputPath ? STDIN_FILENO : open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK);
      if (descriptor < 0) {
        co_return make_error(ErrorCode::kIoError, "cannot open {}: {}", path, std::generic_category().message(errno));
      }
      fcntl(descriptor, F_SETPIPE_SZ, kReadBytes);  // the writer then continues while the bytes are stored
    }
    co_return co_await run_blocking(pool, [this] { return read_descriptor(descriptor, path, is_interrupted); });
  }
};

}  // namespace

bool is_pipe(const std::string& path) {
  std::error_code error;
  return std::filesystem::is_other(path, error);
}

InputStream make_pipe_stream(const std::string& path, const std::atomic<bool>& is_interrupted) {
  return PipeReader{path, is_interrupted, get_environment().create_thread_pool("load-pipe", 1, Priority::kBulk)};
}

}  // namespace sidedb
