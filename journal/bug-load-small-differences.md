# Three small differences of loads from their documentation

Found by model testers of the operator's tools and of recorded requests.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| An `update` published a row that violates a `NOT VALID` CHECK on another column | Only checks of the written columns ran | Such a check always runs, as for `UPDATE` | `test_an_update_of_any_column_must_satisfy_a_check_that_is_not_valid` |
| `DEFAULT nextval()` was refused for a `numeric` or `text` column | Only integer columns recorded their sequence | The driver binds the default to find it, and `COPY` checks its privileges | `test_a_sequence_fills_a_column_that_is_no_integer` |
| Staged files stayed after `log accept-data-loss` had given up their load's begin | A load counted as closed only once its LSN was applied | A server that has caught up deletes the files of a load beyond the log's end | `test_the_files_of_a_load_whose_begin_is_given_up_are_deleted` |

A later `keep-newer` `update` that is published first loses to an earlier `upsert` of a new key. That follows from the documented mode, which
ignores keys without a row, and the manual now says so.
