#include "object_store/object_store.h"

#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include "object_store/directory_store.h"
#include "object_store/s3_store.h"

namespace sidedb {

bool is_object_store_url(std::string_view text) { return text.starts_with("s3://") || text.starts_with("file://"); }

Result<std::shared_ptr<ObjectStore>> open_object_store(std::string_view url, Environment& environment,
                                                       OpenMode creation_mode) {
  if (absl::ConsumePrefix(&url, "file://") && url.starts_with('/')) {
    return create_directory_store(environment, std::string(absl::StripSuffix(url, "/")), creation_mode);
  }
  // The message omits url, which may contain a password.
  if (!absl::ConsumePrefix(&url, "s3://")) {
    return make_error(ErrorCode::kInvalidParameterValue, "the URL must be s3://BUCKET/PREFIX or file:///ABSOLUTE_PATH");
  }
  const std::pair<std::string, std::string> parts =
      absl::StrSplit(absl::StripSuffix(url, "/"), absl::MaxSplits('/', 1));
  SIDEDB_ASSIGN(S3Settings settings, read_s3_settings());
  return create_s3_store(environment, std::move(settings), parts.first, parts.second);
}

Status check_object_name(std::string_view name) {
  for (const std::string_view component : absl::StrSplit(name, '/')) {
    if (component.empty() || component == "." || component == ".." || component.find('\0') != std::string_view::npos) {
      return make_error(ErrorCode::kInvalidName, "{:?} is not a valid object name", name);
    }
  }
  return Ok{};
}

}  // namespace sidedb
