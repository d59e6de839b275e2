// The labels of published loads. These types are stored in checkpoints: see common/serialization.h before changing
// them.
#pragma once

#include <boost/stl_interfaces/iterator_interface.hpp>
#include <chrono>
#include <memory>

#include "catalog/catalog_change.h"

namespace sidedb {

struct PublishedLoad {
  LoadId id;
  Lsn publish_lsn;
  uint64_t row_count = 0;
  uint64_t input_fingerprint = 0;
  std::vector<MapId> tables;
  std::optional<LoadIdentity> identity;  // as in SealLoad
  int64_t unix_microseconds = 0;         // of its seal; if zero, mode is unknown too
  LoadMode mode = LoadMode::kUpsert;
  bool is_revert = false;
};

// A sorted map by label whose copies share their unchanged nodes, so a copy takes constant time and a change takes
// logarithmic time. It is serialized like a std::map. Its const functions are thread-safe.
class PublishedLoads {
 public:
  using value_type = std::pair<std::string, PublishedLoad>;  // NOLINT(readability-identifier-naming)

  class Iterator : public boost::stl_interfaces::v1::iterator_interface<Iterator, std::random_access_iterator_tag,
                                                                        const PublishedLoads::value_type> {
   public:
    Iterator() = default;
    Iterator(const PublishedLoads& loads, size_t index) : loads_(&loads), index_(static_cast<ptrdiff_t>(index)) {}

    const PublishedLoads::value_type& operator*() const { return loads_->get_entry(index_); }
    ptrdiff_t operator-(Iterator other) const { return index_ - other.index_; }
    Iterator& operator+=(ptrdiff_t distance) {
      index_ += distance;
      return *this;
    }

   private:
    const PublishedLoads* loads_ = nullptr;
    ptrdiff_t index_ = 0;
  };

  size_t size() const { return count_entries(root_); }
  Iterator begin() const { return {*this, 0}; }
  Iterator end() const { return {*this, size()}; }
  // The first entry whose label is not less than label.
  Iterator find_lower_bound(std::string_view label) const;
  // Null for an unknown label.
  const PublishedLoad* find_load(std::string_view label) const;

  void clear() { root_ = nullptr; }
  // The label of entry must be new. position is ignored.
  void insert(Iterator position, value_type entry);
  // Erases the entries whose label is less than label.
  void erase_before(std::string_view label);

 private:
  struct Node;
  using NodePointer = std::shared_ptr<const Node>;

  static size_t count_entries(const NodePointer& node);
  static NodePointer copy_node(const Node& node, NodePointer left, NodePointer right);
  // The entries that are less than label, and the others.
  static std::pair<NodePointer, NodePointer> split_tree(const NodePointer& root, std::string_view label);
  static NodePointer insert_node(const NodePointer& root, const Node& node);
  const value_type& get_entry(size_t index) const;

  NodePointer root_;
};

// A generated label expires this long after the time that it contains.
constexpr std::chrono::days kGeneratedLabelRetention{7};

// Generated labels sort by their time, which has a resolution of one second.
std::string format_generated_label(int64_t unix_microseconds, uint64_t random_bits);
bool is_generated_label(std::string_view label);

}  // namespace sidedb
