#include "page_client/held_position_reader.h"

namespace sidedb {

HeldPositionReader::HeldPositionReader(const ClusterConfig& cluster,
                                       std::function<Task<Result<CatalogPointer>>()> read_latest_catalog)
    : read_latest_catalog_(std::move(read_latest_catalog)),
      page_client_(PageClient::create(cluster, std::bind_front(&HeldPositionReader::get_routing_catalog, this))) {}

Task<Result<CatalogPointer>> HeldPositionReader::pin_catalog(Lsn lsn) {
  std::erase_if(pinned_catalogs_, [](const auto& entry) { return entry.second.expired(); });
  if (CatalogPointer pinned = pinned_catalogs_[lsn].lock()) co_return pinned;
  if (latest_catalog_->lsn < lsn) SIDEDB_CO_TRY(co_await refresh_catalog());
  SIDEDB_CO_ASSIGN(CatalogPointer catalog, co_await page_client_->read_catalog_at(lsn));
  // Another call may have pinned it meanwhile.
  if (CatalogPointer pinned = pinned_catalogs_[lsn].lock()) co_return pinned;
  pinned_catalogs_[lsn] = catalog;
  co_return catalog;
}

Task<Status> HeldPositionReader::refresh_catalog() {
  SIDEDB_CO_ASSIGN(CatalogPointer catalog, co_await read_latest_catalog_());
  if (catalog->lsn > latest_catalog_->lsn) latest_catalog_ = std::move(catalog);
  co_return Ok{};
}

Task<CatalogPointer> HeldPositionReader::get_routing_catalog(MapId map, bool is_stale) {
  if (is_stale) std::ignore = co_await refresh_catalog();
  CatalogPointer catalog = latest_catalog_;
  for (auto entry = pinned_catalogs_.rbegin(); entry != pinned_catalogs_.rend() && !catalog->find_map(map); ++entry) {
    if (CatalogPointer pinned = entry->second.lock()) catalog = std::move(pinned);
  }
  co_return catalog;
}

}  // namespace sidedb
