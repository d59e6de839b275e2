// Tells apart errors that share a SQLSTATE, so that no caller has to inspect their text.
#pragma once

#include <algorithm>

#include "common/result.h"

namespace sidedb {

// It travels in Error::fields, as the PostgreSQL protocol's routine field, which drivers use for the same purpose.
struct ErrorReason {
  static constexpr char kFieldCode = 'R';
  std::string_view name;
};

// With kProgramLimitExceeded: the limit is on the whole transaction, not on one of its rows or values.
constexpr ErrorReason kTransactionTooLarge{"check_transaction_size"};
// With kWrongServer: history that no shard map locates, such as a dropped map or an earlier catalog. Any other page
// server may have it. If every server gives this answer, it is gone.
constexpr ErrorReason kHistoryMissing{"check_history"};

// True for the codes of class 22.
constexpr bool is_data_exception(ErrorCode code) {
  constexpr int kSubclassBitCount = 18;
  return static_cast<uint32_t>(code) >> kSubclassBitCount == pack_sqlstate("22");
}

inline Error add_reason(Error error, ErrorReason reason) {
  error.fields.emplace_back(ErrorReason::kFieldCode, reason.name);
  return error;
}

inline bool has_reason(const Error& error, ErrorReason reason) {
  return std::ranges::any_of(error.fields, [&](const auto& field) {
    return field.first == ErrorReason::kFieldCode && field.second == reason.name;
  });
}

}  // namespace sidedb
