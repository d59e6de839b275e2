// Damages the last write of a log node, which only evidence outside that write can tell from a torn one.
#pragma once

#include "simulator/simulated_disk.h"

namespace sidedb {

enum class TailDamage : uint8_t {
  kFlippedByte,
  kUnreadableBlock,
  kDeletedFile,
  kDeletedFiles,
  kTruncatedFile,
  // Last, because no node can notice it if the power failed right after the write.
  kZeroedWrite,
};

// No process may be running on disk. Does nothing if the log in directory has no write.
void damage_last_write(SimulatedDisk& disk, const std::string& directory, TailDamage damage);

}  // namespace sidedb
