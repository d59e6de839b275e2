#include "primary/publish/correction_writer.h"

namespace sidedb {
namespace {

// Evaluating more would take too much of a hold.
constexpr size_t kMaximumLastMutationBytes = size_t{512} << 10;

}  // namespace

CorrectionWriter::CorrectionWriter(SharedState& shared, LoopState& loop, LockOwner& owner,
                                   std::shared_ptr<LoadCorrector> corrector)
    : shared_(shared),
      corrector_(std::move(corrector)),
      part_bytes_(CommitPartWriter::compute_part_bytes(shared.settings)),
      parts_(shared, loop, owner) {
  corrector_->reset_mutations();
}

CorrectionWriter::~CorrectionWriter() {
  if (!is_published_) parts_.discard_parts();
}

Task<Result<bool>> CorrectionWriter::write_parts() {
  for (bool has_written = false;; has_written = true) {
    SIDEDB_CO_TRY(corrector_->append_mutations(mutations_, part_bytes_));
    if (mutations_.size() < part_bytes_) co_return has_written;
    SIDEDB_CO_TRY(co_await parts_.write_part(std::string_view(mutations_).substr(0, part_bytes_)));
    mutations_.erase(0, part_bytes_);
  }
}

Result<bool> CorrectionWriter::collect_last_mutations() {
  SIDEDB_TRY(corrector_->append_mutations(mutations_, kMaximumLastMutationBytes));
  if (corrector_->has_pending_rows()) return false;
  SIDEDB_TRY(corrector_->check_row_count());
  return true;
}

Result<Lsn> CorrectionWriter::append_publish(PublishLoad publish) {
  publish.first_excluded_lsn = corrector_->get_first_excluded_lsn();
  const std::vector<CatalogChange> changes{publish};
  std::string record;
  begin_log_record(record, changes);
  if (parts_.has_parts()) {
    for (size_t offset = 0; offset < mutations_.size(); offset += part_bytes_)
      SIDEDB_TRY(parts_.append_part(std::string_view(mutations_).substr(offset, part_bytes_)));
    parts_.append_final_part(record);
  } else {
    record += mutations_;
  }
  SIDEDB_ASSIGN(const Lsn lsn, shared_.sequencer.append_record({.record = record, .changes = changes}));
  is_published_ = true;
  return lsn;
}

}  // namespace sidedb
