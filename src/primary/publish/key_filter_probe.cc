#include "primary/publish/key_filter_probe.h"

namespace sidedb {
namespace {

constexpr size_t kKeysPerRequest = 1024;
constexpr size_t kMaximumUnsentKeys = 262'144;
constexpr size_t kMaximumPendingRequests = 256;
constexpr size_t kCacheShardsPerYield = 16;
constexpr size_t kPrefetchedKeyCount = 16;

}  // namespace

Task<bool> KeyFilterProbe::run(TimePoint deadline) {
  for (size_t cache_shard = 0; cache_shard < cache_.get_shard_count(); ++cache_shard) {
    if (cache_shard % kCacheShardsPerYield == 0) {
      if (get_monotonic_time() >= deadline) co_return false;
      co_await yield_to_loop();
      if (!co_await receive_responses(kMaximumPendingRequests, deadline)) co_return false;
    }
    collect_keys(cache_shard);
    if (unsent_key_count_ >= kMaximumUnsentKeys) send_unsent_requests();
  }
  send_unsent_requests();
  co_return co_await receive_responses(0, deadline);
}

void KeyFilterProbe::collect_keys(size_t cache_shard) {
  keys_.clear();
  cache_.visit_shard(cache_shard, [&](CacheEntry& entry) {
    if (std::ranges::count(load_.begin.tables, entry.map) > 0 && callbacks_.needs_probe(entry)) {
      keys_.emplace_back(entry.map, entry.key);
    }
  });
  for (auto& [map, key] : keys_) {
    const ShardMap* shard_map = catalog_->find_map(map);
    if (shard_map == nullptr) continue;
    ProbeLoad& request = unsent_requests_[shard_map->find_shard_for_key(key).id];
    if (request.keys.empty()) request = {load_.id, load_.seal_lsn, map, {}, /*reads_pages=*/false};
    request.keys.push_back(std::move(key));
    ++unsent_key_count_;
    if (request.keys.size() < kKeysPerRequest) continue;
    unsent_key_count_ -= kKeysPerRequest;
    send_request(std::exchange(request, {}));
  }
}

void KeyFilterProbe::send_request(ProbeLoad request) {
  if (request.keys.empty()) return;
  const Future<Result<ProbeLoad::Response>> response = start_task(page_client_.probe_load(request));
  pending_probes_.push_back({std::move(request), response});
}

void KeyFilterProbe::send_unsent_requests() {
  for (auto& [shard, request] : std::exchange(unsent_requests_, {})) send_request(std::move(request));
  unsent_key_count_ = 0;
}

Task<bool> KeyFilterProbe::receive_responses(size_t maximum_count, TimePoint deadline) {
  while (pending_probes_.size() > maximum_count ||
         (!pending_probes_.empty() && pending_probes_.front().response.is_ready())) {
    PendingProbe probe = std::move(pending_probes_.front());
    pending_probes_.pop_front();
    const std::optional<Result<ProbeLoad::Response>> response =
        co_await probe.response.wait_for(deadline - get_monotonic_time());
    if (!response || !*response || (*response)->empty()) co_return false;
    store_response(std::move(probe.request), **response);
    co_await yield_to_loop();
  }
  co_return true;
}

void KeyFilterProbe::store_response(ProbeLoad request, const ProbeLoad::Response& response) {
  const size_t answer_count = std::min(response.size(), request.keys.size());
  for (size_t begin = 0; begin < answer_count; begin += kPrefetchedKeyCount) {
    keys_.clear();
    for (size_t i = begin; i < std::min(begin + kPrefetchedKeyCount, answer_count); ++i) {
      keys_.emplace_back(request.map, std::move(request.keys[i]));
    }
    cache_.prefetch_entries(keys_);
    for (size_t i = 0; i < keys_.size(); ++i) {
      callbacks_.store_result(*cache_.access_key(request.map, keys_[i].key), !response[begin + i].is_known);
    }
  }
  request.keys.erase(request.keys.begin(), request.keys.begin() + static_cast<ptrdiff_t>(answer_count));
  send_request(std::move(request));
}

}  // namespace sidedb
