// Identifies the log that a process follows. Every RPC request carries its sender's identity, so that no node mixes
// the data of two clusters, or of two histories of one log.
#pragma once

#include <atomic>
#include <forward_list>
#include <mutex>
#include <string_view>

#include "common/ids.h"

namespace sidedb {

// Random, and chosen by the log nodes at their first start. Zero means unknown.
using ClusterId = StrongInteger<struct ClusterIdTag, uint64_t>;

struct LogIdentity {
  ClusterId cluster_id;
  // The first committed position that the process has seen in the latest term that it knows.
  Term term;
  Lsn lsn;
};

// Thread-safe. Reading takes no lock.
class LogIdentityHolder {
 public:
  LogIdentity get_identity() const { return *current_.load(std::memory_order_acquire); }

  // Does nothing if the process has a cluster id: only a restart discards what it has cached of that cluster.
  void adopt_cluster_id(ClusterId cluster_id) {
    const std::scoped_lock lock(mutex_);
    if (!versions_.front().cluster_id) current_ = &versions_.emplace_front(LogIdentity{.cluster_id = cluster_id});
  }

  void record_commit(Term term, Lsn lsn) {
    const std::scoped_lock lock(mutex_);
    const LogIdentity latest = versions_.front();
    if (term > latest.term) current_ = &versions_.emplace_front(LogIdentity{latest.cluster_id, term, lsn});
  }

  // For restart_if_history_was_lost(). Both are zero until the process has read the log.
  std::atomic<Term> first_term;
  std::atomic<Term> checked_term;

 private:
  std::mutex mutex_;
  std::forward_list<LogIdentity> versions_{LogIdentity()};  // one per term; readers may still use the older ones
  std::atomic<const LogIdentity*> current_ = &versions_.front();
};

// Every RpcServer answers this with LogIdentityHolder::first_term.
struct GetFirstTerm {
  static constexpr std::string_view kMethod = "node.get_first_term";
  using Response = Term;
};

}  // namespace sidedb
