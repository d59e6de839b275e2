# `node remove` killed another page server

**Found.** By a model tester of operations, after `node add` had accepted that server's directory with a trailing slash.
The command also said that the directory could be deleted.

**Cause.** Paths were compared as text, and whichever process had locked the directory was killed.

**Fix.** `node add` refuses a directory that equals, contains or lies inside another node's, after following local
links. A process counts as a node's only if its command line names that node. `node remove` says to keep a directory
that another node shares.

**Test.** `test_an_invalid_command_is_refused`.
