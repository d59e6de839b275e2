#include "simulation/log_checker.h"

#include <gtest/gtest.h>

#include "catalog/log_record.h"
#include "catalog/skipped_positions.h"

namespace sidedb {
namespace {

std::string rebuild_record(std::string_view catalog_changes, std::string_view mutations) {
  std::string record;
  begin_log_record(record,
                   catalog_changes.empty() ? std::vector<CatalogChange>() : *parse_catalog_changes(catalog_changes));
  record += mutations;
  finish_log_record(record);
  return record;
}

uint64_t count_record_positions(const std::string& record) {
  const std::string_view changes = parse_log_record(record)->catalog_changes;
  return record.size() + (changes.empty() ? 0 : count_skipped_positions(*parse_catalog_changes(changes)));
}

}  // namespace

void LogChecker::add_record(Lsn lsn, const std::string& record) {
  const auto [stored, is_new] = records_.try_emplace(lsn, record);
  ASSERT_TRUE(stored->second == record) << "two different records are committed at LSN " << lsn.value;
  observed_lsn_ = std::max(observed_lsn_, lsn);
  const std::string_view changes = parse_log_record(record)->catalog_changes;
  if (changes.empty()) return;
  catalog_lsns_.insert(lsn);
  const std::vector<CatalogChange> parsed_changes = *parse_catalog_changes(changes);
  if (const auto* start = std::get_if<StartTerm>(&parsed_changes.front())) term_ = std::max(term_, start->term);
}

void LogChecker::add_acknowledgment(Lsn lsn, const std::string& record) {
  acknowledged_lsn_ = std::max(acknowledged_lsn_, lsn);
  add_record(lsn, record);
}

void LogChecker::add_batch(Lsn from_lsn, const LogBatch& batch, const std::optional<MapRange>& filter) {
  observed_lsn_ = std::max(observed_lsn_, batch.end_lsn);
  if (filter) {
    filtered_batches_.push_back({from_lsn, batch, *filter});
    return;
  }
  std::vector<FilteredRecord> records = batch.records;
  if (!batch.catalog_changes.empty() && (records.empty() || records.back().lsn != batch.end_lsn)) {
    records.push_back({batch.end_lsn});
  }
  Lsn lsn = from_lsn;
  for (const FilteredRecord& filtered : records) {
    const std::string record =
        rebuild_record(filtered.lsn == batch.end_lsn ? batch.catalog_changes : std::string(), filtered.mutations);
    lsn.value += count_record_positions(record);
    ASSERT_EQ(filtered.lsn, lsn) << "a batch from LSN " << from_lsn.value << " has a gap";
    add_record(lsn, record);
  }
  ASSERT_EQ(batch.end_lsn, lsn);
}

void LogChecker::add_catalog(Lsn lsn, const Catalog& catalog, bool is_exact) {
  observed_lsn_ = std::max({observed_lsn_, lsn, catalog.lsn});
  catalogs_.push_back({lsn, catalog.lsn, is_exact});
}

void LogChecker::check_leases() const {
  size_t holder_count = 0;
  for (const auto& [writer, machine] : writers) {
    if (!writer->has_lease() || machine->has_been_frozen()) continue;
    ASSERT_EQ(++holder_count, 1);
    ASSERT_GE(writer->get_initial_catalog()->term, term_);
  }
}

void LogChecker::check_filtered_batch(const FilteredBatch& observed) const {
  std::vector<std::pair<Lsn, std::string>> expected;
  for (auto stored = records_.upper_bound(observed.from_lsn); stored != records_.upper_bound(observed.batch.end_lsn);
       ++stored) {
    const LogRecord record = *parse_log_record(stored->second);
    const bool is_last = stored->first == observed.batch.end_lsn;
    ASSERT_EQ(record.catalog_changes, is_last ? observed.batch.catalog_changes : "");
    std::string mutations;
    MutationReader reader(record.mutations);
    for (Mutation mutation; reader.read_next(mutation);) {
      if (!record.catalog_changes.empty() ||
          (mutation.map == observed.filter.map && observed.filter.range.contains(mutation.key))) {
        append_mutation(mutations, mutation);
      }
    }
    if (!mutations.empty()) expected.emplace_back(stored->first, mutations);
  }
  std::vector<std::pair<Lsn, std::string>> actual;
  actual.reserve(observed.batch.records.size());
  for (const FilteredRecord& record : observed.batch.records) actual.emplace_back(record.lsn, record.mutations);
  ASSERT_TRUE(actual == expected) << "the filtered batch from LSN " << observed.from_lsn.value << " is wrong";
}

void LogChecker::check_history() const {
  Lsn end_lsn;
  for (const auto& [lsn, record] : records_) {
    ASSERT_EQ(lsn.value - count_record_positions(record), end_lsn.value) << "committed records overlap or leave a gap";
    end_lsn = lsn;
  }
  ASSERT_EQ(end_lsn, observed_lsn_);
  for (const FilteredBatch& observed : filtered_batches_) check_filtered_batch(observed);
  for (const auto& [lsn, catalog_lsn, is_exact] : catalogs_) {
    ASSERT_TRUE(!lsn || records_.contains(lsn)) << "LSN " << lsn.value << " is not a record boundary";
    ASSERT_TRUE(catalog_lsns_.contains(catalog_lsn));
    const Lsn expected_lsn = *std::prev(catalog_lsns_.upper_bound(lsn));
    ASSERT_TRUE(is_exact ? catalog_lsn == expected_lsn : catalog_lsn >= expected_lsn)
        << "the catalog for LSN " << lsn.value << " is that of LSN " << catalog_lsn.value;
  }
}

}  // namespace sidedb
