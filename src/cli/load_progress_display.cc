#include "cli/load_progress_display.h"

#include <sys/ioctl.h>
#include <unistd.h>

#include <cmath>

#include "common/diagnostics.h"

namespace sidedb {
namespace {

constexpr size_t kBarWidth = 20;
constexpr size_t kDefaultTerminalWidth = 80;
constexpr Duration kDelayReportInterval = 5s;
constexpr std::string_view kClearLine = "\r\x1b[K";

std::string_view format_phase(LoadPhase phase) {
  switch (phase) {
    case LoadPhase::kWaitingForLabel:
      return "waiting";
    case LoadPhase::kDecoding:
      return "decoding";
    case LoadPhase::kPlanning:
      return "planning";
    case LoadPhase::kMapping:
      return "parsing";
    case LoadPhase::kBuilding:
      return "building";
    case LoadPhase::kSealing:
      return "sealing";
    case LoadPhase::kPublishing:
      break;
  }
  return "publishing";
}

std::string format_bar(const LoadProgress& progress, std::chrono::duration<double> elapsed) {
  // Mapping a row and building it take about equal time, so each counts as half a row.
  const double completed_rows = static_cast<double>(progress.mapped_row_count + progress.built_row_count) / 2;
  const auto total_rows = static_cast<double>(std::max(progress.estimated_row_count, progress.mapped_row_count));
  const double fraction = completed_rows / std::max(total_rows, 1.0);
  std::string line =
      fmt::format("{:<10} [{:<{}}] {:3.0f}%", format_phase(progress.phase),
                  std::string(static_cast<size_t>(fraction * kBarWidth), '#'), kBarWidth, 100 * fraction);
  if (completed_rows == 0 || elapsed.count() <= 0) return line;
  const auto remaining_seconds = static_cast<uint64_t>(std::ceil(elapsed.count() * (1 - fraction) / fraction));
  return fmt::format("{}  {} rows/s  {}:{:02} left", line,
                     fmt::group_digits(static_cast<uint64_t>(completed_rows / elapsed.count())), remaining_seconds / 60,
                     remaining_seconds % 60);
}

size_t get_terminal_width() {
  winsize size{};
  ioctl(STDERR_FILENO, TIOCGWINSZ, &size);
  return size.ws_col > 0 ? size.ws_col : kDefaultTerminalWidth;
}

}  // namespace

LoadProgressDisplay::LoadProgressDisplay() : is_terminal_(isatty(STDERR_FILENO) != 0) {}

void LoadProgressDisplay::show_progress(const LoadProgress& progress) {
  const TimePoint now = get_monotonic_time();
  if (progress.phase < LoadPhase::kMapping || work_start_time_ == TimePoint()) work_start_time_ = now;
  if (!progress.delay_reason.empty() && progress.delay_reason != reported_delay_reason_ &&
      now >= next_delay_report_time_) {
    clear_line();
    print_diagnostic("waiting: {}\n", progress.delay_reason);
    reported_delay_reason_ = progress.delay_reason;
    next_delay_report_time_ = now + kDelayReportInterval;
  }
  if (is_terminal_) {
    print_diagnostic("{}{:.{}}", kClearLine, format_bar(progress, now - work_start_time_), get_terminal_width() - 1);
  }
}

void LoadProgressDisplay::clear_line() const {
  if (is_terminal_) print_diagnostic("{}", kClearLine);
}

}  // namespace sidedb
