// How many errors this process has sent to SQL clients. Thread-safe.
#pragma once

#include <map>
#include <string>

#include "common/error_code.h"

namespace sidedb {

void count_client_error(ErrorCode code);
// Adds sql_errors, and sql_errors_class_XX for each class of SQLSTATE that has occurred.
void add_error_counts(std::map<std::string, uint64_t>& metrics);

}  // namespace sidedb
