// Reads positions that retention holds keep, including the maps that have been dropped since.
#pragma once

#include "page_client/page_client.h"

namespace sidedb {

// Belongs to the event loop that created it and lives as long as its node.
class HeldPositionReader {
 public:
  // read_latest_catalog includes every change acknowledged before its call.
  HeldPositionReader(const ClusterConfig& cluster, std::function<Task<Result<CatalogPointer>>()> read_latest_catalog);

  // The page client can route to the maps of the result for as long as the caller keeps it.
  Task<Result<CatalogPointer>> pin_catalog(Lsn lsn);
  PageClient& get_page_client() { return *page_client_; }

 private:
  Task<CatalogPointer> get_routing_catalog(MapId map, bool is_stale);
  Task<Status> refresh_catalog();

  const std::function<Task<Result<CatalogPointer>>()> read_latest_catalog_;
  const std::unique_ptr<PageClient> page_client_;
  CatalogPointer latest_catalog_ = std::make_shared<Catalog>();
  std::map<Lsn, std::weak_ptr<const Catalog>> pinned_catalogs_;
};

}  // namespace sidedb
