// Locates the pages on a simulated page server's disk, so that a fault can corrupt the page of known keys.
#pragma once

#include "catalog/catalog.h"
#include "simulator/simulation.h"

namespace sidedb {

struct StoredPage {
  MapId map;
  ShardId shard;
  KeyRange range;  // see get_page_key_range()
  std::string path;
  uint64_t offset = 0;      // of a byte in the page
  bool owns_block = false;  // no other page has a byte in the block at offset
};

// The pages of the replicas in the server's checkpoint, each replica's oldest run first.
std::vector<StoredPage> list_stored_pages(SimulatedMachine& server);
// Inverts a byte of the page. Half of the pages that own a block become unreadable instead.
void corrupt_page(SimulatedMachine& server, const StoredPage& page);

// Every pair of a page of left and a page of right that belong to the same shard and have no key in common.
std::vector<std::pair<StoredPage, StoredPage>> list_disjoint_page_pairs(SimulatedMachine& left,
                                                                        SimulatedMachine& right);

}  // namespace sidedb
