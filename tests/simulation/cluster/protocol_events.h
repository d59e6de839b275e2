// Counts the protocol's steps in one simulation. Faults are aimed at them, and a test checks that each one occurs.
#pragma once

#include <array>
#include <string_view>

#include <boost/describe/enum.hpp>
#include <boost/describe/enumerators.hpp>
#include <boost/mp11/list.hpp>

namespace sidedb {

BOOST_DEFINE_ENUM_CLASS(ProtocolEvent,
                        // Seen by the clients.
                        kAcknowledgment, kSealRequest, kPublishRequest, kAbortBeforePublish, kAbortAfterPublish,
                        kRefusedLoad, kRepeatedLabel, kReusedWork, kLeasedScanAcrossPromotion, kCollectedHistory,
                        kReadBeforeHistoryGap,
                        // Seen in the log.
                        kFailover, kSeal, kRepeatedSeal, kPublish, kPublishedUpdate, kPublishedDelete,
                        kPublishedReplacement, kSplit, kJoin, kPromotion, kEviction, kLoadAbortedByDdl, kDroppedTable,
                        kTruncation,
                        // Seen in the nodes' statuses.
                        kCompaction, kLogNodeRebuild, kPageServerRebuild, kRecoveryWithoutLostMachine, kRangeRepair,
                        kEvictionRefusedForCorruption, kSweptIndexEntry)

class ProtocolEventCounts {
 public:
  static constexpr size_t kEventCount =
      boost::mp11::mp_size<boost::describe::describe_enumerators<ProtocolEvent>>::value;

  void add_event(ProtocolEvent event, uint64_t count = 1) { counts_[static_cast<size_t>(event)] += count; }
  uint64_t get_count(ProtocolEvent event) const { return counts_[static_cast<size_t>(event)]; }

 private:
  std::array<uint64_t, kEventCount> counts_{};
};

}  // namespace sidedb
