#include "common/error_code.h"

namespace sidedb {

std::string format_sqlstate(ErrorCode code) {
  std::string sqlstate;
  for (int shift = 24; shift >= 0; shift -= 6) {
    sqlstate += static_cast<char>('0' + (static_cast<uint32_t>(code) >> shift & 63));
  }
  return sqlstate;
}

bool is_retryable(ErrorCode code) {
  const std::string error_class = format_sqlstate(code).substr(0, 2);
  return error_class == "SD" || error_class == "08" || error_class == "40" || error_class == "53" ||
         code == ErrorCode::kCannotConnectNow || code == ErrorCode::kLockNotAvailable;
}

}  // namespace sidedb
