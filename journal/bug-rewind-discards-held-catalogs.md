# A rewind of the page servers made every hold unreadable

**Found by** a model tester of the operator's tools.

**Symptom.** After `accept-data-loss` had rewound all page servers, `holds list` showed an earlier hold as `held`, and it still took
space. Each scan at its position failed with `72000`: "page server page-1 has no catalog at LSN 32504". The manual allowed that loss.

**Cause.** A rewind keeps all row versions up to its position, but its checkpoint began the catalog history anew.

**Fix.** If the cluster has a hold, the server first writes the catalogs in its memory to a [file](catalog-history-files.md), and the
rewound checkpoint keeps the files up to its position. That state was already possible: a rewound server copies those catalogs from a
peer that was not rewound. A forced, inexact rewind keeps none, because its replicas may lack rows of earlier positions too.

**Rejected**, without a trial: a state `lost` in `holds list`. A revert and `export --since` read held rows without the old catalog, so an
operator would have released holds that still work.

**Not covered.** A rewind keeps only the replicas of the maps at its position. A held table that was dropped, truncated or rewritten
before that gives `72000`, as the manual says.

**Cost.** One file write in each rewind. If it fails, the rewind goes on without those catalogs.

**Test.** `test_holds_keep_their_positions_through_a_rewind` in `tests/faults/test_accepted_loss.py`.
