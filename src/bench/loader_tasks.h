// The benchmark's work that runs on loaders, because it needs their disks, their cores or their network links. The
// requests hold only numbers: a loader takes every path and address from its own cluster file.
#pragma once

#include "bench/base_totals.h"
#include "runtime/rpc.h"

namespace sidedb {

// The benchmark owns this subdirectory of a loader's first import directory.
constexpr std::string_view kNightInputDirectory = "sidedb-booking-night";
constexpr uint64_t kMaximumRowsPerPart = 2'000'000;
constexpr uint64_t kMaximumTransferMilliseconds = 60'000;

// The directory of the input files of shipments, or of voyages if that is nullopt, below an import directory.
std::string get_input_directory(const std::optional<ShipmentSet>& shipments);

// Writes one CSV file durably. kDiskFull if less than reserved_disk_bytes would stay free.
struct WriteNightInput {
  static constexpr std::string_view kMethod = "bench.write_input";
  using Response = Ok;

  std::optional<ShipmentSet> shipments;  // nullopt: voyages
  Part part;
};

// Removes kNightInputDirectory.
struct RemoveNightInput {
  static constexpr std::string_view kMethod = "bench.remove_input";
  using Response = Ok;
};

struct ComputeBaseTotals {
  static constexpr std::string_view kMethod = "bench.compute_base_totals";
  using Response = BaseTotals;

  ShipmentSet last_refresh;
  Part part;
};

// Reads a part of the generated keys from a scan worker. The first part has no lower bound. Without a part it reads the
// created shipments, which are all greater keys.
struct ChecksumShipments {
  static constexpr std::string_view kMethod = "bench.checksum_shipments";
  using Response = TableChecksum;

  uint64_t table_rows = 0;
  std::optional<Part> part;
};

// Transfers filler bytes from or to all page servers at once. Returns the bytes per second.
struct MeasureBandwidth {
  static constexpr std::string_view kMethod = "bench.measure_bandwidth";
  using Response = double;

  bool is_upload = false;
  uint64_t duration_ms = 0;
};

// A LoaderExtension.
void add_benchmark_handlers(const ClusterConfig& cluster, const NodeConfig& loader, RpcServer& server, Executor& pool);

}  // namespace sidedb
