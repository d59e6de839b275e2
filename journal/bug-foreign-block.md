# Another segment's block or file passed the checksums

**Found by.** Model testers of the storage tier and of restarts.

**Symptom.** A block left by a lost write, or a file with another file's contents, was served as rows of the table.

**Cause.** A block's checksum depended only on its bytes and its offset, and the checkpoint had only a file's name.

**Fix.** Segment format 3 has a checksum of each block and column copy in its footer. The builder reports the footer's
hash, which is compared whenever the file is opened: after writing, from a checkpoint or manifest, and as a copy. A
random seed per segment would also bind the blocks, but equal rows would no longer give equal files.

**Costs and limits.** 4 bytes of memory per block. After an upgrade every segment is rewritten once in the background;
until then its blocks are not bound.

**Tests.** `DetectsAnIntactBlockOfAnotherSegment`, `FileWithTheContentsOfAnotherSegmentIsReplacedAtTheStart`,
`tests/cluster/test_released_formats.py`.
