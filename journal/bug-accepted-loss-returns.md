# Commits that `accept-data-loss` gave up came back with their node

**Found.** Once by a model tester of the log.

**Cause.** The command returned before a primary had committed in a new term, so a returning node still had the most
recent log. It also overlooked page servers that its cluster file lacked.

**Fix.** It waits up to 15 s for that term, and warns if no primary starts. It reads the added page servers from the best
log before it changes anything. A first attempt rewound them after the election, which they can prevent.

**Test.** `test_an_accepted_loss_is_final_and_includes_page_servers_that_the_file_lacks`.
