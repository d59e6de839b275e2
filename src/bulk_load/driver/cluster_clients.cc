#include "bulk_load/driver/cluster_clients.h"

#include "protocol/placement_messages.h"

namespace sidedb {
namespace {

constexpr Duration kCatalogTimeout = 10s;
constexpr Duration kProposalTimeout = 10s;
constexpr Duration kProposalAttemptTimeout = 2s;
// The primary answers a publish only after it has warmed its cache and waited for conflicting transactions.
constexpr Duration kPublishAttemptTimeout = 30s;

}  // namespace

ClusterClients::ClusterClients(const ClusterConfig& cluster)
    : cluster_(cluster),
      log_reader_(LogReader::create(cluster)),
      primary_(cluster, Role::kPrimary),
      controller_(cluster, Role::kController) {}

PageClient& ClusterClients::get_page_client() {
  if (!page_client_) {
    page_client_ = PageClient::create(cluster_, [this](MapId, bool is_stale) -> Task<CatalogPointer> {
      if (is_stale) std::ignore = co_await read_latest_catalog();
      co_return catalog_;
    });
  }
  return *page_client_;
}

Task<Result<Lsn>> ClusterClients::read_latest_lsn() { return log_reader_->read_latest_lsn(kCatalogTimeout); }

Task<Result<CatalogPointer>> ClusterClients::read_latest_catalog() {
  SIDEDB_CO_ASSIGN(const Lsn lsn, co_await read_latest_lsn());
  SIDEDB_CO_ASSIGN(CatalogPointer catalog, co_await log_reader_->read_catalog(lsn, kCatalogTimeout));
  if (!catalog_ || catalog->lsn > catalog_->lsn) catalog_ = std::move(catalog);
  co_return catalog_;
}

Task<Result<LabelPage>> ClusterClients::read_labels(std::string first_label, uint32_t limit) {
  return log_reader_->read_labels(catalog_->lsn, std::move(first_label), limit, kCatalogTimeout);
}

Task<Result<LsnBounds>> ClusterClients::find_lsn_at_time(int64_t unix_microseconds) {
  // Only a later record shows when the last commits became durable.
  SIDEDB_CO_ASSIGN(const ProposalResult empty_record, co_await append_empty_record());
  co_return co_await log_reader_->find_lsn_at_time(empty_record.lsn, unix_microseconds, kCatalogTimeout);
}

Task<Result<ProposalResult>> ClusterClients::append_empty_record() {
  return primary_.call(ProposePlacement{}, kProposalAttemptTimeout, kProposalTimeout);
}

Task<Result<ProposalResult>> ClusterClients::propose_change(CatalogChange change) {
  const bool is_publish = std::holds_alternative<PublishLoad>(change);
  return primary_.call(ProposeChange{std::move(change)}, is_publish ? kPublishAttemptTimeout : kProposalAttemptTimeout,
                       kProposalTimeout);
}

}  // namespace sidedb
