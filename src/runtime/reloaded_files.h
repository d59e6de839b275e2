// A value that is derived from small files, and derived again when they change.
#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "common/result.h"

namespace sidedb {

// Calls reload on a thread of its own after the files have changed and then stayed the same for a moment, so that
// several files can be replaced one after the other. It logs an error of reload.
class FileWatcher {
 public:
  // Construct it before the files are first read.
  explicit FileWatcher(std::vector<std::string> paths) : paths_(std::move(paths)) {}
  void start_watching(std::function<Status()> reload);

 private:
  std::vector<std::string> read_contents() const;

  const std::vector<std::string> paths_;
  std::vector<std::string> loaded_contents_ = read_contents();
  std::jthread thread_;
};

// Thread-safe. If the new files are invalid, the value stays.
template <typename T>
class ReloadedValue {
 public:
  using Loader = std::function<Result<std::unique_ptr<T>>()>;

  // It blocks.
  static Result<std::unique_ptr<ReloadedValue>> create(std::vector<std::string> paths, Loader load) {
    std::unique_ptr<ReloadedValue> result(new ReloadedValue(std::move(paths)));
    const auto reload = [self = result.get(), load = std::move(load)]() -> Status {
      SIDEDB_ASSIGN(std::unique_ptr<T> value, load());
      const std::scoped_lock lock(self->mutex_);
      self->value_ = std::move(value);
      return Ok{};
    };
    SIDEDB_TRY(reload());
    result->watcher_.start_watching(reload);
    return result;
  }

  std::shared_ptr<const T> get_value() const {
    const std::scoped_lock lock(mutex_);
    return value_;
  }

 private:
  explicit ReloadedValue(std::vector<std::string> paths) : watcher_(std::move(paths)) {}

  mutable std::mutex mutex_;
  std::shared_ptr<const T> value_;
  FileWatcher watcher_;  // last, because its thread uses the others
};

}  // namespace sidedb
