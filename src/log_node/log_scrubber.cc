#include "log_node/log_scrubber.h"

namespace sidedb {
namespace {

// An extent has about 512 KiB, so this is at most 8 MiB/s on the disk that commits wait for.
constexpr Duration kExtentPause = 64ms;

}  // namespace

Task<> scrub_log(LogStore& store, const Settings& settings) {
  for (;;) {
    co_await sleep_for(settings.scrub_interval_ms * 1ms);
    const Lsn end_lsn = store.get_positions().committed.lsn;
    for (std::optional<Lsn> next_lsn = Lsn(); next_lsn && *next_lsn < end_lsn; co_await sleep_for(kExtentPause)) {
      next_lsn = co_await store.verify_extent(*next_lsn);
    }
  }
}

}  // namespace sidedb
