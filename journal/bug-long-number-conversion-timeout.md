# Printing arrays of long numbers ignored timeouts

A model that probed conversions found it. Converting an array of numbers with 100,000 digits to text or JSON ran for 20
s despite `statement_timeout`.

Cause: The printing functions cannot fail, so they checked for no interrupt.

Fix: Casts to text, the JSON functions and `array_to_string` check between elements. A cast of `numeric[]` to text makes
one more copy. Other printing, as in `concat` or a result row, still finishes its array.

Test: `test_statement_timeout_ends_the_conversion_of_long_numbers`.
