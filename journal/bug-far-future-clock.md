# One far-future clock reading stopped tombstone collection

**Found.** As a lead, by a model that read the code; shown in a unit test.

**Cause.** Recorded times expired in log order, so the future one held back all later ones.

**Fix.** Once a time has expired, those more than the retention ahead of the clock are dropped. Terms without a salt keep the
old rule, so that the logs of earlier releases replay unchanged. That includes a new cluster's first term.

The reading also expires the generated labels. No label applies twice: a load with an expired label is refused, and labels
that users choose never expire.

**Test.** `TheTombstoneHorizonAdvancesAfterAFarFutureTime`.
