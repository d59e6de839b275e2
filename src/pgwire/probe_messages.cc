#include "pgwire/probe_messages.h"

#include "pgwire/backend_messages.h"
#include "pgwire/message_io.h"

namespace sidedb {

const ProbeMessages& get_probe_messages() {
  static const ProbeMessages kMessages = [] {
    constexpr char kParameterStatus = 'S';
    ProbeMessages messages;
    MessageBuilder(messages.parameter_status, kParameterStatus).add_string("server_encoding").add_string("UTF8");
    append_error_message(messages.notice, Severity::kNotice,
                         {ErrorCode::kSuccessfulCompletion, "COPY is still waiting, for example for a lock"});
    return messages;
  }();
  return kMessages;
}

bool starts_with_probe(std::string_view messages) {
  const ProbeMessages& probes = get_probe_messages();
  return messages.starts_with(probes.parameter_status) || messages.starts_with(probes.notice);
}

}  // namespace sidedb
