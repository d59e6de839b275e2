// Standard input and named pipes as the input of a load.
#pragma once

#include "bulk_load/load_driver.h"

namespace sidedb {

constexpr std::string_view kStandardInputPath = "-";

bool is_pipe(const std::string& path);

// Call it on an event loop. The stream fails with kLoadAborted once is_interrupted is set, even at the pipe's end: the
// same signal may have ended the writer.
InputStream make_pipe_stream(const std::string& path, const std::atomic<bool>& is_interrupted);

}  // namespace sidedb
