# A merged replica kept the rows of released holds

**Found.** By CI on 5867f737: `test_budget_keeps_the_latest_refresh_and_frees_the_earlier_rows` timed out. Its scenario then failed in 1 of 32 parallel runs.
Those had 160 MB after one merge, all in merged segments. The others had 120 MB after two. It cost space, and no answer was wrong.

**Cause.** Once more than two loads follow a held position, the policy merges them too. If that happens just before the controller releases three of the four holds, one run
has every version. The picker bounded the surviving versions by the keys times the retained positions. With the last hold that is
more than the run has, so it saw nothing to reclaim. A first guess was the rule for small replicas, but this one is large.

**Fix.** A segment already samples 128 bytes. For those in a superseded version, its footer now has the positions at which that version wins.
A run is rewritten once the sampled versions without a retained position reach 15% of the rest, whichever holds or snapshots have ended.

**Not chosen.** Recording the positions that a merge has kept says when one is released, but not how much that frees, so each release would rewrite
the shard. An exact histogram by position needs coarse buckets for transactions, which then merge the loads too.

**Costs and limits.** Up to 2 KB for each segment with superseded versions, in memory and on disk. Indexes and the segments of earlier releases have no sample; they wait
for their next merge or for the last hold's end.

**Tests.** `RewritesARunThatWasMergedUnderHoldsOnceSomeAreReleased`. The cluster test is strict again, as it was before the expected failure.
