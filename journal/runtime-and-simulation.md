# Runtime and simulation

## Problem

The production protocol code must run in a seeded simulator, and the primary must reach 100,000 transactions/s on 8
cores. The runtime is under every role, so it had to be fixed before any of them.

## Options (reasoned about, not measured)

| Option | For | Against |
| --- | --- | --- |
| Explicit state machines with message handlers | The simplest to simulate | A load, a copy or an election becomes dozens of states |
| Asio's `awaitable` everywhere | No coroutine code of our own | Asio's headers in every file; its executors and timers are hard to put under a seed |
| Own `Task<T>` over an abstract `Environment`, Asio only behind it | Sequential code; two implementations of about 400 lines each | About 200 lines of coroutine machinery to maintain |

We chose the third, and later replaced Asio with direct calls of epoll (`transaction-cpu.md`). Three decisions made it small:

- **Files are blocking, and run on thread pools.** Storage is plain synchronous code. In the simulator a job runs in one
  step after a random delay, and a power loss can be set to hit the n-th disk operation, so it still lands between a
  write and its sync.
- **Nodes are crash-only.** There is no cancellation and no shutdown path. A deposed primary re-executes itself. The
  simulator kills a node by destroying its coroutine frames.
- **Messages are serialized from their C++ types** (Boost.PFR), with a field count, so stored types can gain fields.

## What failed

- **GCC 14.4 miscompiles `co_await` in a conditional operand.** In `while (is_running && co_await run())` the awaited
  call runs although `is_running` is false. The cluster simulation showed it as transactions that committed after the
  workload had stopped. A test program found it in `while`, `for` and `do` conditions, `co_return`, function arguments
  (`&&` and `?:`) and the middle of an `&&` chain; a plain `if` and an initializer are correct. We had chosen GCC 14
  because 12 has other coroutine bugs, and wrongly assumed that it had none. `make lint` now refuses the pattern.
- `deserialize<Error>` returned `Result<Error>`, whose value was taken for a failure, so every RPC error arrived as a
  broken connection. A `static_assert` now forbids that type.
- Linking conda-forge's `mimalloc` by name replaced nothing, because that build does not export `malloc`.

## Process priority

`cluster up` starts nodes in new process groups, not new sessions. With Linux's automatic grouping each session gets an
equal CPU share, so 200 loader and scan sessions would outweigh the primary whatever their threads' priority.
