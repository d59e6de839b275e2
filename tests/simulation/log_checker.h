// Judges what the clients of a simulated log observe. Violations are GoogleTest failures.
#pragma once

#include <map>
#include <set>

#include "log_client/log_reader.h"
#include "log_client/log_writer.h"
#include "simulator/simulation.h"

namespace sidedb {

class LogChecker {
 public:
  // A writer was told that record is committed at lsn.
  void add_acknowledgment(Lsn lsn, const std::string& record);
  // A reader received batch from from_lsn. The log is reconstructed from the batches of readers whose filter is empty,
  // which here means that they select everything.
  void add_batch(Lsn from_lsn, const LogBatch& batch, const std::optional<MapRange>& filter);
  // A reader was given catalog as the state at lsn, or, unless is_exact, at a later LSN.
  void add_catalog(Lsn lsn, const Catalog& catalog, bool is_exact);

  // Fails if a writer holds a lease although another does, or although a later term has started. A writer whose
  // clock has stopped is exempt.
  void check_leases() const;
  // Once an unfiltered reader has passed every observed LSN: checks that the log has no gap and explains all filtered
  // batches and catalogs.
  void check_history() const;

  Lsn get_acknowledged_lsn() const { return acknowledged_lsn_; }
  // The end of the last record that any client has seen committed.
  Lsn get_observed_lsn() const { return observed_lsn_; }
  Term get_term() const { return term_; }

  std::map<const LogWriter*, const SimulatedMachine*> writers;

 private:
  struct FilteredBatch {
    Lsn from_lsn;
    LogBatch batch;
    MapRange filter;
  };
  struct ObservedCatalog {
    Lsn lsn;
    Lsn catalog_lsn;
    bool is_exact = false;
  };

  void add_record(Lsn lsn, const std::string& record);
  void check_filtered_batch(const FilteredBatch& observed) const;

  std::map<Lsn, std::string> records_;
  std::set<Lsn> catalog_lsns_{Lsn()};
  std::vector<FilteredBatch> filtered_batches_;
  std::vector<ObservedCatalog> catalogs_;
  Lsn acknowledged_lsn_;
  Lsn observed_lsn_;
  Term term_;
};

}  // namespace sidedb
