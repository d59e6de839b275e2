#include "cli/rejects_file.h"

#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>

namespace sidedb {

Status check_rejects_path(const std::string& path) {
  constexpr std::string_view kExpectedPrefix = R"({"rejected_record":)";
  if (std::error_code error; !std::filesystem::is_regular_file(path, error)) return Ok{};
  std::string prefix(kExpectedPrefix.size(), '\0');
  if (std::ifstream(path).read(prefix.data(), std::ssize(prefix)).gcount() == 0 || prefix == kExpectedPrefix)
    return Ok{};
  return make_error(ErrorCode::kInvalidParameterValue, "--rejects {} would overwrite a file with other contents", path);
}

Status write_rejects_file(const std::string& path, std::span<const RejectedRecord> records) {
  std::ofstream file(path);
  for (const RejectedRecord& record : records) {
    const nlohmann::ordered_json object = {{"rejected_record", record.location}, {"error", record.error.message}};
    file << object.dump(-1, ' ', false, nlohmann::ordered_json::error_handler_t::replace) << '\n';
  }
  file.close();
  if (file) return Ok{};
  return make_error(ErrorCode::kInvalidParameterValue, "cannot write --rejects {}: {}", path,
                    std::generic_category().message(errno));
}

}  // namespace sidedb
