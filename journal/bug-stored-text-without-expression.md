# A `CHECK` without an expression ended a loader

**Found by.** `NodeFuzzTest`, seed 1, after a new message field had changed its mutations.

**Cause.** `parse_expression()` puts `SELECT` before a stored text and took the first target without looking. Some valid queries have none.
Only a node with the cluster's secret can send such a text; DDL stores none.

**Fix.** A text that is not one statement with one target is a syntax error.

**Test.** `ExpressionTextTest.AcceptsExactlyOneExpression`.
