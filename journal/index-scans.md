# Secondary indexes in scans

**Problem.** `WHERE customer_id = 4242` read a whole column, although `shipments` has an index that names the few matching
rows. Stripe statistics exclude nothing on a scattered column.

| Option | Verdict |
| --- | --- |
| Send such statements to the row executor, which uses indexes | Reasoned only. One selective table would move a whole join or grouping to one thread |
| Choose the index in the optimizer | Reasoned only. There are no statistics of values, and the bounds that a join passes to a scan exist only at run time |
| **Decide in the table scan, by reading the index range up to a limit** | Built |

On 10 million rows and 8 workers, a customer's 175 shipments took 73 ms of CPU through the index and 90 ms without it, warm,
on a busy machine. Most of both is the fixed cost of eight fragments; only the second grows with the table.

**Wrong guess.** The first limit was one entry per 4,096 rows, for a lookup of some tens of microseconds. That measurement
suggests over 100, against 3 ns for a row that a page server filters, so the limit is one per 32,768. A range with more
entries costs one extra round trip.

A load leaves stale entries, and a row may have several. The scan reads each distinct primary key once, at its own
position, and the row then passes the same filters as a scanned one. So no code compares an entry with its row, and a
stale entry costs one read.

Each fragment of a distributed query reads the index range, and keeps the keys of its own units. Keeping such a query on
one worker would need the entry count before the plan is divided; it was not built.
