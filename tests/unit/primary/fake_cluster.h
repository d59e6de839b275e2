// In-memory stand-ins for the log nodes and page servers, with random delays. They keep every version, so they are also
// the reference against which the engine's answers are checked.
#pragma once

#include <set>

#include "log_client/log_writer.h"
#include "page_client/page_client.h"

namespace sidedb {

using LoadRows = std::map<MapId, std::map<std::string, std::string>>;

// Thread-safe. The loop that constructs it advances the commit and apply positions.
class FakeCluster final : public LogWriter {
 public:
  // Starts a term after previous_term's log, or the first one.
  explicit FakeCluster(const FakeCluster* previous_term = nullptr);

  Lsn get_initial_truncation_lsn() const override { return {}; }
  CatalogPointer get_initial_catalog() const override { return initial_catalog_; }
  Lsn append(std::string_view record) override;
  Lsn get_end_lsn() const override;
  Lsn get_capacity_lsn() const override { return capacity_lsn; }
  LsnWatermark& get_commit_watermark() override { return commit_watermark_; }
  bool has_lease() const override { return is_lease_valid; }
  Lsn get_next_round() const override { return Lsn(1); }
  Lsn request_confirmation(Lsn /*round*/, Lsn /*awaited_lsn*/) override { return {}; }
  LsnWatermark& get_confirmation_watermark() override { return get_commit_watermark(); }
  void set_truncation_lsn(Lsn lsn) override { truncation_lsn = lsn; }

  std::unique_ptr<PageClient> create_page_client();
  static std::vector<NodeName> list_page_servers() { return {"page-1", "page-2", "page-3"}; }
  void stage_load(LoadId load, LoadRows rows);
  void remove_staged_load(LoadId load);
  // server stops answering lease renewals.
  void stop_page_server(const NodeName& server);

  CatalogPointer get_catalog() const;
  RowVersion get_version(MapId map, const std::string& key, Lsn lsn = Lsn::get_maximum()) const;
  // The winners at lsn in key order, including tombstones.
  std::vector<KeyedVersion> list_versions(MapId map, const KeyRange& range, Lsn lsn) const;
  // The LSNs from the record before first_lsn to the end of the log.
  std::vector<Lsn> list_record_lsns(Lsn first_lsn) const;

  std::function<void()> observe_append;  // if set, append() calls it first
  std::atomic<bool> is_log_paused = false;
  std::atomic<bool> is_apply_paused = false;
  std::atomic<bool> are_reads_paused = false;  // the response is computed first, then delayed
  std::atomic<bool> are_replicas_complete = true;
  std::atomic<bool> are_servers_ahead = false;  // they report a position beyond the end of the log
  std::atomic<bool> sends_key_filters = true;
  std::atomic<bool> is_lease_valid = true;
  std::atomic<Lsn> truncation_lsn;
  std::atomic<Lsn> capacity_lsn = Lsn::get_maximum();
  std::atomic<Lsn> read_lease_lsn;
  std::atomic<uint64_t> row_read_count = 0;

 private:
  class Client;
  struct State {
    CatalogPointer catalog = std::make_shared<Catalog>();
    std::map<Lsn, std::string> transaction_parts;  // by TransactionPart::start_lsn
    std::vector<Lsn> record_lsns = {Lsn()};
    std::map<MapId, std::map<std::string, std::vector<RowVersion>>> versions;
    std::map<LoadId, LoadRows> staged_loads;
    std::set<NodeName> stopped_servers;
  };

  Task<> advance_positions();
  void apply_changes(const std::vector<CatalogChange>& changes, Lsn lsn);

  mutable std::mutex mutex_;
  State state_;
  CatalogPointer initial_catalog_;
  LsnWatermark commit_watermark_;
  LsnWatermark apply_watermark_;
};

uint64_t draw_below(uint64_t limit);
// Sleeps for a random time below limit.
Task<> sleep_randomly(Duration limit);

}  // namespace sidedb
