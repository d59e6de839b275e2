#include "catalog/published_loads.h"

#include <absl/strings/ascii.h>
#include <absl/time/time.h>
#include <fmt/format.h>

#include <algorithm>

#include "common/bytes.h"

namespace sidedb {

// A treap: a search tree by label and a heap by a pseudorandom priority, which keeps its depth logarithmic.
struct PublishedLoads::Node {
  std::shared_ptr<const value_type> entry;
  uint64_t priority = 0;
  size_t entry_count = 0;  // of the subtree
  NodePointer left;
  NodePointer right;
};

size_t PublishedLoads::count_entries(const NodePointer& node) { return node ? node->entry_count : 0; }

PublishedLoads::NodePointer PublishedLoads::copy_node(const Node& node, NodePointer left, NodePointer right) {
  const size_t entry_count = count_entries(left) + 1 + count_entries(right);
  return std::make_shared<Node>(node.entry, node.priority, entry_count, std::move(left), std::move(right));
}

std::pair<PublishedLoads::NodePointer, PublishedLoads::NodePointer> PublishedLoads::split_tree(const NodePointer& root,
                                                                                               std::string_view label) {
  if (!root) return {};
  if (root->entry->first < label) {
    auto [lower, upper] = split_tree(root->right, label);
    return {copy_node(*root, root->left, std::move(lower)), std::move(upper)};
  }
  auto [lower, upper] = split_tree(root->left, label);
  return {std::move(lower), copy_node(*root, std::move(upper), root->right)};
}

PublishedLoads::NodePointer PublishedLoads::insert_node(const NodePointer& root, const Node& node) {
  if (!root || root->priority < node.priority) {
    auto [lower, upper] = split_tree(root, node.entry->first);
    return copy_node(node, std::move(lower), std::move(upper));
  }
  if (node.entry->first < root->entry->first) return copy_node(*root, insert_node(root->left, node), root->right);
  return copy_node(*root, root->left, insert_node(root->right, node));
}

const PublishedLoads::value_type& PublishedLoads::get_entry(size_t index) const {
  for (const Node* node = root_.get();;) {
    const size_t left_count = count_entries(node->left);
    if (index == left_count) return *node->entry;
    node = index < left_count ? node->left.get() : node->right.get();
    if (index > left_count) index -= left_count + 1;
  }
}

PublishedLoads::Iterator PublishedLoads::find_lower_bound(std::string_view label) const {
  size_t index = 0;
  for (const Node* node = root_.get(); node != nullptr;) {
    const bool is_less = node->entry->first < label;
    if (is_less) index += count_entries(node->left) + 1;
    node = is_less ? node->right.get() : node->left.get();
  }
  return {*this, index};
}

const PublishedLoad* PublishedLoads::find_load(std::string_view label) const {
  const Iterator entry = find_lower_bound(label);
  return entry != end() && entry->first == label ? &entry->second : nullptr;
}

void PublishedLoads::insert(Iterator /*position*/, value_type entry) {
  const uint64_t priority = compute_checksum(entry.first, entry.second.publish_lsn.value);
  root_ = insert_node(root_, {std::make_shared<value_type>(std::move(entry)), priority});
}

void PublishedLoads::erase_before(std::string_view label) { root_ = split_tree(root_, label).second; }

std::string format_generated_label(int64_t unix_microseconds, uint64_t random_bits) {
  const absl::Time time = absl::FromUnixMicros(unix_microseconds);
  return fmt::format("load-{}-{:016x}", absl::FormatTime("%Y%m%dT%H%M%SZ", time, absl::UTCTimeZone()), random_bits);
}

bool is_generated_label(std::string_view label) {
  // 9 stands for a decimal digit, and x for a hexadecimal one.
  constexpr std::string_view kPattern = "load-99999999T999999Z-xxxxxxxxxxxxxxxx";
  return std::ranges::equal(label, kPattern, [](char character, char expected) {
    if (expected == '9') return absl::ascii_isdigit(character);
    return expected == 'x' ? absl::ascii_isxdigit(character) : character == expected;
  });
}

}  // namespace sidedb
