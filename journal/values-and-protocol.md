# Value parsing and the protocol loop

## Problem

A loader has 5 µs of CPU per row of 27 columns, and the primary 80 µs per transaction. Both must also give PostgreSQL's
answers, so a second, faster parser that disagrees with the first would be a source of wrong data.

## One parser per type

`parse_cell` calls the same functions as ordinary text input; it only skips the `Value` and the string copy. A separate
fixed-offset parser for ISO timestamps was considered, not built: the general one takes 31 ns.

Measured with `protocol_benchmark`, old and new binary alternately, four runs each, on a busy shared machine. Each change
touches one type, so each row shows one change by itself.

| Change | Before (ns) | After (ns) |
| --- | --- | --- |
| boolean: test `t` and `f` first, build no `Value` | 17.6–20.3 | 4.3–7.7 |
| numeric: inline the scanner, do not move the result | 21.3–23.5 | 16.7–17.9, one run at 35.1 |
| date: inline the parser | 19.6–22.1 | 18.4–18.8 |
| timestamptz: the same change | 34.1–36.1 | 30.5–35.9 |

The first runs, during parallel builds, were about twice as slow and suggested more headroom than there was.

Correctness is checked against recorded PostgreSQL 17 results. The repository keeps 668 cases; one run with 3,000 random
rounds (48,425 cases) had no mismatch either. A run with 36,000 mutated inputs showed that `2024-1-3-01` was read as a date
with an offset and that `1999-Jan9-08` got another day than in PostgreSQL; both are refused now. Some malformed dates and
intervals are still accepted where PostgreSQL refuses them, such as `1.5 weeks0`.

## Protocol loop

Output is written at Sync, at Flush or at 64 KiB, after the handler's durability hook, so a pipelined transaction is one
write. Six statements cost 1.8–2.3 µs without system calls. The remaining allocations are coroutine frames; pooling them
was not tried, because the whole loop is under 3% of the budget.

Detecting a disconnected client needs a pending read while a statement waits for a lock. The options were only reasoned
about:

- A reader coroutine that is always pending adds a coroutine switch and a buffer copy to every message.
- A timer per statement adds two timer operations to each of 600,000 statements per second.
- One 200 ms timer per connection, which starts a read only if it finds a statement running, costs nothing per message.
  This is the choice. It also enforces the idle-in-transaction timeout.
