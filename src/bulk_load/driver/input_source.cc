#include "bulk_load/driver/input_source.h"

namespace sidedb {

Task<Result<SplitSample>> InputSource::sample_split(LoadContext& context, size_t split_index, SampleSize size) {
  SIDEDB_CO_ASSIGN(const LoaderPool::Slot slot, co_await acquire_slot(context, split_index));
  SIDEDB_CO_ASSIGN(SplitInput input, co_await make_input(context, split_index, std::nullopt));
  SampleSplit request{context.load, std::move(input), size};
  Result<SplitSample> sample = co_await context.loaders->call(LoaderPool::get_loader(slot), std::move(request));
  if (sample) context.loaders->set_host_core_count(LoaderPool::get_loader(slot), sample->host_core_count);
  co_return sample;
}

}  // namespace sidedb
