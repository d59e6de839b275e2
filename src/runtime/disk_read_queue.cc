#include "runtime/disk_read_queue.h"

#include <fmt/format.h>
#include <sys/eventfd.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>

namespace sidedb {
namespace {

// Enough to saturate a disk. io_submit() would block the loop if the reads exceeded the device's own queue.
constexpr size_t kMaximumSubmittedReads = 64;

}  // namespace

struct DiskReadQueue::PendingRead : std::suspend_always {
  iocb request{};
  std::coroutine_handle<> awaiter;
  int64_t result = 0;

  void await_suspend(std::coroutine_handle<> handle) { awaiter = handle; }
};

DiskReadQueue::DiskReadQueue() : completion_event_(FileDescriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK))) {
  if (completion_event_.get_number() < 0 || syscall(SYS_io_setup, kMaximumSubmittedReads, &kernel_queue_) < 0) {
    get_environment().terminate_node(
        fmt::format("cannot set up asynchronous disk reads: {}; check fs.aio-max-nr and the limit of open files",
                    std::generic_category().message(errno)));
  }
  spawn(wait_for_completions());
}

DiskReadQueue::~DiskReadQueue() { syscall(SYS_io_destroy, kernel_queue_); }

Task<int64_t> DiskReadQueue::read(int descriptor, uint64_t offset, std::span<char> buffer) {
  PendingRead read;
  read.request.aio_data = std::bit_cast<uint64_t>(&read);
  read.request.aio_lio_opcode = IOCB_CMD_PREAD;
  read.request.aio_fildes = descriptor;
  read.request.aio_buf = std::bit_cast<uint64_t>(buffer.data());
  read.request.aio_nbytes = buffer.size();
  read.request.aio_offset = static_cast<int64_t>(offset);
  read.request.aio_flags = IOCB_FLAG_RESFD;
  read.request.aio_resfd = completion_event_.get_number();
  waiting_reads_.push_back(&read);
  if (!std::exchange(is_submission_posted_, true)) {
    get_current_loop().post([this] {
      is_submission_posted_ = false;
      submit_reads();
    });
  }
  co_await read;
  co_return read.result;
}

void DiskReadQueue::submit_reads() {
  while (const size_t count = std::min(waiting_reads_.size(), kMaximumSubmittedReads - submitted_count_)) {
    std::array<iocb*, kMaximumSubmittedReads> requests{};
    for (size_t i = 0; i < count; ++i) requests[i] = &waiting_reads_[i]->request;
    const int64_t accepted_count = syscall(SYS_io_submit, kernel_queue_, count, requests.data());
    if (accepted_count >= 0) {
      submitted_count_ += accepted_count;
      waiting_reads_.erase(waiting_reads_.begin(), waiting_reads_.begin() + accepted_count);
    } else {
      // The error is that of the first request.
      waiting_reads_.front()->result = -errno;
      get_current_loop().post(waiting_reads_.front()->awaiter);
      waiting_reads_.pop_front();
    }
  }
}

Task<> DiskReadQueue::wait_for_completions() {
  for (;;) {
    co_await completion_event_.wait_until_readable();
    if (completion_event_.get_number() < 0) co_return get_environment().terminate_node("cannot watch disk reads");
    completion_event_.mark_drained();
    complete_reads();
  }
}

void DiskReadQueue::complete_reads() {
  std::array<io_event, kMaximumSubmittedReads> events;
  timespec no_wait{};
  const size_t event_count = std::max(
      TEMP_FAILURE_RETRY(syscall(SYS_io_getevents, kernel_queue_, 0, events.size(), events.data(), &no_wait)), 0L);
  submitted_count_ -= event_count;
  submit_reads();
  for (const io_event& event : std::span(events).first(event_count)) {
    auto* const read = std::bit_cast<PendingRead*>(event.data);
    read->result = event.res;
    read->awaiter.resume();
  }
}

}  // namespace sidedb
