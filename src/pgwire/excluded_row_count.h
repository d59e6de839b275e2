// The correction of a command tag by the commit of its transaction.
#pragma once

#include <atomic>
#include <cstdint>

namespace sidedb {

// The rows that a large write has counted, but that concurrent transactions have since deleted or deselected. One
// thread sets the count, and another reports it.
class ExcludedRowCount {
 public:
  void add_rows(int64_t row_count) { count_ += row_count; }
  // For the command tag. A later commit must fail unless matches_report().
  uint64_t report_count() { return reported_count_ = count_.load(); }
  bool matches_report() const { return reported_count_ == kNotReported || reported_count_ == count_; }

 private:
  static constexpr uint64_t kNotReported = UINT64_MAX;

  std::atomic<uint64_t> count_ = 0;
  std::atomic<uint64_t> reported_count_ = kNotReported;
};

}  // namespace sidedb
