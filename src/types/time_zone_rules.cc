#include "types/time_zone_rules.h"

#include <absl/strings/ascii.h>
#include <absl/time/internal/cctz/include/cctz/zone_info_source.h>

#include <algorithm>

namespace sidedb {
namespace {

using absl::time_internal::cctz::ZoneInfoSource;
using namespace std::string_view_literals;

struct TimeZoneFile {
  std::string_view lowercase_name;
  std::string_view name;
  std::string_view contents;
};

// Sorted by lowercase_name.
constexpr TimeZoneFile kTimeZoneFiles[] = {
#include "time_zone_files.inc"
};

const TimeZoneFile* find_time_zone_file(std::string_view name) {
  const std::string lowercase_name = absl::AsciiStrToLower(name);
  const auto matches = std::ranges::equal_range(kTimeZoneFiles, lowercase_name, {}, &TimeZoneFile::lowercase_name);
  return matches.empty() ? nullptr : matches.data();
}

class EmbeddedSource final : public ZoneInfoSource {
 public:
  explicit EmbeddedSource(std::string_view contents) : unread_bytes_(contents) {}

  size_t Read(void* destination, size_t size) override {
    size = unread_bytes_.copy(static_cast<char*>(destination), size);
    unread_bytes_.remove_prefix(size);
    return size;
  }

  int Skip(size_t size) override {
    unread_bytes_.remove_prefix(std::min(size, unread_bytes_.size()));
    return 0;
  }

 private:
  std::string_view unread_bytes_;
};

std::unique_ptr<ZoneInfoSource> open_embedded_source(
    const std::string& name, const std::function<std::unique_ptr<ZoneInfoSource>(const std::string&)>& /*open_file*/) {
  const TimeZoneFile* file = find_time_zone_file(name);
  return file == nullptr ? nullptr : std::make_unique<EmbeddedSource>(file->contents);
}

}  // namespace

std::optional<absl::TimeZone> find_iana_time_zone(std::string_view name) {
  const TimeZoneFile* file = find_time_zone_file(name);
  if (absl::TimeZone time_zone; file != nullptr && absl::LoadTimeZone(file->name, &time_zone)) return time_zone;
  return std::nullopt;
}

}  // namespace sidedb

// Abseil's documented extension point: every absl::LoadTimeZone() of the process reads from this source.
absl::time_internal::cctz_extension::ZoneInfoSourceFactory
    absl::time_internal::cctz_extension::zone_info_source_factory = sidedb::open_embedded_source;
