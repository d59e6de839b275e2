# A load of a compressed or Parquet file failed with "the file changed" after a loader died

Found by a model that read the map phase for its speed. The release 405b6710 has it too.

With `--on-workers`, one loader decodes such a file, and helpers map parts of its text. If one of them died before the build had fetched its
output, the load exited with 1, and named a line at which "the file changed during the load". A resumed load could likewise discard its checkpoint.

**Cause.** Every attempt of a split must report the same checksum of its input. That was a chain over the windows of 256 KiB in which the decoder
reads, but a helper gets the text in one piece. The fault tests had splits of exactly one window, and a unit test overwrote the checksum before it compared the two.

**Fix.** The checksum is a sum that does not depend on the windows: the digest of the range, its first 4 KiB, and the part of its last record beyond the range.

**Tests:** `test_the_splits_of_dead_helpers_are_mapped_again_by_the_decoder`, `MapTaskTest.WindowsGiveTheOutputOfTheWholeText`.
