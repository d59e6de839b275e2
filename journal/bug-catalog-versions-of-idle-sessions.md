# Idle sessions kept whole copies of the catalog

**Found** by a model tester of limits. 3,000 sessions with one temporary table each took 2.4 GiB.

**Cause.** A session kept the version of its last statement, and also the grants of its login. Versions shared their tables, but each had its own copy of all grants, roles, schemas and views. With
`CREATE DATABASE`, each session also had its own selection of its database's objects.

**Fix.** Versions share those parts in chunks of 64 entries, and sessions share a selection. The periodic check of a connection moves an idle session to the newest version. The tester's 900 connections now leave the primary at 316 MiB.

| Option, reasoned only | Verdict |
| --- | --- |
| Drop the version at the end of each transaction | Every transaction would take the catalog's mutex and change a reference count that all cores share |
| Only the periodic release | It misses sessions that wait for a lock, and those with a transaction snapshot |
| Only shared chunks | An idle session would keep every definition that has been replaced since |

A unit test caught one mistake: `objects[a] = objects.at(b)` is safe for a `std::map`, but a `SharedMap` invalidates the reference.

**Cost.** None for a transaction. The stored format is the same.

**Tests.** `test_idle_sessions_keep_no_catalog_copies` and `test_idle_sessions_release_replaced_definitions`.
