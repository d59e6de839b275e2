// The part of an index entry by which a unique index compares it with others.
#pragma once

#include "types/key_encoding.h"

namespace sidedb {

// The index columns of key, which have formats, or nullopt if they cannot conflict with those of another entry.
inline std::optional<std::string_view> find_unique_prefix(std::string_view key, std::span<const KeyPartFormat> formats,
                                                          bool are_nulls_distinct) {
  size_t prefix_size = 0;
  for (const KeyPartFormat& format : formats) {
    const std::optional<size_t> part_size = get_key_part_size(key.substr(prefix_size), format);
    const bool is_null = format.is_nullable && part_size == 1;
    if (!part_size || (is_null && are_nulls_distinct)) return std::nullopt;
    prefix_size += *part_size;
  }
  return key.substr(0, prefix_size);
}

}  // namespace sidedb
