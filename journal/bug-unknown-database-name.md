# An unknown database name denoted the default database

**Found by** a model tester of the documented exceptions. A `DELETE` in `stagign`, or in a database that was dropped
before 1,000 others, emptied a table of the default database. And `CREATE DATABASE app` hid all tables from an application
that had used that name.

**Cause.** Any name was accepted before `CREATE DATABASE` existed, and stayed so. A bounded list of dropped names was the exception.

**Fix.** Only `sidedb`, `postgres`, `template0` and `template1` denote the default database. Any other unknown name fails with
`3D000`, also for a resumed session. A lookup of such a name gives an id that no object has, so a session that a
`DROP DATABASE` has missed sees nothing. The list of dropped names is deleted. No precondition of a catalog change read
it, so old records replay with the same visible effect.

The tester suggested keeping the aliases in upgraded clusters until a database is created. That keeps the second bug and
needs a switch.

**Cost.** An application that used another name must change its URL to `sidedb`. So must a client that names no database,
because that then defaults to the user's name.

**Test.** `test_unknown_database_name_is_refused`. Three older tests connected with an arbitrary name, and now use one of the four.
