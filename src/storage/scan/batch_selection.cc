#include "storage/scan/batch_selection.h"

#include <ranges>

#include "common/serialization.h"
#include "storage/encoding/key_order.h"
#include "storage/scan/scan_batch_format.h"

namespace sidedb {
namespace {

// Scans at positions before and after a publish or a flush run at the same time, so the cache has this many entries per
// stripe, selected by the number of settled runs.
constexpr size_t kCachedSignatureCount = 3;

// Searching a page for one key costs about as much as merging this many of its rows.
constexpr size_t kMergedRowsPerProbe = 16;

// Sets the bits [begin, end).
template <size_t WordCount>
void set_bit_range(std::array<uint64_t, WordCount>& bitmap, size_t begin, size_t end) {
  const auto get_low_bits = [](size_t count, size_t word) {
    return count >= (word + 1) * 64 ? UINT64_MAX : count <= word * 64 ? 0 : (uint64_t{1} << count % 64) - 1;
  };
  for (size_t word = 0; word < WordCount; ++word) bitmap[word] |= get_low_bits(end, word) & ~get_low_bits(begin, word);
}

bool is_key_less(std::string_view left, std::string_view right) { return compare_keys(left, right) < 0; }

bool is_run_settled(const SortedRun& run, Lsn lsn) {
  if (run.load_stamp) return run.load_stamp->visibility <= lsn;
  return std::ranges::all_of(
      run.segments, [&](const SegmentPointer& segment) { return segment->get_outline().maximum_visibility <= lsn; });
}

// Calls visit for each of the ascending pages whose bounds contain one of the ascending keys get_key(begin) to
// get_key(end - 1).
void visit_pages_of_keys(auto& pages, uint32_t begin, uint32_t end, auto get_key, auto visit) {
  for (auto page = pages.begin(); begin < end;) {
    const std::string_view key = get_key(begin++);
    page = std::partition_point(page, pages.end(), [&](const auto& other) { return is_key_less(other.last_key, key); });
    if (page == pages.end()) return;
    if (is_key_less(key, page->minimum_key)) continue;
    for (auto next = page; next != pages.end() && !is_key_less(key, next->minimum_key); ++next) visit(*next);
    const auto indexes = std::views::iota(begin, end);
    const auto is_inside = [&](uint32_t index) { return is_key_less(get_key(index), page->last_key); };
    begin += std::ranges::partition_point(indexes, is_inside) - indexes.begin();
  }
}

MergeSource make_memtable_source(std::span<const MemtableEntry> entries) {
  MergeSource source{.entries = entries, .selection = std::vector<uint8_t>(entries.size())};
  for (const MemtableEntry& entry : entries) {
    source.minimum_stamp = std::min(source.minimum_stamp, entry.version->get_stamp());
    source.maximum_stamp = std::max(source.maximum_stamp, entry.version->get_stamp());
  }
  return source;
}

}  // namespace

BatchSelection::BatchSelection(const ShardView& view, const ScanPlan& plan, Lsn lsn)
    : view_(view), plan_(plan), lsn_(lsn), runs_(view.runs.size()), first_page_indexes_(plan.stripes.size()) {}

void BatchSelection::compute_signatures() {
  std::string settled_runs;
  std::vector<size_t> settled_indexes;
  for (size_t i = 0; i < runs_.size(); ++i) {
    const SortedRun& run = *view_.runs[i];
    if (!is_run_settled(run, lsn_)) continue;
    settled_indexes.push_back(i);
    append_serialized(settled_runs, run.load_stamp);
    append_varint(settled_runs, run.segments.size());
    for (const SegmentPointer& segment : run.segments) append_varint(settled_runs, segment->get_id());
  }
  settled_run_count_ = settled_indexes.size();
  // The order of the runs decides between equal versions, so it is a part of the signature.
  for (size_t i = 0; i < settled_run_count_; ++i)
    runs_[settled_indexes[i]].signature = compute_checksum(settled_runs, i);
}

Result<KeyChunk> BatchSelection::parse_keys(const PageState& page, KeyLoader load_keys) const {
  const PlannedStripe& stripe = plan_.stripes[page.stripe_index];
  SIDEDB_ASSIGN(const StripeColumn* column, load_keys(page.stripe_index));
  std::optional<KeyChunk> keys = KeyChunk::parse_bytes(
      column->get_chunk(page.page - stripe.segment->get_first_page(stripe.stripe)), page.row_count);
  if (!keys) return stripe.segment->make_chunk_error(page.page, kKeyColumn);
  return *std::move(keys);
}

Status BatchSelection::add_stripe(size_t stripe_index, KeyLoader load_keys) {
  const PlannedStripe& stripe = plan_.stripes[stripe_index];
  const Segment& segment = *stripe.segment;
  const auto& metadata = segment.get_metadata().pages;
  std::vector<PageState>& pages = runs_[stripe.run_index].pages;
  first_page_indexes_[stripe_index] = pages.size();
  for (size_t index = stripe.begin_page; index < stripe.end_page; ++index) {
    const std::string_view minimum_key =
        index == segment.get_first_page(stripe.stripe) ? stripe.first_key : metadata[index - 1].last_key;
    const uint32_t row_count = segment.get_page_row_count(index);
    PageState& page = pages.emplace_back(minimum_key, metadata[index].last_key, stripe_index, index, row_count,
                                         /*begin_row=*/0, /*end_row=*/row_count);
    const bool crosses_begin = index == stripe.begin_page && stripe.first_key < plan_.range.begin;
    const bool crosses_end = index + 1 == stripe.end_page && !plan_.range.is_before_end(stripe.last_key);
    if (crosses_begin || crosses_end) {
      SIDEDB_ASSIGN(const KeyChunk keys, parse_keys(page, load_keys));
      if (crosses_begin) page.begin_row = keys.find_row(plan_.range.begin);
      if (crosses_end) page.end_row = keys.find_row(plan_.range.end);
    }
    set_bit_range(page.selection, page.begin_row, page.end_row);
  }
  return Ok{};
}

std::span<BatchSelection::PageState> BatchSelection::get_stripe_pages(size_t stripe_index) {
  const PlannedStripe& stripe = plan_.stripes[stripe_index];
  return std::span(runs_[stripe.run_index].pages)
      .subspan(first_page_indexes_[stripe_index], stripe.end_page - stripe.begin_page);
}

Result<MergeSource> BatchSelection::make_source(size_t run_index, KeyLoader load_keys) const {
  const SortedRun& run = *view_.runs[run_index];
  MergeSource source{.load_stamp = run.load_stamp};
  source.pages.reserve(std::ranges::count_if(runs_[run_index].pages, &PageState::needs_merge));
  size_t position = 0;
  for (const PageState& page : runs_[run_index].pages) {
    if (!page.needs_merge) continue;
    const PlannedStripe& stripe = plan_.stripes[page.stripe_index];
    const SegmentMetadata& metadata = stripe.segment->get_metadata();
    source.minimum_stamp = std::min(source.minimum_stamp, run.load_stamp.value_or(metadata.minimum_stamp));
    source.maximum_stamp = std::max(source.maximum_stamp, run.load_stamp.value_or(metadata.maximum_stamp));
    SIDEDB_ASSIGN(KeyChunk keys, parse_keys(page, load_keys));
    source.pages.emplace_back(std::move(keys), page.begin_row, page.end_row,
                              are_all_rows_visible(run, metadata.stripes[stripe.stripe], lsn_), position);
    position += page.row_count;
  }
  source.selection.resize(position);
  return source;
}

void BatchSelection::apply_merge(const MergeSource& source, RunState& run) {
  auto source_page = source.pages.begin();
  for (PageState& page : run.pages) {
    if (!std::exchange(page.needs_merge, false)) continue;
    Bitmap winners{};
    pack_selection(std::span(source.selection).subspan(source_page++->first_position, page.row_count),
                   reinterpret_cast<char*>(winners.data()));
    std::ranges::transform(page.selection, winners, page.selection.begin(), std::bit_and());
  }
}

size_t BatchSelection::get_cache_index(const PlannedStripe& stripe) const {
  return stripe.stripe * kCachedSignatureCount + settled_run_count_ % kCachedSignatureCount;
}

// The entry ends with the signature.
std::vector<BatchSelection::SettledRows> BatchSelection::find_settled_rows(size_t stripe_index) const {
  const PlannedStripe& stripe = plan_.stripes[stripe_index];
  const Segment& segment = *stripe.segment;
  std::vector<SettledRows> pages(segment.get_first_page(stripe.stripe + 1) - segment.get_first_page(stripe.stripe));
  const size_t size_bytes = pages.size() * sizeof(SettledRows);
  const StripeColumnPointer cached = segment.find_cached_selections(get_cache_index(stripe));
  if (cached && load_fixed<uint64_t>(&cached->bytes[size_bytes]) == runs_[stripe.run_index].signature) {
    cached->bytes.copy(reinterpret_cast<char*>(pages.data()), size_bytes);
  }
  return pages;
}

bool BatchSelection::try_apply_cached_rows(size_t stripe_index) {
  const PlannedStripe& stripe = plan_.stripes[stripe_index];
  const std::vector<SettledRows> settled_pages = find_settled_rows(stripe_index);
  for (PageState& page : get_stripe_pages(stripe_index)) {
    const SettledRows& settled = settled_pages[page.page - stripe.segment->get_first_page(stripe.stripe)];
    for (size_t word = 0; word < page.selection.size(); ++word) {
      if ((page.selection[word] & ~settled.known_rows[word]) != 0) return false;
      page.selection[word] &= settled.winning_rows[word];
    }
  }
  return true;
}

void BatchSelection::cache_settled_rows(size_t stripe_index) {
  const PlannedStripe& stripe = plan_.stripes[stripe_index];
  std::vector<SettledRows> settled_pages = find_settled_rows(stripe_index);
  for (const PageState& page : get_stripe_pages(stripe_index)) {
    SettledRows& settled = settled_pages[page.page - stripe.segment->get_first_page(stripe.stripe)];
    set_bit_range(settled.known_rows, page.begin_row, page.end_row);
    std::ranges::transform(settled.winning_rows, page.selection, settled.winning_rows.begin(), std::bit_or());
  }
  const auto entry = std::make_shared<StripeColumn>();
  const size_t size_bytes = settled_pages.size() * sizeof(SettledRows);
  entry->bytes.reserve(size_bytes + sizeof(uint64_t));
  entry->bytes.append(reinterpret_cast<const char*>(settled_pages.data()), size_bytes);
  append_fixed(entry->bytes, runs_[stripe.run_index].signature.value());
  stripe.segment->cache_selections(get_cache_index(stripe), entry);
}

// The plan lacks the stripes that overlap only skipped ones, so the result for a skipped stripe is not cached.
Status BatchSelection::select_settled_rows(KeyLoader load_keys) {
  std::vector<size_t> stripe_indexes;
  for (size_t i = 0; i < plan_.stripes.size(); ++i) {
    const PlannedStripe& stripe = plan_.stripes[i];
    if (stripe.needs_merge && !stripe.is_skipped && runs_[stripe.run_index].signature) stripe_indexes.push_back(i);
  }
  if (std::ranges::all_of(stripe_indexes, [&](size_t index) { return try_apply_cached_rows(index); })) return Ok{};
  std::vector<MergeSource> sources;
  for (size_t i = 0; i < runs_.size(); ++i) {
    for (PageState& page : runs_[i].pages) page.needs_merge = runs_[i].signature.has_value();
    SIDEDB_ASSIGN(sources.emplace_back(), make_source(i, load_keys));
  }
  select_winning_rows(sources, lsn_);
  for (size_t i = 0; i < runs_.size(); ++i) apply_merge(sources[i], runs_[i]);
  for (const size_t index : stripe_indexes) cache_settled_rows(index);
  return Ok{};
}

void BatchSelection::plan_probes(uint32_t source_index, RunState& run, std::vector<KeyProbe>& probes) const {
  const std::span<const MemtableEntry> entries = sources_[source_index].entries;
  uint32_t index = 0;
  for (PageState& page : run.pages) {
    const KeyFilter& filter = plan_.stripes[page.stripe_index].segment->get_metadata().key_filter;
    const size_t first_probe = probes.size();
    if (index < entries.size() && is_key_less(entries[index].key, page.minimum_key))
      index = std::ranges::lower_bound(entries.subspan(index), page.minimum_key, is_key_less, &MemtableEntry::key) -
              entries.begin();
    for (; index < entries.size() && !is_key_less(page.last_key, entries[index].key); ++index) {
      if (page.needs_merge || !filter.may_contain(entries[index].key)) continue;
      probes.push_back({&page, source_index, index});
      page.needs_merge = (probes.size() - first_probe) * kMergedRowsPerProbe > page.row_count;
    }
  }
}

Status BatchSelection::apply_probes(std::span<const KeyProbe> probes, KeyLoader load_keys) {
  const PageState* parsed_page = nullptr;
  KeyChunk keys;
  KeyBuffer buffer;
  for (const auto& [page, source_index, entry_index] : probes) {
    if (page->needs_merge) continue;
    if (std::exchange(parsed_page, page) != page) {
      SIDEDB_ASSIGN(keys, parse_keys(*page, load_keys));
    }
    MergeSource& source = sources_[source_index];
    const auto& [key, version] = source.entries[entry_index];
    const size_t row = keys.find_row(key);
    if (row >= page->row_count || compare_keys(keys.get_key(row, buffer), key) != 0) continue;
    const SortedRun& run = *view_.runs[plan_.stripes[page->stripe_index].run_index];
    // As in select_winning_rows(), a run wins against an equal version in a memtable.
    if (version->get_stamp() > keys.get_header(row, run.load_stamp).stamp) {
      page->selection[row / 64] &= ~(uint64_t{1} << row % 64);
    } else {
      source.selection[entry_index] = 0;
    }
  }
  return Ok{};
}

Status BatchSelection::select_recent_rows(KeyLoader load_keys) {
  sources_.resize(runs_.size());
  for (size_t i = 0; i < runs_.size(); ++i) {
    if (runs_[i].signature) continue;
    for (PageState& page : runs_[i].pages) page.needs_merge = true;
    SIDEDB_ASSIGN(sources_[i], make_source(i, load_keys));
  }
  for (const std::vector<MemtableEntry>& entries : plan_.memtables) sources_.push_back(make_memtable_source(entries));
  const auto mark_page = [](PageState& page) { page.needs_merge = true; };
  KeyBuffer buffer;
  std::vector<KeyProbe> probes;
  for (size_t i = 0; i < runs_.size(); ++i) {
    if (!runs_[i].signature) continue;
    for (size_t index = runs_.size(); index < sources_.size(); ++index) plan_probes(index, runs_[i], probes);
    for (const MergeSource& source : sources_) {
      if (source.is_settled) continue;
      for (const MergePage& page : source.pages) {
        const auto get_row_key = [&](size_t row) { return page.keys.get_key(row, buffer); };
        visit_pages_of_keys(runs_[i].pages, page.begin_row, page.end_row, get_row_key, mark_page);
      }
    }
    SIDEDB_ASSIGN(sources_[i], make_source(i, load_keys));
    sources_[i].is_settled = true;
  }
  select_winning_rows(sources_, lsn_);
  SIDEDB_TRY(apply_probes(probes, load_keys));
  for (size_t i = 0; i < runs_.size(); ++i) apply_merge(sources_[i], runs_[i]);
  return Ok{};
}

Status BatchSelection::select_rows(KeyLoader load_keys) {
  compute_signatures();
  for (size_t i = 0; i < plan_.stripes.size(); ++i) {
    if (plan_.stripes[i].needs_merge) SIDEDB_TRY(add_stripe(i, load_keys));
  }
  SIDEDB_TRY(select_settled_rows(load_keys));
  return select_recent_rows(load_keys);
}

Status BatchSelection::remove_key(std::string_view key, KeyLoader load_keys, RowVisitor visit_row,
                                  absl::FunctionRef<void(const Memtable::Version*)> visit_memtable) {
  KeyBuffer buffer;
  for (size_t run_index = 0; run_index < runs_.size(); ++run_index) {
    RunState& run = runs_[run_index];
    // The versions of a key may continue in the next page.
    for (; run.removal_page_index < run.pages.size(); ++run.removal_page_index, run.removal_keys.reset()) {
      PageState& page = run.pages[run.removal_page_index];
      if (is_key_less(page.last_key, key)) continue;
      if (is_key_less(key, page.minimum_key)) break;
      if (!run.removal_keys) {
        SIDEDB_ASSIGN(run.removal_keys, parse_keys(page, load_keys));
      }
      const KeyChunk& keys = *run.removal_keys;
      for (size_t row = keys.find_row(key); row < page.row_count && keys.get_key(row, buffer) == key; ++row) {
        page.selection[row / 64] &= ~(uint64_t{1} << row % 64);
        SIDEDB_TRY(
            visit_row(page.stripe_index, page.page, row, keys.get_header(row, view_.runs[run_index]->load_stamp)));
      }
      if (page.last_key != key) break;
    }
  }
  for (MergeSource& source : std::span(sources_).subspan(runs_.size())) {
    const auto entry = std::ranges::lower_bound(source.entries, key, is_key_less, &MemtableEntry::key);
    if (entry == source.entries.end() || entry->key != key) continue;
    source.selection[entry - source.entries.begin()] = 0;
    visit_memtable(entry->version);
  }
  return Ok{};
}

std::string_view BatchSelection::get_page_selection(size_t stripe_index, size_t page) const {
  const PlannedStripe& stripe = plan_.stripes[stripe_index];
  if (!stripe.needs_merge) return {};
  const PageState& state = runs_[stripe.run_index].pages[first_page_indexes_[stripe_index] + page - stripe.begin_page];
  return {reinterpret_cast<const char*>(state.selection.data()), get_selection_bytes(state.row_count)};
}

std::vector<std::string_view> BatchSelection::list_memtable_rows() const {
  std::vector<std::string_view> rows;
  for (const MergeSource& source : sources_) {
    for (size_t i = 0; i < source.entries.size(); ++i) {
      if (source.selection[i] != 0) rows.push_back(source.entries[i].version->row);
    }
  }
  return rows;
}

}  // namespace sidedb
