# Printing arrays of long numbers ignored timeouts

A model that probed conversions found it. Converting an array of numbers with 100,000 digits to text or JSON ran for 20
s despite `statement_timeout`.

Cause: The printing functions cannot fail, so they checked for no interrupt.

Fix: A first version checked between the elements in casts and JSON functions, and missed `concat`, `format`, records and
result rows. Now the one function that prints a long number checks, and prints a placeholder after an interrupt. It does so
only inside an `InterruptiblePrinting`, whose owner discards the output: an expression, an aggregate, a routine of a scan or
the encoder of a row.

Test: `test_statement_timeout_ends_the_conversion_of_long_numbers`.

A search for other such loops found `ANY`, `ALL`, the array searches and `format`, each of whose steps may read all of a long
operand. `LIKE ANY` was still running after four minutes. They now check between steps
(`test_statement_timeout_ends_a_call_with_quadratic_cost`).

Grouping by such an array, or sorting by a row that holds one, parsed and printed each number for its key. An array holds numbers
as text, so keys and comparisons now copy their digits, in linear time. A sort of single long numbers also overran its timeout, by
24 s on a busy machine, and now checks between comparisons (`test_key_of_long_numbers_does_not_overrun_statement_timeout`).
