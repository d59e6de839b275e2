// What a query reads: the tables at one log position.
#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <span>

#include "catalog/catalog.h"
#include "runtime/environment.h"
#include "storage/scan/scan_batch.h"
#include "storage/scan/scan_request.h"

namespace sidedb {

struct TableStatistics;

using ScanBatchPointer = std::shared_ptr<const ScanBatch>;
using ByteCounter = std::shared_ptr<std::atomic<uint64_t>>;

// The keys of a scan whose batches no reader has taken. The ranges of each list are disjoint, in any order.
class UnreadKeys {
 public:
  virtual ~UnreadKeys() = default;

  virtual std::vector<KeyRange> list_ranges() = 0;
  // Whether the readers are slower than the page servers.
  virtual bool has_backlog() = 0;
  // Returns the ranges whose rows the scan will now omit: the unread keys of `ranges`, and the other keys of the
  // batches that it has fetched for them.
  virtual std::vector<KeyRange> remove_ranges(std::span<const KeyRange> ranges) = 0;
};

// The batches of one scan, in any order. Thread-safe. Destroying it abandons the scan.
class BatchStream {
 public:
  virtual ~BatchStream() = default;

  // Blocks for the next batch, which is null after the last. Returns nullopt if none arrives within timeout.
  virtual std::optional<Result<ScanBatchPointer>> read_batch(Duration timeout) = 0;
  // Null if the scan cannot omit keys. The result belongs to the loop that fetches the batches, and may outlive the
  // stream.
  virtual std::shared_ptr<UnreadKeys> find_unread_keys() { return nullptr; }
};

// The entries of a secondary index among which is one for every row within a scan's bounds.
struct IndexRange {
  MapId index;
  KeyRange range;
};

struct TableScan {
  MapId table;
  ScanRequest request;                       // TableSource fills in its lsn
  std::vector<KeyRange> ranges{KeyRange()};  // disjoint; the scan reads their keys that are in request.range
  std::vector<IndexRange> index_ranges;      // the most promising first
  ByteCounter batch_bytes;                   // unless it is null, it includes each batch until that is destroyed
};

// Thread-safe.
class TableSource {
 public:
  virtual ~TableSource() = default;

  virtual Lsn get_lsn() const = 0;
  virtual const Catalog& get_catalog() const = 0;
  virtual uint64_t estimate_row_count(MapId table) const = 0;
  // Null if the table has not been sampled in its definition at get_lsn().
  virtual std::shared_ptr<const TableStatistics> find_statistics(MapId /*table*/) const { return nullptr; }
  virtual std::unique_ptr<BatchStream> start_scan(TableScan scan) const = 0;
};

}  // namespace sidedb
