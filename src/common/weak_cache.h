// Lets concurrent users share one object for each key. The cache does not keep an object alive.
#pragma once

#include <map>
#include <memory>
#include <mutex>

namespace sidedb {

// Thread-safe.
template <typename Key, typename Value>
class WeakCache {
 public:
  // Null unless the object of key is in use.
  std::shared_ptr<Value> find_value(const Key& key) const {
    const std::scoped_lock lock(mutex_);
    const auto entry = entries_.find(key);
    return entry == entries_.end() ? nullptr : entry->second.lock();
  }

  // create_value() returns a std::shared_ptr. It runs without the mutex, so threads may run it concurrently for one
  // key. All of them get the first result.
  std::shared_ptr<Value> find_or_create_value(const Key& key, auto create_value) {
    if (std::shared_ptr<Value> value = find_value(key)) return value;
    std::shared_ptr<Value> created = create_value();
    const std::scoped_lock lock(mutex_);
    std::weak_ptr<Value>& entry = find_or_add_entry(key);
    if (std::shared_ptr<Value> value = entry.lock()) return value;
    entry = created;
    return created;
  }

  void replace_value(const Key& key, const std::shared_ptr<Value>& value) {
    const std::scoped_lock lock(mutex_);
    find_or_add_entry(key) = value;
  }

  // Later users of key get another object than value.
  void remove_value(const Key& key, const Value* value) {
    if (find_value(key).get() != value) return;
    const std::scoped_lock lock(mutex_);
    entries_.erase(key);
  }

 private:
  // Requires mutex_.
  std::weak_ptr<Value>& find_or_add_entry(const Key& key) {
    if (entries_.size() >= 2 * retained_count_) {
      std::erase_if(entries_, [](const auto& entry) { return entry.second.expired(); });
      retained_count_ = entries_.size();
    }
    return entries_[key];
  }

  mutable std::mutex mutex_;
  std::map<Key, std::weak_ptr<Value>> entries_;
  size_t retained_count_ = 0;  // after the last removal of expired entries
};

}  // namespace sidedb
