# A load exited with 0 after its publish record was lost

**Found.** A model tester saw it once after `accept-data-loss`. The model that fixed it found this cause by reading, and reproduced it by
pausing the command during its publish. Whether the tester's run had the same cause is not known.

**Cause.** After the primary's response, the command looks up its label. If the label was missing, it returned its earlier result, which it
assumed to be an error. If the load was open again, it read the error of that successful result, and aborted.

**Fix.** The command exits with 75 unless the catalog has the label or the publish.

**Limit.** A publish that is lost after that lookup is like any other acknowledged commit that the operator gives up. So is that of
a `COPY` or a load with `--resume-window 0`, which make no lookup.

**Test.** `test_a_load_whose_publish_record_is_lost_exits_with_75`.
