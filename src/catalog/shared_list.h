// A sequence whose copies share their unchanged chunks, as those of a SharedMap do.
#pragma once

#include "catalog/shared_map.h"

namespace sidedb {

// Its iterators are constant, and it is serialized like a std::vector.
template <typename Element>
class SharedList {
  using Elements = SharedMap<uint64_t, Element>;

 public:
  using value_type = Element;  // NOLINT(readability-identifier-naming)

  class Iterator
      : public boost::stl_interfaces::v1::iterator_interface<Iterator, std::forward_iterator_tag, const Element> {
   public:
    Iterator() = default;
    explicit Iterator(Elements::Iterator position) : position_(position) {}

    const Element& operator*() const { return position_->second; }
    friend bool operator==(Iterator left, Iterator right) { return left.position_ == right.position_; }
    Iterator& operator++() { return *this = Iterator(std::next(position_)); }
    Iterator operator++(int) { return std::exchange(*this, std::next(*this)); }

   private:
    Elements::Iterator position_;
  };

  SharedList() = default;
  SharedList(std::initializer_list<Element> elements) {
    for (const Element& element : elements) push_back(element);
  }

  size_t size() const { return elements_.size(); }
  Iterator begin() const { return Iterator(elements_.begin()); }
  Iterator end() const { return Iterator(elements_.end()); }

  void push_back(Element element) { elements_[next_key_++] = std::move(element); }
  // Appends element. The position is ignored.
  void insert(Iterator /*position*/, Element element) { push_back(std::move(element)); }
  size_t erase_if(auto predicate) {
    return elements_.erase_if([&](const auto& entry) { return predicate(entry.second); });
  }
  void clear() { *this = {}; }

 private:
  Elements elements_;
  uint64_t next_key_ = 0;
};

}  // namespace sidedb
