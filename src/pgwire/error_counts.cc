#include "pgwire/error_counts.h"

#include <absl/base/no_destructor.h>

#include <mutex>

namespace sidedb {
namespace {

struct ClientErrorCounts {
  std::mutex mutex;
  std::map<std::string, uint64_t> counts_by_class;
};

ClientErrorCounts& get_client_error_counts() {
  static absl::NoDestructor<ClientErrorCounts> counts;
  return *counts;
}

}  // namespace

void count_client_error(ErrorCode code) {
  ClientErrorCounts& counts = get_client_error_counts();
  const std::scoped_lock lock(counts.mutex);
  ++counts.counts_by_class[format_sqlstate(code).substr(0, 2)];
}

void add_error_counts(std::map<std::string, uint64_t>& metrics) {
  ClientErrorCounts& counts = get_client_error_counts();
  const std::scoped_lock lock(counts.mutex);
  uint64_t& total_count = metrics["sql_errors"];
  for (const auto& [error_class, count] : counts.counts_by_class)
    total_count += metrics["sql_errors_class_" + error_class] = count;
}

}  // namespace sidedb
