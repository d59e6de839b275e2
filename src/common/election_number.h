// A term consists of the number of its election and a salt. Two clusters that start from copies of the same directories
// count their elections alike, and only the salt keeps a position of one from passing for a position of the other.
#pragma once

#include "common/ids.h"

namespace sidedb {

constexpr int kTermSaltBits = 28;

constexpr Term make_term(uint64_t election_number, uint64_t salt) {
  return Term(election_number << kTermSaltBits | salt % (uint64_t{1} << kTermSaltBits));
}

// A cluster's first term, and the terms of earlier releases, are plain numbers.
constexpr uint64_t get_election_number(Term term) {
  const uint64_t election_number = term.value >> kTermSaltBits;
  return election_number == 0 ? term.value : election_number;
}

}  // namespace sidedb
