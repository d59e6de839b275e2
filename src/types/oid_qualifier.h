// Stored SQL text names a user's type or function as pg_oid_16400.name, so that neither a rename nor search_path
// changes its meaning. Only the OID identifies the object; the name is that of a result column. No schema can have such
// a name. sql/system/user_object_names.h converts between the two forms.
#pragma once

#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>

#include <optional>

namespace sidedb {

constexpr std::string_view kOidQualifierPrefix = "pg_oid_";

inline std::string format_oid_qualifier(uint32_t oid) { return fmt::format("{}{}", kOidQualifierPrefix, oid); }

inline std::optional<uint32_t> parse_oid_qualifier(std::string_view name) {
  uint32_t oid = 0;
  if (!absl::ConsumePrefix(&name, kOidQualifierPrefix) || !absl::SimpleAtoi(name, &oid)) return std::nullopt;
  return oid;
}

}  // namespace sidedb
