// The kinds of locks that the SQL layer requests from the engine. Modes conflict as they do in PostgreSQL.
#pragma once

#include <compare>
#include <cstdint>

namespace sidedb {

enum class LockWaitPolicy : uint8_t { kWait, kFail /* at once */ };
enum class LockScope : uint8_t { kTransaction, kSession };

// Each mode includes those before it.
enum class RowLockMode : uint8_t {
  kKeyShare,     // the row stays, with its key columns; others may update the rest
  kShare,        // the row stays as it is
  kNoKeyUpdate,  // allows an insert, or an update that changes no key column
  kUpdate,       // allows any write
};

enum class TableLockMode : uint8_t {
  kAccessShare,   // SELECT
  kRowShare,      // SELECT with a locking clause
  kRowExclusive,  // writes, and the publish of a load
  kShareUpdateExclusive,
  kShare,
  kShareRowExclusive,
  kWriteExclusive,   // EXCLUSIVE in SQL
  kAccessExclusive,  // DDL
  kShared = kRowExclusive,
  kExclusive = kAccessExclusive,
};

// What a transaction's DDL may change. The three modes for permanent objects exclude each other.
enum class SchemaLockMode : uint8_t {
  kTemporaryObjects,       // those of its session; conflicts only with kExclusive
  kTemporaryDependencies,  // the same if they may depend on permanent objects; also conflicts with kChange
  kAddition,               // permanent objects, in a way that leaves their dependents as they are
  kChange,                 // permanent objects and their dependents
  kExclusive,              // also the owners and the independent temporary objects of other sessions
};

// A bigint, or a pair of integers, which never equals a bigint.
struct AdvisoryKey {
  int64_t value = 0;
  bool is_pair = false;
  uint32_t database_id = 0;

  auto operator<=>(const AdvisoryKey&) const = default;
};

struct AdvisoryLock {
  AdvisoryKey key;
  bool is_shared = false;
};

}  // namespace sidedb
