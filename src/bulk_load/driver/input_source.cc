#include "bulk_load/driver/input_source.h"

namespace sidedb {

Task<Result<SplitSample>> InputSource::sample_split(LoadContext& context, size_t split_index, SampleSize size) {
  SIDEDB_CO_ASSIGN(const LoaderPool::Slot slot, co_await acquire_slot(context, split_index));
  co_return co_await sample_on_loader(context, LoaderPool::get_loader(slot), split_index, size);
}

Task<Result<SplitSample>> InputSource::sample_on_loader(LoadContext& context, LoaderHandle loader, size_t split_index,
                                                        SampleSize size) {
  SIDEDB_CO_ASSIGN(SplitInput input, co_await make_input(context, split_index, std::nullopt));
  SampleSplit request{context.load, std::move(input), size};
  Result<SplitSample> sample = co_await context.loaders->call(loader, std::move(request));
  if (sample) context.loaders->set_host_core_count(loader, sample->host_core_count);
  co_return sample;
}

}  // namespace sidedb
