// A query text into which the parser inserts text for libpg_query. It maps offsets back to the client's text.
#pragma once

#include <span>
#include <string>
#include <vector>

namespace sidedb {

class EditedQuery {
 public:
  struct Insertion {
    size_t offset = 0;  // in the current text
    std::string_view text;
  };

  explicit EditedQuery(std::string text) : text_(std::move(text)) {}

  const std::string& get_text() const { return text_; }
  bool has_insertions() const { return !edits_.empty(); }
  // insertions are sorted by offset.
  void insert_texts(std::span<const Insertion> insertions);
  // An offset within an inserted text yields the offset of that insertion.
  size_t get_original_offset(size_t offset) const;

 private:
  struct InsertedRange {
    size_t old_offset = 0;
    size_t new_begin = 0;
    size_t new_end = 0;
  };

  std::string text_;
  std::vector<std::vector<InsertedRange>> edits_;  // one for each call of insert_texts()
};

}  // namespace sidedb
