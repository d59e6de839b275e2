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

All 227 files. The exclusions are model-labelled: patterns by cause, over the statements of the reports.

| Verdict | Primary, 3262d73 | Scan, 3262d73 | Primary, after | Scan, after |
| --- | --- | --- | --- | --- |
| Equal result | 17,300 | 5,989 | 18,726 | 6,182 |
| Same error | 10,724 | 5,779 | 11,289 | 5,947 |
| Refused with `0A000` | 15,738 | 5,104 | 15,550 | 5,860 |
| Unspecified, by a rule | 46 | 53 | 42 | 53 |
| Different error | 550 | 310 | 186 | 18 |
| Other error where PostgreSQL succeeds | 1,224 | 691 | 63 | 50 |
| Other result, before exclusions | 475 | 370 | 201 | 180 |
| of which excluded as unspecified | | | 161 | 150 |
| of which excluded as documented | | | 33 | 29 |
| of which wrong | | | 7 | 1 |

"After" is 41c764a with the commit "Show hints, dropped columns and sequence values in the catalogs". The three files with
the 8 wrong answers ran again after their fixes. One wrong answer was left, which an earlier one had hidden:
`autovacuum_analyze_scale_factor = 110` is accepted, because autovacuum parameters have no upper bounds.

Most unspecified exclusions are the text of a view's definition, built-in catalog rows, TOAST and sizes. The documented
ones are results that PostgreSQL does specify: 21 on the primary say that a view is not updatable, which is true here, and
most others are statements that 0.1.0 accepts and PostgreSQL rejects, such as `COPY view TO`. Rejecting those would break
programs and help nobody.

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
