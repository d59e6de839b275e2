// The primary's copy of a sealed load's key filters. With it, a cache entry is checked against the load when it is next
// used, before or after the publish, without a request. See journal/load-fixed-costs.md.
#pragma once

#include "catalog/catalog.h"
#include "protocol/load_preview_messages.h"
#include "runtime/task.h"

namespace sidedb {

class PageClient;

// Immutable.
class LoadKeyFilters {
 public:
  // Null after a failure, after timeout, or if the filters would exceed maximum_bytes. catalog has the load's tables.
  static Task<std::shared_ptr<const LoadKeyFilters>> fetch(PageClient& pages, const Catalog& catalog,
                                                           const OpenLoad& load, uint64_t maximum_bytes,
                                                           Duration timeout);

  // table is one of the load's.
  bool may_contain(MapId table, std::string_view key) const;
  uint64_t get_size_bytes() const { return size_bytes_; }

 private:
  std::map<MapId, std::vector<SegmentKeyFilter>> segments_;  // in key order
  uint64_t size_bytes_ = sizeof(*this);
};

using LoadKeyFiltersPointer = std::shared_ptr<const LoadKeyFilters>;

}  // namespace sidedb
