#include "storage/scan/deferred_rows.h"

#include <deque>

#include "runtime/bulk_pacing.h"
#include "storage/scan/page_row_reader.h"
#include "storage/shard/deferred_runs.h"
#include "storage/shard/version_cursor.h"

namespace sidedb {
namespace {

// Reads the requested columns of ascending rows of one run.
class RunRowReader {
 public:
  Result<std::string> read_row(const ScanRequest& request, StripeReader& reader, const PlannedStripe& stripe,
                               size_t page, size_t row) {
    if (stripe_ != &stripe) {
      page_reader_.reset();
      chunks_.assign(request.columns.size(), nullptr);
      SIDEDB_TRY(reader.read_columns(*stripe.segment, stripe.stripe, stripe.stripe + 1, request.columns, chunks_));
      stripe_ = &stripe;
    }
    if (!page_reader_ || page_ != page) {
      const size_t page_in_stripe = page - stripe.segment->get_first_page(stripe.stripe);
      SIDEDB_ASSIGN(page_reader_,
                    PageRowReader::open_page(*stripe.segment, page, page_in_stripe, request.columns, chunks_));
      page_ = page;
    }
    return page_reader_->read_row(row);
  }

 private:
  const PlannedStripe* stripe_ = nullptr;
  std::vector<StripeColumnPointer> chunks_;
  size_t page_ = 0;
  std::optional<PageRowReader> page_reader_;
};

}  // namespace

Result<std::optional<std::vector<std::string>>> resolve_deferred_rows(const ShardView& deferred_runs,
                                                                      const ScanRequest& request, const ScanPlan& plan,
                                                                      BatchSelection& selections, StripeReader& reader,
                                                                      BatchSelection::KeyLoader load_keys) {
  const Lsn base_lsn = find_deferred_base_lsn(deferred_runs);
  std::map<size_t, RunRowReader> run_readers;
  std::deque<std::string> stored_rows;  // of the current key
  const auto take_versions = [&](std::string_view key, std::vector<VersionReference>& versions) -> Status {
    stored_rows.clear();
    const auto add_stored_version = [&](size_t stripe_index, size_t page, size_t row, VersionHeader header) -> Status {
      if (!header.stamp.is_visible_at(request.lsn)) return Ok{};
      VersionReference& version = versions.emplace_back(header);
      if (header.kind == VersionKind::kTombstone) return Ok{};
      const PlannedStripe& stripe = plan.stripes[stripe_index];
      SIDEDB_ASSIGN(std::string bytes, run_readers[stripe.run_index].read_row(request, reader, stripe, page, row));
      version.memtable_row = stored_rows.emplace_back(std::move(bytes));
      return Ok{};
    };
    const auto add_memtable_versions = [&](const Memtable::Version* version) {
      for (; version != nullptr; version = version->lsn > base_lsn ? version->older : nullptr)
        versions.push_back({{version->kind, version->get_stamp()}, version->row});
    };
    return selections.remove_key(key, load_keys, add_stored_version, add_memtable_versions);
  };
  const CursorOptions options{.range = plan.range,
                              .access = PageAccess::kStreamed,
                              .minimum_lsn = request.lsn,
                              .maximum_lsn = request.lsn,
                              .resolved_columns = request.columns,
                              .add_other_versions = take_versions};
  SIDEDB_ASSIGN(const auto cursor, VersionCursor::open_cursor(deferred_runs, options));
  std::vector<std::string> rows;
  uint64_t row_bytes = 0;
  for (size_t key_count = 1; cursor->has_next_key(); ++key_count) {
    if (is_resolved_batch_full(request, key_count, row_bytes)) return std::nullopt;
    if (key_count % kRowsPerPacingCall == 0) pace_bulk_thread();
    SIDEDB_TRY(cursor->read_next_key());
    const VersionReference* winner = cursor->find_existing_row(request.lsn);
    if (winner != nullptr) row_bytes += rows.emplace_back(winner->memtable_row).size();
  }
  return std::optional(std::move(rows));
}

}  // namespace sidedb
