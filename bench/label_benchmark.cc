// Measures the catalog changes of one load, from its begin to its publish, by the number of published labels.
#include <benchmark/benchmark.h>

#include "catalog/catalog.h"

namespace sidedb {
namespace {

constexpr MapId kTable(1);

void apply_change(CatalogPointer& catalog, const CatalogChange& change) {
  catalog = *catalog->apply({&change, 1}, Lsn(catalog->lsn.value + 1));
}

void publish_load(CatalogPointer& catalog) {
  apply_change(catalog, BeginLoad{fmt::format("night-{}", catalog->lsn), {kTable}});
  const LoadId load(catalog->lsn.value);
  apply_change(catalog, SealLoad{.load = load, .prepared_lsn = catalog->lsn});
  apply_change(catalog, PublishLoad{load, {kTable}, 0, catalog->lsn});
}

void measure_publish(benchmark::State& state) {
  CatalogPointer catalog = std::make_shared<Catalog>();
  apply_change(catalog, PutTable{{.id = kTable, .name = "rates"}, {"server"}, 1});
  for (int64_t i = 0; i < state.range(); ++i) publish_load(catalog);
  while (state.KeepRunning()) publish_load(catalog);
}
BENCHMARK(measure_publish)->Arg(1000)->Arg(100'000)->Arg(1'000'000)->Iterations(1000)->Unit(benchmark::kMicrosecond);

}  // namespace
}  // namespace sidedb

BENCHMARK_MAIN();
