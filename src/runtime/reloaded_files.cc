#include "runtime/reloaded_files.h"

#include <spdlog/spdlog.h>

#include <condition_variable>
#include <fstream>
#include <sstream>

#include "runtime/thread_priority.h"

namespace sidedb {

std::vector<std::string> FileWatcher::read_contents() const {
  std::vector<std::string> contents;
  contents.reserve(paths_.size());
  for (const std::string& path : paths_)
    contents.push_back((std::ostringstream() << std::ifstream(path).rdbuf()).str());
  return contents;
}

void FileWatcher::start_watching(std::function<Status()> reload) {
  thread_ = std::jthread([this, reload = std::move(reload)](const std::stop_token& stop_token) {
    constexpr auto kCheckInterval = std::chrono::milliseconds(500);
    set_thread_name("file-watcher");
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any stop_signal;
    std::vector<std::string> previous_contents = loaded_contents_;
    std::string reported_message;
    while (!stop_signal.wait_for(lock, stop_token, kCheckInterval, [&] { return stop_token.stop_requested(); })) {
      const std::vector<std::string> contents = read_contents();
      if (std::exchange(previous_contents, contents) != contents || contents == loaded_contents_) continue;
      // A failure is repeated, because its cause may be the permissions of a file.
      if (const Status status = reload()) {
        loaded_contents_ = contents;
        reported_message.clear();
      } else if (std::exchange(reported_message, status.get_error().message) != status.get_error().message) {
        spdlog::error("the previous contents of the changed files stay in use: {}", reported_message);
      }
    }
  });
}

}  // namespace sidedb
