#include "common/check.h"

#include <spdlog/spdlog.h>

#include <cstdlib>

namespace sidedb {

void abort_process(std::string_view message, std::source_location location) {
  spdlog::critical("{}:{}: {}", location.file_name(), location.line(), message);
  spdlog::default_logger()->flush();
  std::abort();
}

}  // namespace sidedb
