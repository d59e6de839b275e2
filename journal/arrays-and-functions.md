# Arrays, regular expressions and shared functions

## Problem

Applications need arrays, JSON operators, regular expressions and `to_char` on the primary, and analysts need the same
answers from scans. `Value` must not grow, because every booking transaction copies it.

## Decisions

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Arrays and records | An encoded string. It is also the stored cell and DuckDB's `BLOB`, so storage needs no change. A subscript is linear | A pointer to elements needs a second, stored form. DuckDB's `LIST` has no lower bounds. Neither was built |
| `regclass` and the like | The value holds the OID and the name, so output needs no catalog | A catalog in `TextOptions`, which scan threads would share |
| Regular expressions | RE2, whose search is linear. Its longest-match mode gives PostgreSQL's extent. Groups are then found by matching each part of the pattern to its preferred length | A backtracking library has back references, but one pattern could stop an event loop |
| Aggregates and set-returning functions in scans | DuckDB lists or unnests, and the primary's code computes | DuckDB's JSON functions, whose text differs |

## Speed

`python bench/measure_functions.py`: ns per row of `max((expression)::text)`, the best of five alternating runs, one thread
each. "Before" had 20,000 rows and "after" 50,000, and the machine had three runnable threads per core, so only large
ratios mean something. `id + 1` shows each system's cost of reading a row.

| Expression | PostgreSQL | Primary before | Primary after | Scan before | Scan after | Change |
| --- | --- | --- | --- | --- | --- | --- |
| `id + 1` | 136 | 3,114 | 1,655 | 768 | 267 | None: this is the noise |
| `ln(numeric)` | 2,722 | 100,064 | 4,984 | 148,244 | 3,142 | 128-bit floats, unless near a rounding tie |
| `numeric ^ 1.5` | 11,556 | 151,599 | 8,200 | 207,132 | 5,754 | The same |
| `= ANY` of 1,000 integers | 144 | 7,062 | 1,912 | 2,198 | 315 | A hash set per execution; no `IN` list above 200 elements |
| `regexp_match`, three groups | 7,764 | 5,759 | 4,030 | 3,692 | 2,358 | |
| `to_char(timestamptz)` | 410 | 2,269 | 2,161 | 802 | 294 | A routine calls the function without copying its arguments |
| `jsonb @>` | 565 | 2,810 | 3,597 | 1,060 | 470 | The same, and no hash set for a short array |
| `sqrt(numeric)` | 263 | 3,215 | 2,244 | 1,442 | 1,303 | None: the largest remaining gap |

## Wrong guesses

- An `IN` list looked free in DuckDB, which hashes it. Planning it took about 30 µs per element.
- DuckDB's `regexp_matches` looked safe, since it is RE2. Its optimizer rewrites `$.` as a `LIKE` that matches. Random
  patterns found it; a capturing group around the pattern prevents the rewrite.
- DuckDB applied no `WHERE` condition before a lateral function, so `jsonb_typeof(x) = 'array'` did not guard
  `jsonb_array_elements(x)`. The translator now filters the function's input itself.
