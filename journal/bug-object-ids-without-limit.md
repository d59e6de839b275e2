# Object ids had no limit

**Found** by a model tester who read the code. It was not reproduced through SQL, which takes 536 million objects, temporary ones included.

**Cause.** Ids are never reused. From about 2^29 on, the negated OID of a row type overflows its modifier. From 2^30 on, OIDs repeat and ids meet those of staging tables.

**Fix.** A transaction's change that would pass the last id gives `54000`. Drops and other changes still work. Reusing ids would need another order than theirs for indexes, maps and foreign keys.

**Test.** `ObjectIdTest.TheOidOfEachObjectFitsATypeModifier`.
