#include "scan/scan_units.h"

#include <bit>
#include <functional>
#include <numeric>
#include <queue>

#include "common/bytes.h"

namespace sidedb {
namespace {

constexpr uint64_t kMinimumUnitsPerWorker = 4;
// A worker takes units up to this share of the mean.
constexpr uint64_t kMaximumLoadPercent = 104;
// A unit for which no worker has capacity is divided down to this fraction of the minimum row count.
constexpr uint64_t kBalancedUnitDivisor = 5;
// A unit with less than this fraction of the target row count joins its predecessor.
constexpr uint64_t kSmallUnitDivisor = 8;

// A node of the binary trie of the keys. Its boundaries are bit prefixes, which do not depend on the sampled keys.
struct TrieNode {
  std::string begin_key;
  std::span<const KeyBucket> buckets;
  uint64_t row_count = 0;

  bool is_divisible() const { return buckets.size() > 1 && buckets.front().first_key != buckets.back().first_key; }
};

TrieNode make_node(std::string begin_key, std::span<const KeyBucket> buckets) {
  return {std::move(begin_key), buckets,
          std::transform_reduce(buckets.begin(), buckets.end(), uint64_t{0}, std::plus(),
                                std::mem_fn(&KeyBucket::row_count))};
}

// Divides the node at the first bit in which its keys differ.
std::array<TrieNode, 2> divide_node(const TrieNode& node) {
  const std::string& first_key = node.buckets.front().first_key;
  const std::string& last_key = node.buckets.back().first_key;
  const auto [first_byte, last_byte] = std::ranges::mismatch(first_key, last_key);
  std::string separator(last_key.begin(), last_byte + 1);
  const auto differing_bits =
      static_cast<uint8_t>(first_byte == first_key.end() ? *last_byte : *first_byte ^ *last_byte);
  separator.back() = static_cast<char>(*last_byte & -std::bit_floor(differing_bits));
  const size_t left_count =
      std::ranges::lower_bound(node.buckets, separator, {}, &KeyBucket::first_key) - node.buckets.begin();
  return {make_node(node.begin_key, node.buckets.first(left_count)),
          make_node(std::move(separator), node.buckets.subspan(left_count))};
}

std::vector<TrieNode> list_leaves(const KeyHistogram& histogram, uint64_t maximum_row_count) {
  std::vector<TrieNode> leaves;
  for (std::vector<TrieNode> stack{make_node("", histogram)}; !stack.empty();) {
    TrieNode node = std::move(stack.back());
    stack.pop_back();
    if (node.row_count > maximum_row_count && node.is_divisible()) {
      const std::array<TrieNode, 2> children = divide_node(node);
      stack.insert(stack.end(), children.rbegin(), children.rend());
    } else if (!leaves.empty() &&
               std::min(node.row_count, leaves.back().row_count) < maximum_row_count / kSmallUnitDivisor) {
      TrieNode& previous = leaves.back();
      previous.buckets = {previous.buckets.begin(), node.buckets.end()};
      previous.row_count += node.row_count;
    } else {
      leaves.push_back(std::move(node));
    }
  }
  return leaves;
}

// Rendezvous hashing with bounded loads. The pairs of a unit and a worker are tried in descending order of their hash,
// so a change of one unit or worker displaces few others.
class UnitAssignment {
 public:
  UnitAssignment(std::span<const NodeName> workers, uint64_t maximum_load)
      : loads_(workers.size()), maximum_load_(maximum_load) {
    for (const NodeName& name : workers) worker_hashes_.push_back(compute_checksum(name));
  }

  // Returns the nodes for which no worker has capacity.
  std::vector<TrieNode> assign_nodes(const std::vector<TrieNode>& nodes) {
    std::vector<std::vector<uint32_t>> preferences;
    std::priority_queue<std::tuple<uint64_t, size_t, size_t>> candidates;  // score, node index, preference rank
    for (const TrieNode& node : nodes) {
      preferences.push_back(rank_workers(node));
      candidates.emplace(compute_score(node, preferences.back().front()), preferences.size() - 1, 0);
    }
    std::vector<TrieNode> unassigned_nodes;
    while (!candidates.empty()) {
      const auto [score, index, rank] = candidates.top();
      candidates.pop();
      const TrieNode& node = nodes[index];
      std::vector<uint32_t>& workers = preferences[index];
      if (loads_[workers[rank]] + node.row_count <= maximum_load_) {
        add_unit(node, std::move(workers), rank);
      } else if (rank + 1 < workers.size()) {
        candidates.emplace(compute_score(node, workers[rank + 1]), index, rank + 1);
      } else {
        unassigned_nodes.push_back(node);
      }
    }
    return unassigned_nodes;
  }

  void assign_to_least_loaded(const TrieNode& node) {
    std::vector<uint32_t> workers = rank_workers(node);
    const size_t rank =
        std::ranges::min_element(workers, {}, [&](uint32_t worker) { return loads_[worker]; }) - workers.begin();
    add_unit(node, std::move(workers), rank);
  }

  std::vector<ScanUnit> take_units() {
    std::ranges::sort(units_, {}, [](const ScanUnit& unit) -> const std::string& { return unit.range.begin; });
    for (size_t i = 1; i < units_.size(); ++i) units_[i - 1].range.end = units_[i].range.begin;
    return std::move(units_);
  }

 private:
  uint64_t compute_score(const TrieNode& node, uint32_t worker) const {
    return compute_checksum(node.begin_key, worker_hashes_[worker]);
  }

  std::vector<uint32_t> rank_workers(const TrieNode& node) const {
    std::vector<uint64_t> scores(loads_.size());
    std::vector<uint32_t> workers(loads_.size());
    std::iota(workers.begin(), workers.end(), 0);
    for (const uint32_t worker : workers) scores[worker] = compute_score(node, worker);
    std::ranges::sort(workers, std::greater(), [&](uint32_t worker) { return scores[worker]; });
    return workers;
  }

  void add_unit(const TrieNode& node, std::vector<uint32_t> workers, size_t owner_rank) {
    const auto owner = workers.begin() + static_cast<ptrdiff_t>(owner_rank);
    loads_[*owner] += node.row_count;
    std::rotate(workers.begin(), owner, owner + 1);
    units_.push_back(
        {{node.begin_key, ""}, node.row_count, std::move(workers), {node.buckets.begin(), node.buckets.end()}});
  }

  std::vector<uint64_t> worker_hashes_;
  std::vector<uint64_t> loads_;  // row counts
  uint64_t maximum_load_;
  std::vector<ScanUnit> units_;
};

}  // namespace

std::vector<ScanUnit> assign_scan_units(const KeyHistogram& histogram, std::span<const NodeName> workers,
                                        uint64_t minimum_row_count) {
  const uint64_t mean_load = make_node("", histogram).row_count / workers.size();
  // A power of two changes rarely as the table grows. Consecutive integer keys give trie nodes whose row counts are
  // powers of two, so the limit is halfway between two of those, where an estimate's error does not cross it.
  const uint64_t target_row_count = std::max(std::bit_floor(mean_load / kMinimumUnitsPerWorker), minimum_row_count);
  const uint64_t maximum_row_count = target_row_count + target_row_count / 2;
  UnitAssignment assignment(workers, std::max(mean_load * kMaximumLoadPercent / 100, maximum_row_count));
  for (std::vector<TrieNode> nodes = list_leaves(histogram, maximum_row_count); !nodes.empty();) {
    for (const TrieNode& node : assignment.assign_nodes(std::exchange(nodes, {}))) {
      if (node.is_divisible() && node.row_count > minimum_row_count / kBalancedUnitDivisor) {
        std::ranges::move(divide_node(node), std::back_inserter(nodes));
      } else {
        assignment.assign_to_least_loaded(node);
      }
    }
  }
  return assignment.take_units();
}

}  // namespace sidedb
