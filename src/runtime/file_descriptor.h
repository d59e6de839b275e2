// The owner of a file descriptor. Internal to this library.
#pragma once

#include <unistd.h>

#include <utility>

namespace sidedb {

class FileDescriptor {
 public:
  // A negative number means that there is none.
  explicit FileDescriptor(int number = -1) : number_(number) {}
  FileDescriptor(FileDescriptor&& other) noexcept : number_(std::exchange(other.number_, -1)) {}
  FileDescriptor& operator=(FileDescriptor other) noexcept {
    std::swap(number_, other.number_);
    return *this;
  }
  ~FileDescriptor() {
    if (is_open()) close(number_);
  }

  bool is_open() const { return number_ >= 0; }
  int get_number() const { return number_; }

 private:
  int number_;
};

}  // namespace sidedb
