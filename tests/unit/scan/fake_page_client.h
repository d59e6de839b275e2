// A PageClient whose calls abort, for tests that override the few that they expect.
#pragma once

#include "page_client/page_client.h"

namespace sidedb {

class FakePageClient : public PageClient {
 public:
  Task<Result<RowReadResult>> read_row(RowRead /*read*/) override { abort_process("unexpected call"); }
  Task<Result<RangeReadResult>> read_range(ReadRange /*read*/) override { abort_process("unexpected call"); }
  Task<Result<std::optional<KeyedVersion>>> find_load_conflict(FindLoadConflict /*request*/) override {
    abort_process("unexpected call");
  }
  Task<Result<RangeReadResult>> export_rows(ExportRows /*request*/) override { abort_process("unexpected call"); }
  Task<Result<MapSample>> sample_map(SampleMap /*request*/) override { abort_process("unexpected call"); }
  Task<Result<GetLoadKeyFilters::Response>> get_load_key_filters(GetLoadKeyFilters /*request*/) override {
    abort_process("unexpected call");
  }
  Task<Result<PreviewBatch>> preview_load(PreviewLoad /*request*/) override { abort_process("unexpected call"); }
  Task<Result<DuplicateSearch>> find_duplicate_entry(FindDuplicateEntry /*request*/) override {
    abort_process("unexpected call");
  }
  Task<Result<ProbeLoad::Response>> probe_load(ProbeLoad /*request*/) override { abort_process("unexpected call"); }
  Task<std::map<NodeName, Result<ServerReport>>> read_server_reports(GetServerReport /*request*/,
                                                                     Duration /*timeout*/) override {
    abort_process("unexpected call");
  }
  Task<Result<MissingRanges>> confirm_load(NodeName /*server*/, ConfirmLoad /*request*/,
                                           Duration /*timeout*/) override {
    abort_process("unexpected call");
  }
  Task<Result<CatalogPointer>> read_catalog_at(Lsn /*lsn*/) override { abort_process("unexpected call"); }
  Task<Result<ScanResponse>> scan_range(ScanRange /*scan*/) override { abort_process("unexpected call"); }
  Task<std::map<NodeName, Result<ServerProgress>>> renew_read_lease(RenewReadLease /*lease*/,
                                                                    Duration /*timeout*/) override {
    abort_process("unexpected call");
  }
};

}  // namespace sidedb
