# DISCARD ALL dropped the role of the startup packet

**Found** by a model tester of clients. After a pool's reset, a connection with `-c role=reader` had the privileges of
its login.

**Cause.** Resetting `session_authorization` set `role` to `none`, as setting it does.

**Fix.** It resets `role` too.

**Test.** `test_resets_return_to_the_role_of_the_startup_packet`.
