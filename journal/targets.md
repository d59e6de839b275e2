# Targets and measured state

Each section has the targets of one area of work, what was last measured and on which commit, and the next steps.

## No known lost data or wrong answer; the build

Not measured since a3b7a83.

## The night

Not measured since a3b7a83.

## Transactions

Not measured since a3b7a83.

## Failures and maintenance

Not measured since a3b7a83.

## Real size

Not measured since a3b7a83.

## Backup, revert and history

Not measured since a3b7a83.

## Applications

Not measured since a3b7a83.

## The warehouse and the analysts

Not measured since a3b7a83.

## Independent checks and the manual

Not measured since a3b7a83.
