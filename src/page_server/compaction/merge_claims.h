// The runs that merges are about to replace, so that no two merges take the same run.
#pragma once

#include "page_server/replicas/replica.h"

namespace sidedb {

// Belongs to the apply loop.
class MergeClaims {
 public:
  struct Claim {
    ShardId shard;
    std::vector<RunPointer> runs;
    bool is_remote = false;  // a peer merges, and this server receives the output
  };
  // The claim lasts as long as this pointer. Its holder may change the runs.
  using ClaimPointer = std::shared_ptr<Claim>;

  ClaimPointer add_claim(Claim claim) {
    std::erase_if(claims_, [](const std::weak_ptr<Claim>& other) { return other.expired(); });
    auto pointer = std::make_shared<Claim>(std::move(claim));
    claims_.push_back(pointer);
    return pointer;
  }

  std::vector<ClaimPointer> list_claims(ShardId shard) const {
    std::vector<ClaimPointer> claims;
    for (const std::weak_ptr<Claim>& weak_claim : claims_) {
      if (ClaimPointer claim = weak_claim.lock(); claim && claim->shard == shard) claims.push_back(std::move(claim));
    }
    return claims;
  }

  std::vector<RunPointer> list_claimed_runs(ShardId shard) const {
    std::vector<RunPointer> runs;
    for (const ClaimPointer& claim : list_claims(shard)) std::ranges::copy(claim->runs, std::back_inserter(runs));
    return runs;
  }

 private:
  std::vector<std::weak_ptr<Claim>> claims_;
};

}  // namespace sidedb
