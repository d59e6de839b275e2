#include <set>

#include "catalog/log_record.h"
#include "log_client/log_reader.h"
#include "simulation/cluster/clients.h"

namespace sidedb {

Task<> run_log_observer(Workload& workload, const ClusterConfig& cluster) {
  History& history = workload.history;
  const std::unique_ptr<LogReader> reader = LogReader::create(cluster);
  reader->set_filter({{get_table_map(kEventTable), {}}});
  std::map<LoadId, size_t> load_indexes;
  std::set<int64_t> event_ids;
  for (;;) {
    const Result<LogBatch> batch = co_await reader->read_batch(history.observed_lsn);
    if (!batch) {
      history.violations.push_back(fmt::format("the observer cannot read the log: {}", batch.get_error()));
      co_await sleep_for(24h);
      continue;
    }
    for (const FilteredRecord& record : batch->records) {
      Mutation mutation;
      for (MutationReader mutations(record.mutations); mutations.read_next(mutation);) {
        const auto [event_id, transaction_index] = decode_row(mutation.row);
        if (!event_ids.insert(event_id).second)
          history.violations.push_back(fmt::format("sequence value {} repeats", event_id));
        history.log.push_back({record.lsn, static_cast<size_t>(transaction_index)});
      }
    }
    history.observed_lsn = batch->end_lsn;
    if (batch->catalog_changes.empty()) continue;
    const auto changes = parse_catalog_changes(batch->catalog_changes);
    for (const CatalogChange& change : *changes) {
      if (const auto* begin = std::get_if<BeginLoad>(&change))
        load_indexes[LoadId(batch->end_lsn.value)] = std::stoul(begin->label);
      if (const auto* publish = std::get_if<PublishLoad>(&change)) {
        history.log.push_back({batch->end_lsn, load_indexes.at(publish->load), Lsn(publish->load.value)});
      }
    }
  }
}

}  // namespace sidedb
