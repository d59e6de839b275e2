# A file that was rewritten during its decoding was published as a mixture

Found by a model tester of loads.
The table had the first rows of the old file and the rest of the new one.

**Cause.** The size and the modification time were compared only when the file was opened. The last split of a plain file had the
same gap. For copies on several loaders with different times, no time was compared at all.

**Fix.** They are compared after every read, which costs two `fstat` calls each. The times of all copies are kept.

**Test:** `InputFileTest.AFileThatIsModifiedAfterItWasOpenedIsNotRead`.
