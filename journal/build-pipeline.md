# The pipeline of a build task

**Question for separate machines.** In the build phase of a refresh, worker hosts were 64% idle and page servers 80%, with nothing else running.
What does a task wait for?
