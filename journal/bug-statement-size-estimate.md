# Comments and strings hid tokens from the estimate of parsing memory

**Found** by a model tester of resource limits. A comment that ended in a carriage return let the primary reach 1,840
MiB.

**Cause.** The estimate has its own tokenizer. It also differed from PostgreSQL's in nested comments, continued escape
strings, numbers and dollar quotes.

**Fix.** It follows the lexer in all of these, and refuses sequences such as `+-+-` on which the lexer takes quadratic
time. Comments are overwritten before parsing, because libpg_query misread `NOT /**/ IN`. Text for `regtype`, which is
parsed outside any account, has a length limit.

**Cost.** Short statements are now also tokenized before they are parsed.

**Test.** `test_no_comment_or_string_hides_tokens_from_the_size_estimate` and
`test_oversized_query_fails_and_keeps_the_session`.
