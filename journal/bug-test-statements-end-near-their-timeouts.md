# Four test statements ended by themselves soon after their timeout

**Found.** By a model tester of the tests, who multiplied every short `statement_timeout` by ten, as a faster machine would, and then measured the statements that no longer timed out.

| Statement | Ends after, CPU s | The test needed | Fix |
| --- | --- | --- | --- |
| `array_position` and `@>` of long numbers | 0.58 and 0.44 | More than 0.3 s | Arrays of 20 times the length |
| The planning of 300 joins, at the memory limit | 1.06 | More than 0.5 s | Its own worker, with 16 times the memory; it then takes over 6 s |
| A slow `LIKE`, at the limit of one call | 1.1 | 20 queries of another session and a cancel request before that | The test repeats until the cancel request is first |

The last test is as strict as before: a worker that served no other session, or ignored the request during the call, would lose every attempt. The product is unchanged.
