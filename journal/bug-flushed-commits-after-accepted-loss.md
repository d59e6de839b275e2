# Following the advice of `accept-data-loss` destroyed whole tables

**Found.** By a model tester of the operator's tools, after the loss of two of three log nodes. Both replicas of a shard had
flushed the one commit that was to be given up. The command advised emptying one server after the other.

**Cause.** A page server cannot remove flushed versions, and the advice ignored the other replicas.

**Partial fix.** The command checks all servers before it rewinds any, names all that cannot be rewound, and says what
emptying them destroys.

**Still open.** Such a shard needs the longer log or a backup. Rewriting segments and catalogs to an earlier position was not
attempted; after a merge, the replaced versions are gone.

**Tests.** `test_an_accepted_loss_rewinds_page_servers_that_have_flushed_the_commit` checks the message, and is expected to fail.
