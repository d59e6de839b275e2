# Window keys and array conversions ignored timeouts

**Found** by a model tester of resource limits. 60,000 partition keys kept a core and a row lock after the client had
left.

**Cause.** Each key is compared with all earlier ones, without a limit or a cancellation point. Array input and casts
had no cancellation point either.

**Fix.** A window clause has at most 1,664 keys. The binder checks for an interruption at each node, and array
conversions at each element.

**Test.** `test_oversized_query_fails_and_keeps_the_session[window keys]`, and the statement `array conversion` of
`test_statement_isolation.py`.
