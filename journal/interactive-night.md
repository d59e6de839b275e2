# The night with interactive clients

**Question for separate machines.** On one machine, 30,000 interactive transactions/s and their client take most of the cores, and the promised ratio of 2 was missed.
Does it hold when the client, the primary and bulk work have machines of their own? A second question is whether the test scale's final check passes on this code; the verdict of the last one was not saved.
