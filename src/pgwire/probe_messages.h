// What a server writes, outside any reply, to test whether a client whose input it has stopped reading still exists.
#pragma once

#include <string>
#include <string_view>

namespace sidedb {

struct ProbeMessages {
  std::string parameter_status;  // of a parameter that never changes
  std::string notice;            // during COPY FROM STDIN
};

const ProbeMessages& get_probe_messages();
bool starts_with_probe(std::string_view messages);

}  // namespace sidedb
