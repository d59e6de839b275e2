# A page server with lost commits was confirmed by a truncated log

**Found.** As a lead, by a model that read the code; reproduced on real processes. The server was not `blocked`.

**Cause.** A log node confirmed every position before its start. If the new term had begun before the server's position, the
server could also keep its own catalog when it skipped the truncated log.

**Fix.** The log's checkpoint has the last position of up to 1,000 earlier terms, against which such a position is checked.
A server that skips the log takes the checkpoint's catalog whenever that has a later term.

**Test.** `test_a_diverged_page_server_behind_the_start_of_the_log_is_blocked`.
