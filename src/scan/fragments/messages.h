// The RPCs between scan workers, on their bulk address. See docs/distributed-queries.md.
#pragma once

#include "common/ids.h"
#include "common/key_range.h"
#include "duckdb_adapter/distribution/exchange_buffer.h"
#include "duckdb_adapter/distribution/exchange_inputs.h"

namespace sidedb {

using FragmentId = uint64_t;  // random; each attempt has its own

// A worker drops a fragment, and its output, this long after RunFragment or the last RenewFragments.
constexpr Duration kFragmentLease = 10s;

struct OutputReference {
  NodeName worker;
  FragmentId fragment = 0;
};

// The rows of one exchange reader: segments, and the buckets of outputs.
struct FragmentInput {
  ReaderId reader = 0;
  BucketSet buckets = kAllBuckets;
  uint64_t expected_bytes = 0;
  std::vector<SegmentBytes> segments;
  std::vector<OutputReference> outputs;
  std::optional<InputBound> bound;
  uint64_t grace_period_ms = 0;  // for the workers of outputs; see WorkerLink::has_failed()
};

enum class FragmentOutcome : uint8_t {
  kFinished,
  kFailed,     // with an error of the query
  kInputLost,  // an output of unreachable_worker could not be read
  kDropped     // it was refused, released or not renewed
};

struct FragmentResult {
  FragmentOutcome outcome = FragmentOutcome::kFinished;
  Error error;
  NodeName unreachable_worker;
  ExchangeSummary summary;
  // All of a small output, in which case the worker keeps nothing.
  std::optional<std::vector<ExchangeSegment>> segments;
};

// The response comes when the fragment has ended.
struct RunFragment {
  static constexpr std::string_view kMethod = "scan_worker.run_fragment";
  using Response = FragmentResult;
  FragmentId id = 0;
  std::shared_ptr<const std::string> plan;
  Lsn lsn;          // the caller has a read lease for it; zero if the plan reads no table
  Lsn catalog_lsn;  // Catalog::lsn at lsn
  std::vector<std::vector<KeyRange>> scan_ranges;
  std::vector<FragmentInput> inputs;
  bool is_backup = false;      // another worker has the same work, so a busy one refuses it
  bool is_shrinkable = false;  // the plan has exactly one table scan
};

// Makes a shrinkable fragment omit the keys of `ranges` that it has not read; see UnreadKeys. Without ranges, it only
// asks for the progress. A caller that sends ranges and gets no response cannot use the fragment's output.
struct ShrinkFragment {
  static constexpr std::string_view kMethod = "scan_worker.shrink_fragment";
  // The lists are empty if the fragment is not running.
  struct Response {
    std::vector<KeyRange> removed_ranges;
    std::vector<KeyRange> unread_ranges;  // afterwards
    bool waits_for_page_servers = false;  // so another worker would be no faster
  };
  FragmentId id = 0;
  std::vector<KeyRange> ranges;
};

// The receiver asks for each part of an output when it has room, which is the exchange's flow control.
struct ReadFragmentOutput {
  static constexpr std::string_view kMethod = "scan_worker.read_fragment_output";
  using Response = ExchangeSegments;
  FragmentId id = 0;
  BucketSet buckets = kAllBuckets;
  uint64_t position = 0;
};

struct RenewFragments {
  static constexpr std::string_view kMethod = "scan_worker.renew_fragments";
  using Response = Ok;
  std::vector<FragmentId> ids;
};

// Cancels the fragments and drops their outputs.
struct ReleaseFragments {
  static constexpr std::string_view kMethod = "scan_worker.release_fragments";
  using Response = Ok;
  std::vector<FragmentId> ids;
};

}  // namespace sidedb
