// Writes the mutations of a LoadCorrector during one attempt to publish. Most go to the log in advance, as the parts of
// a large transaction, so that only the last few are left for the hold.
#pragma once

#include "primary/part_writer.h"
#include "primary/publish/load_corrector.h"

namespace sidedb {

// Belongs to the maintenance loop. The constructor's arguments outlive it.
class CorrectionWriter {
 public:
  CorrectionWriter(SharedState& shared, LoopState& loop, LockOwner& owner, std::shared_ptr<LoadCorrector> corrector);
  ~CorrectionWriter();

  // Writes the whole parts that the corrector has mutations for. Returns whether there were any.
  Task<Result<bool>> write_parts();
  // Returns false if the remaining mutations are too many for a hold. Otherwise append_publish() may follow without a
  // suspension.
  Result<bool> collect_last_mutations();
  Result<Lsn> append_publish(PublishLoad publish);
  std::shared_ptr<const CorrectedRows> get_corrected_rows() const { return corrector_->get_corrected_rows(); }

 private:
  SharedState& shared_;
  const std::shared_ptr<LoadCorrector> corrector_;
  const size_t part_bytes_;
  CommitPartWriter parts_;
  std::string mutations_;  // not yet in a part
  bool is_published_ = false;
};

}  // namespace sidedb
