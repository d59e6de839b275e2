// The run-time parameters on which the rows of a query depend.
#pragma once

#include <set>
#include <string>

namespace sidedb {

struct ReadSettings {
  std::set<std::string, std::less<>> names;
  bool may_read_any = false;  // a name is known only during the execution
};

}  // namespace sidedb
