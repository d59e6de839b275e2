// The RPC by which page servers confirm that they still hold their parts of a sealed load.
#pragma once

#include <map>
#include <vector>

#include "common/error_reason.h"
#include "common/ids.h"
#include "common/key_range.h"

namespace sidedb {

// With kLoadNotSealed: a replica lacks files of the load. The seal stays valid, and PrepareLoad fetches them.
constexpr ErrorReason kLoadFilesMissing{"confirm_load"};

using MissingRanges = std::map<MapId, std::vector<KeyRange>>;

// On the foreground address. Returns the ranges of the server's replicas, joining ones too, that could not adopt the
// load, in a catalog at or after minimum_lsn. It neither reads nor fetches a segment, so one that has changed since its
// verification counts as missing until a PrepareLoad. kLoadAborted if the load is not open.
struct ConfirmLoad {
  static constexpr std::string_view kMethod = "page_server.confirm_load";
  using Response = MissingRanges;
  LoadId load;
  uint64_t manifest_hash = 0;
  Lsn minimum_lsn;
};

}  // namespace sidedb
