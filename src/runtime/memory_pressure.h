// How a node responds when its resident memory approaches cache_bytes + memory_bytes. See journal/memory-bounds.md.
#pragma once

#include <cstdint>

#include "common/settings.h"

namespace sidedb {

// Of the real process. Code that also runs in the simulator uses Environment::get_resident_bytes().
uint64_t read_anonymous_resident_bytes();

// Above this resident size, free heap pages are released and caches shrink.
constexpr uint64_t compute_pressure_threshold(uint64_t budget_bytes) { return budget_bytes - budget_bytes / 16; }

// cache_bytes, reduced in proportion to the excess over the threshold, by at most half.
uint64_t compute_cache_capacity(const Settings& settings, uint64_t resident_bytes);

}  // namespace sidedb
