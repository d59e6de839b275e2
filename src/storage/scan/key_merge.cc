#include "storage/scan/key_merge.h"

#include <algorithm>
#include <memory_resource>
#include <numeric>

#include "storage/encoding/key_order.h"
#include "storage/segment/segment_metadata.h"

namespace sidedb {
namespace {

// Orders 16-byte keys, such as uuids or pairs of integers, as their bytes.
using DoubleWord = __int128;

DoubleWord combine_words(int64_t high, int64_t low) {
  return DoubleWord{high} * (DoubleWord{1} << 64) + get_sort_prefix(low);
}

size_t count_source_rows(const MergeSource& source) {
  size_t row_count = source.entries.size();
  for (const MergePage& page : source.pages) row_count += page.end_row;
  return row_count;
}

// Compares two versions of one key, without reading their stamps if the bounds of their sources decide.
bool is_first_winner(const MergeSource& first, const MergeSource& second, auto get_first_stamp, auto get_second_stamp) {
  if (first.minimum_stamp > second.maximum_stamp) return true;
  if (first.maximum_stamp < second.minimum_stamp) return false;
  const std::strong_ordering order = get_first_stamp() <=> get_second_stamp();
  return order == 0 ? &first < &second : order > 0;
}

// The best visible version of each key in one source. Key is int64_t or DoubleWord if all keys of the merge have its
// size, and std::string_view otherwise.
template <typename Key>
class Candidates {
 public:
  // arena stores the bytes of keys. It leaves out the pages whose is_consecutive is set.
  Candidates(MergeSource& source, Lsn lsn, std::pmr::memory_resource& arena)
      : source_(&source),
        keys_(std::make_unique_for_overwrite<Key[]>(count_source_rows(source))),
        positions_(std::make_unique_for_overwrite<uint32_t[]>(count_source_rows(source))) {
    for (const MergePage& page : source.pages) {
      if (!page.is_consecutive) add_page(page, lsn, arena);
    }
    for (const auto& [key, version] : source.entries) {
      if constexpr (std::is_same_v<Key, int64_t>) {
        add_candidate(load_key_word(key.data()), count_, version->kind);
      } else if constexpr (std::is_same_v<Key, DoubleWord>) {
        add_candidate(combine_words(load_key_word(key.data()), load_key_word(key.data() + sizeof(int64_t))), count_,
                      version->kind);
      } else {
        add_candidate(key, count_, version->kind);
      }
    }
  }

  bool is_settled() const { return source_->is_settled; }
  size_t get_count() const { return count_; }
  std::span<const Key> get_keys() const { return {keys_.get(), count_}; }

  // For each key in both, deselects the version with the lesser stamp. It is fastest if `other` has more keys.
  void deselect_losers(Candidates& other) {
    size_t other_index = 0;
    for (size_t index = 0; index < count_; ++index) {
      other_index = other.find_key(keys_[index], other_index);
      if (other_index == other.count_) return;
      if (other.keys_[other_index] != keys_[index]) continue;
      deselect_loser(index, other, other_index++);
    }
  }

  // As deselect_losers(), against the pages of `other` whose is_consecutive is set. There, a key's row is computed.
  void deselect_consecutive_losers(MergeSource& other) {
    size_t index = 0;
    for (const MergePage& page : other.pages) {
      if (!page.is_consecutive) continue;
      const int64_t first_key = page.keys.get_words()[0].get_value(0);
      const auto get_row = [&] { return static_cast<uint64_t>(keys_[index]) - static_cast<uint64_t>(first_key); };
      for (index = find_key(first_key, index); index < count_ && get_row() < page.end_row; ++index) {
        const size_t row = get_row();
        const bool wins = is_first_winner(
            *source_, other, [&] { return get_stamp(index); },
            [&] { return page.keys.get_header(row, other.load_stamp).stamp; });
        (wins ? other.selection[page.first_position + row] : source_->selection[positions_[index]]) = 0;
      }
    }
  }

  // The two candidates have the same key. Returns true if the one of this source wins.
  bool deselect_loser(size_t index, Candidates& other, size_t other_index) {
    const bool wins = is_first_winner(
        *source_, *other.source_, [&] { return get_stamp(index); }, [&] { return other.get_stamp(other_index); });
    if (wins) {
      other.source_->selection[other.positions_[other_index]] = 0;
    } else {
      source_->selection[positions_[index]] = 0;
    }
    return wins;
  }

 private:
  void add_candidate(Key key, size_t position, VersionKind kind) {
    keys_[count_] = key;
    positions_[count_++] = position;
    source_->selection[position] = kind == VersionKind::kRow;
  }

  void add_page(const MergePage& page, Lsn lsn, std::pmr::memory_resource& arena) {
    // The page's keys are decoded in place, then compacted.
    Key* const page_keys = &keys_[count_];
    if constexpr (std::is_same_v<Key, int64_t>) {
      page.keys.get_words()[0].decode_values({nullptr, page.end_row}, page_keys);
    } else if constexpr (std::is_same_v<Key, DoubleWord>) {
      const std::span<const PackedIntegers> words = page.keys.get_words();
      for (size_t row = page.begin_row; row < page.end_row; ++row) {
        page_keys[row] = combine_words(words[0].get_value(row), words[1].get_value(row));
      }
    } else {
      KeyBuffer buffer;
      for (size_t row = page.begin_row; row < page.end_row; ++row) {
        page_keys[row] = page.keys.get_key(row, buffer);
        if (page_keys[row].data() != buffer.data()) continue;
        char* const copy = static_cast<char*>(arena.allocate(page_keys[row].size(), 1));
        page_keys[row] = {copy, page_keys[row].copy(copy, buffer.size())};
      }
    }
    if (page.has_only_visible_rows && page.begin_row == 0) {
      std::iota(&positions_[count_], &positions_[count_] + page.end_row, static_cast<uint32_t>(page.first_position));
      std::fill_n(&source_->selection[page.first_position], page.end_row, 1);
      count_ += page.end_row;
      return;
    }
    VersionState states[kMaximumPageRows];
    page.keys.decode_states(page.end_row, source_->load_stamp, lsn, states);
    // Local copies, since the stores to selection could alias the members.
    Key* const keys = keys_.get();
    uint32_t* const positions = positions_.get();
    uint8_t* const selection = source_->selection.data();
    size_t count = count_;
    // The stamps of a key descend, so its first visible version is its best.
    for (size_t row = page.begin_row, end_row = page.end_row, position = page.first_position + row; row < end_row;
         ++row, ++position) {
      const Key key = page_keys[row];
      if (states[row] == VersionState::kInvisible || (count > 0 && keys[count - 1] == key)) continue;
      keys[count] = key;
      positions[count++] = position;
      selection[position] = states[row] == VersionState::kRow;
    }
    count_ = count;
  }

  // The first index from begin on whose key is at least key.
  size_t find_key(Key key, size_t begin) const {
    constexpr size_t kWindow = 8;
    if constexpr (std::is_same_v<Key, std::string_view>) {
      // Comparisons are costly, and in runs of similar size the result is near.
      for (const size_t end = std::min(count_, begin + kWindow); begin < end; ++begin) {
        if (compare_keys(keys_[begin], key) >= 0) return begin;
      }
    } else {
      if (begin + kWindow <= count_ && keys_[begin + kWindow - 1] >= key) {
        size_t less_count = 0;  // counted without branches, which would be mispredicted
#pragma GCC unroll 8
        for (size_t i = 0; i < kWindow; ++i) less_count += keys_[begin + i] < key;
        return begin + less_count;
      }
    }
    size_t step = kWindow;
    for (; begin + step < count_ && keys_[begin + step] < key; step *= 2) begin += step;
    return std::lower_bound(keys_.get() + begin, keys_.get() + std::min(count_, begin + step), key) - keys_.get();
  }

  VersionStamp get_stamp(size_t index) const {
    const size_t position = positions_[index];
    if (source_->pages.empty()) return source_->entries[position].version->get_stamp();
    const MergePage& page = *--std::ranges::upper_bound(source_->pages, position, {}, &MergePage::first_position);
    return page.keys.get_header(position - page.first_position, source_->load_stamp).stamp;
  }

  MergeSource* source_;
  std::unique_ptr<Key[]> keys_;            // strictly ascending
  std::unique_ptr<uint32_t[]> positions_;  // in source_->selection
  size_t count_ = 0;
};

// Merges through an array that is indexed by key, unless the keys are too sparse for that. candidates ascends by count.
bool try_merge_dense_keys(std::span<Candidates<int64_t>> candidates) {
  constexpr size_t kMaximumSlotsPerKey = 4;
  constexpr uint32_t kIndexBits = 24;
  int64_t minimum = INT64_MAX;
  int64_t maximum = INT64_MIN;
  for (const Candidates<int64_t>& source : candidates) {
    minimum = std::min(minimum, source.get_keys().front());
    maximum = std::max(maximum, source.get_keys().back());
  }
  const auto get_slot = [minimum](int64_t key) { return static_cast<uint64_t>(key) - static_cast<uint64_t>(minimum); };
  const size_t largest_count = candidates.back().get_count();
  if (get_slot(maximum) >= largest_count * kMaximumSlotsPerKey || largest_count >> kIndexBits != 0 ||
      candidates.size() >= UINT32_MAX >> kIndexBits) {
    return false;
  }

  // Per key: 1 + the index of the best version's source, and its index in that source. Zero if there is none yet.
  const uint64_t last_slot = get_slot(maximum);
  std::vector<uint32_t> winners(last_slot + 1);
  const auto visit_keys = [&](uint32_t source, auto is_winner) {
    for (uint32_t index = 0; const int64_t key : candidates[source].get_keys()) {
      uint32_t& winner = winners[std::min(get_slot(key), last_slot)];  // a damaged page may be unsorted
      if (is_winner(index, winner)) winner = (source + 1) << kIndexBits | index;
      ++index;
    }
  };
  visit_keys(candidates.size() - 1, [](uint32_t, uint32_t) { return true; });
  for (uint32_t source = candidates.size() - 1; source-- > 0;) {
    visit_keys(source, [&](uint32_t index, uint32_t winner) {
      return winner == 0 || candidates[source].deselect_loser(index, candidates[(winner >> kIndexBits) - 1],
                                                              winner % (1 << kIndexBits));
    });
  }
  return true;
}

// Selects the rows of the pages that have consecutive keys and only visible rows, and sets their is_consecutive.
void select_consecutive_pages(MergeSource& source) {
  for (MergePage& page : source.pages) {
    page.is_consecutive = page.has_only_visible_rows && page.keys.get_words()[0].is_consecutive();
    if (!page.is_consecutive || page.begin_row >= page.end_row) continue;
    std::fill_n(&source.selection[page.first_position + page.begin_row], page.end_row - page.begin_row, 1);
  }
}

// Comparing all pairs of sources costs about one search per key of the smaller one, so the largest run, which holds
// most keys, is never iterated.
template <typename Key>
void merge_sources(std::span<MergeSource> sources, Lsn lsn) {
  std::pmr::monotonic_buffer_resource arena;
  std::vector<Candidates<Key>> candidates;
  const auto largest =
      std::ranges::max_element(sources, {}, [](const MergeSource& source) { return source.selection.size(); });
  if (largest == sources.end()) return;
  if constexpr (std::is_same_v<Key, int64_t>) select_consecutive_pages(*largest);
  for (MergeSource& source : sources) {
    if (!source.selection.empty()) candidates.emplace_back(source, lsn, arena);
  }
  std::erase_if(candidates, [](const Candidates<Key>& source) { return source.get_count() == 0; });
  std::ranges::stable_sort(candidates, {}, &Candidates<Key>::get_count);
  if constexpr (std::is_same_v<Key, int64_t>) {
    for (Candidates<Key>& source : candidates) {
      if (!source.is_settled() || !largest->is_settled) source.deselect_consecutive_losers(*largest);
    }
    if (candidates.size() > 1 && !candidates.back().is_settled() && try_merge_dense_keys(candidates)) return;
  }
  for (size_t i = 0; i < candidates.size(); ++i) {
    for (size_t j = i + 1; j < candidates.size(); ++j) {
      if (!candidates[i].is_settled() || !candidates[j].is_settled()) candidates[i].deselect_losers(candidates[j]);
    }
  }
}

bool have_keys_of_size(std::span<const MergeSource> sources, size_t key_bytes) {
  return std::ranges::all_of(sources, [&](const MergeSource& source) {
    return std::ranges::all_of(source.pages,
                               [&](const auto& page) { return page.keys.get_key_bytes() == key_bytes; }) &&
           std::ranges::all_of(source.entries, [&](const auto& entry) { return entry.key.size() == key_bytes; });
  });
}

}  // namespace

void select_winning_rows(std::span<MergeSource> sources, Lsn lsn) {
  if (have_keys_of_size(sources, sizeof(int64_t))) {
    merge_sources<int64_t>(sources, lsn);
  } else if (have_keys_of_size(sources, sizeof(DoubleWord))) {
    merge_sources<DoubleWord>(sources, lsn);
  } else {
    merge_sources<std::string_view>(sources, lsn);
  }
}

}  // namespace sidedb
