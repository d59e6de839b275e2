// Shows a load's progress on stderr: as a bar on a terminal, and otherwise only the reasons for which the load waits.
#pragma once

#include "bulk_load/load_driver.h"

namespace sidedb {

class LoadProgressDisplay {
 public:
  LoadProgressDisplay();

  void show_progress(const LoadProgress& progress);
  // Removes the bar.
  void clear_line() const;

 private:
  const bool is_terminal_;
  TimePoint work_start_time_;  // when planning ended
  TimePoint next_delay_report_time_;
  std::string reported_delay_reason_;
};

}  // namespace sidedb
