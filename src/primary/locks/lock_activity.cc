#include "primary/locks/lock_activity.h"

namespace sidedb {
namespace {

// Indexed by TableLockMode.
constexpr std::array<std::string_view, 8> kModeNames = {
    "AccessShareLock", "RowShareLock",          "RowExclusiveLock", "ShareUpdateExclusiveLock",
    "ShareLock",       "ShareRowExclusiveLock", "ExclusiveLock",    "AccessExclusiveLock"};

LockActivity describe_lock(const Catalog& catalog, const LockRequestState& request) {
  LockActivity lock{"relation", std::string(kModeNames.at(static_cast<size_t>(request.mode))), request.is_granted};
  if (const auto* key = std::get_if<AdvisoryKey>(&request.target)) {
    lock.type = "advisory";
    lock.mode = request.mode == TableLockMode::kShare ? "ShareLock" : "ExclusiveLock";
    lock.advisory_key = key->value;
    lock.advisory_key_parts = key->is_pair ? 2 : 1;
  } else if (const MapId map = std::get<MapId>(request.target);
             map == kSchemaLockTable || map == kCatalogCommitLockTable) {
    lock.type = "object";
  } else {
    const std::shared_ptr<const Table> table = catalog.find_table(map);
    lock.relation_oid = compute_oid(table ? table->get_object_id() : ObjectId(map.value));
  }
  return lock;
}

}  // namespace

void add_lock_activity(SharedState& shared, std::vector<SessionActivity>& sessions) {
  std::vector<LockRequestState> requests = shared.table_locks.list_queued_requests();
  std::map<uint32_t, uint32_t> process_ids;  // by session number; zero for a publish or other internal work
  shared.owners.visit_owners([&](const LockOwner& owner) {
    process_ids[owner.get_session_number()] = owner.get_process_id();
    owner.find_weak_lock_holder([&](const WeakTableLock& lock) {
      requests.push_back({owner.get_process_id(), lock.table, lock.mode, true});
      return false;
    });
  });
  std::ranges::stable_partition(requests, &LockRequestState::is_granted);
  const CatalogPointer catalog = shared.sequencer.get_catalog().catalog;
  std::map<uint32_t, std::vector<LockActivity>> locks;
  for (const LockRequestState& request : requests)
    locks[request.process_id].push_back(describe_lock(*catalog, request));
  std::map<uint32_t, std::vector<uint32_t>> blockers;
  for (const auto& [waiter, transactions] : shared.wait_graph.copy_edges()) {
    for (const TransactionId transaction : transactions) {
      blockers[process_ids[get_session_number(waiter)]].push_back(process_ids[get_session_number(transaction)]);
    }
  }
  for (SessionActivity& session : sessions) {
    session.locks = std::move(locks[session.process_id]);
    session.blocking_process_ids = std::move(blockers[session.process_id]);
    // PostgreSQL shows the wait for a row as one for the transaction that holds it.
    if (!session.blocking_process_ids.empty() && (session.locks.empty() || session.locks.back().is_granted)) {
      session.locks.push_back({"transactionid", "ShareLock", false});
    }
  }
}

}  // namespace sidedb
