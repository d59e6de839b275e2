// The order of keep-newer loads: of two extracts with a common key the later one wins, whichever is published first.
//
// Positions alone decide which extract is later. Readers compare version stamps instead, so a load gets a precedence at
// each seal that agrees with the positions of as many published extracts as possible. It conflicts with the others, and
// must have none of their keys. The driver checks that after the seal, and the publish of another conflicting extract
// invalidates the seal. See journal/extract-order.md.
#pragma once

#include <compare>

#include "catalog/catalog.h"

namespace sidedb {

// BeginLoad::since_unix_microseconds of an explicit extract that has no usable time.
constexpr int64_t kTimeOfLsnExtract = INT64_MAX;
// The smallest record has 18 bytes. So from the end of a record on, this many precedences and one more, which is the
// position of a load without --since, compare alike with every commit.
constexpr int64_t kPrecedencesPerPosition = 17;

// An LSN counts as later than the times that have it as their upper bound.
std::partial_ordering compare_extract_positions(const ExtractPosition& left, const ExtractPosition& right);

// The functions below require a load with ConflictPolicy::kKeepNewer.
ExtractPosition get_extract_position(const OpenLoad& load);

// The precedence of load if it is sealed in catalog. Logs are replayed with it, so it is a stored format.
Lsn choose_extract_precedence(const Catalog& catalog, const OpenLoad& load);

// Versions whose keys a load must not have.
struct ExtractConflict {
  enum class Cause : uint8_t {
    kAmbiguousCommits,  // they may or may not precede the extract
    kUnorderedExtract,  // it is unknown which extract is later, or the stamps would say the opposite
    kIgnoredKey,        // a later update found no row for it, and left a tombstone instead of its values
    kLaterUpdate,       // its rows would also win for the columns that it did not write
    kExcludedRow,       // a large write may have left it unchanged; see ExcludingWrites
  };

  Cause cause = Cause::kUnorderedExtract;
  std::pair<Lsn, Lsn> precedences;  // a closed range, without a commit at its first position except for kExcludedRow

  // nullopt if both rows and tombstones conflict.
  std::optional<VersionKind> get_conflicting_kind() const;

  auto operator<=>(const ExtractConflict&) const = default;
};

std::vector<ExtractConflict> list_extract_conflicts(const Catalog& catalog, const OpenLoad& load, MapId table);

// Adds load, which is being published, to Catalog::extracts, and invalidates the seals that it conflicts with.
void record_published_extract(Catalog& catalog, const OpenLoad& load);

// Adds the large write that is being published to Catalog::extracts, and invalidates the seals that it conflicts with.
void record_excluding_write(Catalog& catalog, MapId table, Lsn first_excluded_lsn);

// Erases the extracts that no load can be compared with: those of dropped tables, and before the tombstone horizon.
void expire_extracts(Catalog& catalog);

}  // namespace sidedb
