#include "storage/encoding/dictionary_pool.h"

#include "common/bytes.h"

namespace sidedb {

DictionaryPointer DictionaryPool::find_dictionary(uint64_t checksum) {
  const std::lock_guard lock(mutex_);
  const auto found = dictionaries_.find(checksum);
  return found == dictionaries_.end() ? nullptr : found->second.lock();
}

void DictionaryPool::add_dictionary(uint64_t checksum, const DictionaryPointer& dictionary) {
  const std::lock_guard lock(mutex_);
  dictionaries_[checksum] = dictionary;
  if (dictionaries_.size() <= cleanup_size_) return;
  absl::erase_if(dictionaries_, [](const auto& entry) { return entry.second.expired(); });
  cleanup_size_ = 2 * dictionaries_.size();
}

DictionaryPointer DictionaryPool::parse_bytes(std::string bytes) {
  const uint64_t checksum = compute_checksum(bytes);
  DictionaryPointer dictionary = find_dictionary(checksum);
  if (dictionary != nullptr && dictionary->get_bytes() == bytes) return dictionary;
  dictionary = Dictionary::parse_bytes(std::move(bytes));
  if (dictionary != nullptr) add_dictionary(checksum, dictionary);
  return dictionary;
}

}  // namespace sidedb
