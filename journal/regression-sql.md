# Comparing with PostgreSQL's regression SQL

## Problem

The project's scripts and random queries passed, yet PostgreSQL 17's regression SQL found wrong answers on both endpoints.
Most of that suite uses features that SideDB refuses, so a plain comparison of output drifts apart at the first refusal.

## The tool

The primary runs each statement first, and PostgreSQL keeps its effects only if the primary did. Ties are decided by
asking PostgreSQL: it breaks them in both directions, which reveals the groups of tied rows without a SQL parser. A first
version let the rule for plan-dependent results accept any choice of rows under a `LIMIT`; the tool's own test found that.

Several apparent faults were the tool's. Its savepoint made `COPY FREEZE` fail on PostgreSQL, and the scan session lacked
the role and the user-defined settings.

## Counts

All 227 files, each column from one run.

| Verdict | Primary, 3262d73 | Scan, 3262d73 | Primary, 9637321 | Scan, 9637321 |
| --- | --- | --- | --- | --- |
| Equal result | 17,300 | 5,989 | 18,718 | 6,188 |
| Same error | 10,724 | 5,779 | 11,303 | 5,945 |
| Refused with `0A000` | 15,738 | 5,104 | 15,569 | 5,863 |
| Unspecified, by a rule | 46 | 53 | 45 | 54 |
| Different error | 550 | 310 | 171 | 19 |
| Other error where PostgreSQL succeeds | 1,224 | 691 | 64 | 47 |
| Other result, before exclusions | 475 | 370 | 187 | 174 |
| of which wrong | | | 0 | 0 |

9637321 had no internal error. The machine was busy, so a few statements exceeded the timeout of 5 s on either server.

| Exclusion | Verdict | Primary | Scan |
| --- | --- | --- | --- |
| The text of a view's definition | unspecified | 72 | 72 |
| Built-in objects, settings and databases | unspecified | 40 | 39 |
| TOAST, file numbers, sizes, statistics | unspecified | 27 | 22 |
| OIDs | unspecified | 7 | 6 |
| Foreign keys are no triggers | unspecified | 6 | 6 |
| The order of window peers, of a cursor's rows, or under `DISTINCT ON` | unspecified | 6 | 5 |
| The complexity limit of regular expressions | unspecified | 1 | 1 |
| `information_schema` says that no view is updatable, which is true here | documented | 21 | 21 |
| `COPY FREEZE` for any table and `COPY view TO`, which 0.1.0 documented | documented | 7 | 2 |

With `--autocommit`, which changes the scripts, the same commit had no internal error and two statements with another
result. One selects an OID, and is now excluded. The other is not fixed: a `DROP OWNED` succeeds where PostgreSQL fails
with `42501`, because SideDB skips the grants that the current role cannot revoke.

## Review of the exclusions

The first exclusions were assigned by pattern. The review, which is model-labelled, read each excluded statement with both
results, long ones only in part. It allowed results that PostgreSQL leaves open, statements that ask the server to describe
itself, and leniencies that 0.1.0 documented. These did not qualify:

| Difference | Now |
| --- | --- |
| `CREATE TABLE AS` found the new table in `pg_class`; a pattern for TOAST had hidden this | PostgreSQL's rows |
| `pg_shdepend` was empty although roles own objects | PostgreSQL's rows |
| `SELECT id ... GROUP BY id::bigint` was accepted | `42803` |
| A `COPY` without rows ignored an invalid default | PostgreSQL's error, on the primary |
| Any text was an `aclitem`, `restrict_nonsystem_relation_kind` had no effect, and `pg_typeof` said `record[]` | `0A000` |
| In a scan, `pg_sequences.last_value` was the end of the reserved range | `0A000` once the sequence has been used |

A cast that changes no value keeps its column's slot, so that the planner still recognizes key columns. Grouping now
compares the widths of the integer types. That cannot tell `varchar` from `text`, where the leniency remains.

Two runs hung in the tool: it waited on the socket for the result of a `COPY` whose error libpq had already read.

## Date and interval input

Patching the old grammar would have fixed only the known inputs, so input is now split into fields and decoded by
PostgreSQL's rules. A run of 48,000 random spellings each of dates and of intervals found three differences in rules: an
abbreviation such as `MSK` before the date and a second `T` in a duration, both fixed, and another SQLSTATE for a
malformed zone name, which remains. It also showed that two time zone databases disagree about Oslo before 1895.

A spelling that depends on `DateStyle` is found by decoding it in all three orders. Passing the session's order to every
parser was not tried: loaders have no session, and would guess.

CPU time of one call, the best of three alternating runs on a busy machine:

| Input | Before (ns) | Decoder for all but the common ISO forms (ns) | Final (ns) |
| --- | --- | --- | --- |
| `2024-03-17` | 16 | 16 | 17 |
| `2024-03-17 12:34:56.789012+00` | 36 | 36 | 37 |
| `2024-03-17 12:34:56 +0530` | 33 | 178 | 34 |
| `20240317` | 22 | 58 | 22 |
| `Mar 17 2024 12:34:56 CET` | 138 | 743 | 612 |

## Updates that depend on the order of rows

`UPDATE t SET id = id + 1` succeeds in PostgreSQL only in a suitable physical order, which SideDB does not have. Retrying
the rejected rows would succeed where PostgreSQL usually fails, so the statement is refused with `0A000`. The first version
refused whenever the conflicting row was still to be updated. The random statement tests showed that this catches
`SET key = constant`, which fails in every order, so the later row must also give its value up.
