#include "sql/executor/row_buffer.h"

#include <algorithm>
#include <numeric>

#include "types/sort_key.h"

namespace sidedb {
namespace {

// For the entry of a row in a sort order or a hash table.
constexpr uint64_t kRowOverheadBytes = 24;
// The number of rows that are sorted without a suspension.
constexpr size_t kSortedRunRows = 2048;

// Equal for values that compare as equal.
size_t hash_value(TypeId type, const Value& value) {
  if (value.is_null()) return 0;
  if (has_integer_values(type)) return value.get_integer();
  if (type == TypeId::kText || type == TypeId::kVarchar) return absl::HashOf(value.get_string());
  std::string key;
  append_sort_key(key, is_float_type(type) ? TypeId::kDouble : type, value);
  return absl::HashOf(key);
}

// Passes a less-than function for row indexes to sort_rows. Comparing long numbers takes milliseconds, so after an
// interrupt all rows compare as equal.
Status sort_interruptibly(const RowOrder& row_order, const ComputationControl& control, auto sort_rows) {
  const DetachableSection section;
  sort_rows([&](size_t left_index, size_t right_index) {
    if (control.is_interrupted()) [[unlikely]]
      return false;
    const std::weak_ordering order = row_order.compare_rows(left_index, right_index);
    return order == 0 ? left_index < right_index : order < 0;
  });
  return control.check_status();
}

}  // namespace

RowBuffer::~RowBuffer() {
  const DetachableSection section(get_byte_count());
  values_ = std::vector<Value>();
  stored_rows_ = std::vector<KeyedRow>();
}

const KeyedRow& RowBuffer::get_stored_row(size_t row_index, const TableReference& reference) const {
  const size_t position = std::ranges::find(layout_.row_indexes, reference.row_index) - layout_.row_indexes.begin();
  return stored_rows_[row_index * layout_.row_indexes.size() + position];
}

uint64_t RowBuffer::count_current_row_bytes() const {
  uint64_t byte_count = kRowOverheadBytes;
  for (const size_t slot : layout_.slots) byte_count += frame_.slots[slot].get_memory_bytes();
  for (const size_t row_index : layout_.row_indexes) {
    const KeyedRow& row = frame_.rows[row_index];
    byte_count += sizeof(KeyedRow) + row.key.size() + row.row.get_memory_bytes();
  }
  return byte_count;
}

Status RowBuffer::append_current_row() {
  const uint64_t byte_count = count_current_row_bytes();
  const DetachableSection section(byte_count +
                                  row_count_ * (layout_.slots.size() + layout_.row_indexes.size()) * sizeof(Value));
  for (const size_t slot : layout_.slots) values_.push_back(frame_.slots[slot]);
  for (const size_t row_index : layout_.row_indexes) stored_rows_.push_back(frame_.rows[row_index]);
  ++row_count_;
  return bytes_.add_bytes(byte_count);
}

Task<Status> RowBuffer::append_all_rows(const PlanNode& input, ExecutionContext& context) {
  const auto save_row = [this] {
    const Status status = append_current_row();
    return status ? Task<Result<Flow>>::make_completed() : make_ready_task<Result<Flow>>(status.get_error());
  };
  co_return co_await input.produce_rows(context, kAllRows, save_row);
}

void RowBuffer::restore_row(size_t row_index) const {
  const DetachableSection section(get_byte_count());
  const Value* value = get_row(row_index).data();
  for (const size_t slot : layout_.slots) frame_.slots[slot] = *value++;
  const KeyedRow* row = stored_rows_.data() + row_index * layout_.row_indexes.size();
  for (const size_t index : layout_.row_indexes) frame_.rows[index] = *row++;
}

void RowBuffer::move_row_to_frame(size_t row_index) {
  Value* value = values_.data() + row_index * layout_.slots.size();
  for (const size_t slot : layout_.slots) frame_.slots[slot] = std::move(*value++);
  KeyedRow* row = stored_rows_.data() + row_index * layout_.row_indexes.size();
  for (const size_t index : layout_.row_indexes) frame_.rows[index] = std::move(*row++);
}

void RowBuffer::release_row_to_frame(size_t row_index) {
  move_row_to_frame(row_index);
  bytes_.remove_bytes(count_current_row_bytes());
}

void RowBuffer::clear_rows() {
  const DetachableSection section(get_byte_count());
  values_.clear();
  stored_rows_.clear();
  row_count_ = 0;
  bytes_.release_bytes();
}

std::weak_ordering compare_by_key(const SortKey& key, const Value& left, const Value& right) {
  if (left.is_null() || right.is_null()) {
    return key.are_nulls_first ? right.is_null() <=> left.is_null() : left.is_null() <=> right.is_null();
  }
  const std::weak_ordering order =
      has_integer_values(key.type) ? left.get_integer() <=> right.get_integer() : compare_values(key.type, left, right);
  return key.is_descending ? 0 <=> order : order;
}

RowOrder::RowOrder(const RowBuffer& rows, std::span<const SortKey> keys)
    : rows_(rows), keys_(keys.begin(), keys.end()) {
  for (SortKey& key : keys_) key.slot = rows.get_layout().get_position(key.slot);
}

std::weak_ordering RowOrder::compare_rows(size_t left_index, size_t right_index) const {
  const std::span<const Value> left = rows_.get_row(left_index);
  const std::span<const Value> right = rows_.get_row(right_index);
  for (const SortKey& key : keys_) {
    const std::weak_ordering order = compare_by_key(key, left[key.slot], right[key.slot]);
    if (order != 0) return order;
  }
  return std::weak_ordering::equivalent;
}

std::vector<size_t> RowOrder::list_row_indexes() const {
  const DetachableSection section(rows_.get_byte_count());
  std::vector<size_t> row_indexes(rows_.get_row_count());
  std::iota(row_indexes.begin(), row_indexes.end(), 0);
  return row_indexes;
}

Task<Status> RowOrder::sort_rows(std::span<size_t> row_indexes, ExecutionContext& context) const {
  if (keys_.empty()) co_return Ok{};
  if (row_indexes.size() <= kSortedRunRows) {
    co_return sort_interruptibly(*this, context.session->control,
                                 [&](auto is_less) { std::ranges::stable_sort(row_indexes, is_less); });
  }
  const size_t middle = row_indexes.size() / 2;
  for (const std::span<size_t> half : {row_indexes.first(middle), row_indexes.subspan(middle)}) {
    SIDEDB_CO_TRY(co_await sort_rows(half, context));
    SIDEDB_CO_TRY(co_await context.yield_and_check_interruption());
  }
  co_return sort_interruptibly(*this, context.session->control, [&](auto is_less) {
    std::ranges::inplace_merge(row_indexes, row_indexes.begin() + middle, is_less);
  });
}

Status RowOrder::sort_first_rows(std::span<size_t> row_indexes, size_t row_count, ExecutionContext& context) const {
  return sort_interruptibly(*this, context.session->control, [&](auto is_less) {
    std::ranges::partial_sort(row_indexes, row_indexes.begin() + row_count, is_less);
  });
}

KeyTable::KeyTable(std::span<const SortKey> keys, ExecutionContext& context)
    : keys_(keys), frame_(context.frame), rows_(layout_, context) {
  for (const SortKey& key : keys) layout_.slots.push_back(key.slot);
}

bool KeyTable::EntryEquality::operator()(const Entry& entry, const CurrentKey& key) const {
  if (entry.hash != key.hash) return false;
  return std::ranges::equal(key.table.keys_, key.table.rows_.get_row(entry.key_index),
                            [&](const SortKey& part, const Value& value) {
                              return compare_by_key(part, key.table.frame_.slots[part.slot], value) == 0;
                            });
}

KeyTable::CurrentKey KeyTable::hash_current_key() const {
  size_t hash = 0;
  for (const SortKey& key : keys_) hash = absl::HashOf(hash, hash_value(key.type, frame_.slots[key.slot]));
  return {hash, *this};
}

Result<std::pair<size_t, bool>> KeyTable::insert_current_key() {
  const DetachableSection section;
  const CurrentKey key = hash_current_key();
  const size_t new_index = get_key_count();
  const size_t key_index =
      entries_.lazy_emplace(key, [&](const auto& construct) { construct(Entry{key.hash, new_index}); })->key_index;
  if (key_index == new_index) SIDEDB_TRY(rows_.append_current_row());
  return std::pair(key_index, key_index == new_index);
}

std::optional<size_t> KeyTable::find_current_key() const {
  const DetachableSection section;
  const auto entry = entries_.find(hash_current_key());
  return entry == entries_.end() ? std::nullopt : std::optional(entry->key_index);
}

bool SortedRuns::check_run_end() {
  const bool is_first_row = run_values_.empty();
  bool has_other_keys = false;
  for (size_t i = 0; i < run_values_.size() && !has_other_keys; ++i)
    has_other_keys = compare_by_key(keys_[i], run_values_[i], frame_.slots[keys_[i].slot]) != 0;
  if (!is_first_row && !has_other_keys) return false;
  run_values_.clear();
  for (const SortKey& key : keys_) run_values_.push_back(frame_.slots[key.slot]);
  return has_other_keys;
}

Task<Result<Flow>> SortedRuns::finish_run(RowConsumer emit_run) {
  SIDEDB_CO_TRY(pending_row_.append_current_row());
  const Result<Flow> flow = co_await emit_run();
  pending_row_.move_row_to_frame(0);
  pending_row_.clear_rows();
  co_return flow;
}

}  // namespace sidedb
