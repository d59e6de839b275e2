# Functions, triggers and temporary objects

## PL/pgSQL

libpg_query can parse PL/pgSQL, but only to JSON and without a catalog, so it cannot tell a row variable from a scalar. The project has its own parser of the
block structure. It passes each expression and statement as text to the ordinary binder, where variables become parameters. A statement keeps its plan while the catalog,
the search path, the time zone and the types of its variables stay the same.

A nested statement runs in the caller's session, so the memory limit and cancellation need no code of their own. `routine-visibility.md` has the rows that it
sees. An `EXCEPTION` block is a savepoint. SQL functions are not inlined.

Nothing but the primary's executor fires triggers. A load that skipped them would silently break what they maintain, so `BeginLoad` refuses the table. That check
is in the catalog, where it also covers offloaded writes and a trigger that is created while a load starts.

## Temporary objects

| Option | Verdict |
| --- | --- |
| Tables in the session's memory | No log traffic, but a second implementation of indexes, constraints, savepoints and DDL, bounded by memory and invisible to workers |
| **An ordinary schema for each session** | Chosen. Every feature works on it, offloaded queries too |

The session drops its schema when it ends, and `StartTerm` drops all of them. The cost is that `CREATE TEMP TABLE` is real DDL: a transaction that runs it holds the schema lock
until it commits, which serializes such transactions.
