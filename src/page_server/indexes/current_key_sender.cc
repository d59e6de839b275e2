#include "page_server/indexes/current_key_sender.h"

#include "common/range_router.h"
#include "page_server/indexes/index_key_decoder.h"

namespace sidedb {
namespace {

constexpr Duration kApplyTimeout = 5s;
constexpr Duration kSendTimeout = 120s;
constexpr size_t kBatchesPerRequest = 4;
constexpr size_t kMessageBytes = 64 << 10;

RangeRouter make_router(std::span<const SweepTarget> targets) {
  std::vector<RangeRouter::Route> routes;
  for (uint32_t i = 0; i < targets.size(); ++i) {
    for (const KeyRange& range : targets[i].ranges) routes.push_back({range, i});
  }
  return RangeRouter(routes);
}

Result<IndexKeyDecoder> make_decoder(const Catalog& catalog, MapId index, Lsn lsn) {
  if (const ShardMap* map = catalog.find_map(index)) {
    const std::shared_ptr<const Table> table = catalog.find_table(map->table);
    const size_t position = std::ranges::find(table->indexes, index, &Index::id) - table->indexes.begin();
    if (table->schema_lsn <= lsn && position < table->indexes.size() && !table->primary_key.empty())
      return IndexKeyDecoder(*table, position);
  }
  return make_error(ErrorCode::kPreconditionFailed, "the table of index {} has changed since LSN {}", index, lsn);
}

}  // namespace

Task<Result<std::string>> CurrentKeySender::send_current_keys(SendCurrentKeys request) {
  if (!page_client_) {
    page_client_ = PageClient::create(cluster_, [this](MapId /*map*/, bool /*is_stale*/) -> Task<CatalogPointer> {
      co_return store_.get_view()->catalog;
    });
  }
  SIDEDB_CO_TRY(co_await store_.wait_until_applied(request.lsn, kApplyTimeout));
  const CatalogPointer catalog = store_.get_view()->catalog;
  SIDEDB_CO_ASSIGN(const IndexKeyDecoder decoder, make_decoder(*catalog, request.index, request.lsn));
  const RangeRouter router = make_router(request.targets);
  std::vector<std::string> buffers(request.targets.size());
  const auto add_key = [&](std::string_view key) {
    for (const uint32_t target : router.find_destinations(key)) {
      if (request.targets[target].partition.contains(key)) append_length_prefixed(buffers[target], key);
    }
  };
  ScanRange scan{catalog->find_map(request.index)->table,
                 {.range = request.range, .lsn = request.lsn, .columns = decoder.get_scan_columns()}};
  scan.replica_index = request.replica_index;
  for (size_t batch_count = 1;; ++batch_count) {
    SIDEDB_CO_ASSIGN(ScanResponse response, co_await page_client_->scan_range(scan));
    SIDEDB_CO_TRY(co_await run_blocking(pool_, [&]() -> Status {
      SIDEDB_ASSIGN(const auto batch, ScanBatch::parse_bytes(std::move(response.batch)));
      return decoder.visit_keys(*batch, add_key);
    }));
    const bool is_last = response.resume_key.empty() || batch_count == kBatchesPerRequest;
    SIDEDB_CO_TRY(co_await flush_buffers(request, buffers, is_last ? 1 : kMessageBytes));
    if (is_last) co_return std::move(response.resume_key);
    scan.request.range.begin = std::move(response.resume_key);
  }
}

Task<Status> CurrentKeySender::flush_buffers(const SendCurrentKeys& request, std::vector<std::string>& buffers,
                                             size_t minimum_bytes) {
  const auto send_buffer = [&](size_t index) -> Task<Status> {
    SIDEDB_CO_ASSIGN(const NodeConfig* server, cluster_.get_node(request.targets[index].server));
    const AddCurrentKeys message{request.sweep_id, std::exchange(buffers[index], {})};
    co_return co_await channels_.get_channel(server->get_bulk_address()).call(message, kSendTimeout);
  };
  std::vector<Task<Status>> sends;
  for (size_t i = 0; i < buffers.size(); ++i) {
    if (buffers[i].size() >= minimum_bytes) sends.push_back(send_buffer(i));
  }
  for (const Status& status : co_await wait_for_all(std::move(sends))) SIDEDB_CO_TRY(status);
  co_return Ok{};
}

}  // namespace sidedb
