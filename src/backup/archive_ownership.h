// Tells the heads of this cluster from those of a copy of its directories, or of a history that its log has lost. All
// of them have the same cluster id, and can have the same terms and LSNs, but not the same claim ids.
#pragma once

#include "backup/image_writer.h"

namespace sidedb {

// Also true for zero, which the heads of cluster version 1 have.
bool has_claim(const BackupState& state, ClaimId claim_id);

// Blocks. Returns the head of timeline. kObjectNotInPrerequisiteState if the archive lacks it, if none of the claims of
// state has written it, or if a later timeline exists.
Result<TimelineHead> read_own_head(const Timeline& timeline, const BackupState& state);

// kObjectNotInPrerequisiteState if the log lacks the end of head. Otherwise the log reader continues from there.
Task<Status> confirm_log_end(ArchiverResources& resources, const TimelineHead& head);

// The value of TimelineHead::last_shared_lsn for a new timeline. If the log has lost archived records, it first skips
// their positions.
Task<Result<std::optional<Lsn>>> find_last_shared_lsn(ArchiverResources& resources, const Archive& archive,
                                                      const BackupState& state);

// True if an archiver of another cluster is writing heads. It takes some seconds unless the newest head is one of the
// present claim, or an old one of an earlier claim.
Task<Result<bool>> detect_other_writer(ArchiverResources& resources, const Archive& archive, const BackupState& state);

}  // namespace sidedb
