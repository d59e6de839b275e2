// Lets the segments of a page server share one copy of equal dictionaries. The segments of a table mostly have the same
// symbols, and a row read then finds their tables in the processor's cache.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>

#include "storage/encoding/dictionary.h"

namespace sidedb {

// Thread-safe. It does not keep a dictionary alive.
class DictionaryPool {
 public:
  // As Dictionary::parse_bytes(), but returns the existing dictionary with these bytes if there is one.
  DictionaryPointer parse_bytes(std::string bytes);

 private:
  DictionaryPointer find_dictionary(uint64_t checksum);
  void add_dictionary(uint64_t checksum, const DictionaryPointer& dictionary);

  std::mutex mutex_;
  absl::flat_hash_map<uint64_t, std::weak_ptr<const Dictionary>> dictionaries_;  // by the checksum of their bytes
  size_t cleanup_size_ = 0;  // expired entries are removed when dictionaries_ exceeds it
};

}  // namespace sidedb
