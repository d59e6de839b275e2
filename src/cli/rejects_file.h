// The file of `sidedb load --rejects`: one JSON object for each skipped record.
#pragma once

#include "bulk_load/load_driver.h"

namespace sidedb {

// Fails if path holds anything but earlier rejects, such as the load's input.
Status check_rejects_path(const std::string& path);

Status write_rejects_file(const std::string& path, std::span<const RejectedRecord> records);

}  // namespace sidedb
