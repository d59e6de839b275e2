# Settings, replica counts and credentials without a restart

Code: `src/common/online_setting.h`, `src/log_client/settings_follower.cc`, `src/runtime/reloaded_files.h`, `src/cli/credentials_rotation.cc`.
The options were compared by reasoning; only the chosen ones were built.

## Settings

| Question | Options | Choice |
| --- | --- | --- |
| Where is a value stored? | Each machine's cluster file, reloaded; the log | The log. One command then reaches every machine, also one that is down |
| How does a node learn it? | A hook where each role receives a catalog; a second long poll; a poll each second | The poll. Roles get their catalogs in three different ways, and a second of delay is harmless |
| How is it read? | `atomic_ref` on the plain fields; a lookup by name; a type | `OnlineSetting`, a relaxed atomic. Plain reads beside an `atomic_ref` are a data race, and the type is also the list of online settings |
| A setting that needs a restart? | Store it, and keep a copy in each data directory; refuse it | Refused. A log node needs its settings before the log exists, a bad `memory_bytes` would stop all nodes at their next start, and commands read some leases from the file only |

The primary's engine had copied `Settings`, so no change would have reached it. A copy of an `OnlineSetting` is the trap to look for when another
setting becomes online.

A table's `replica_count` is a catalog change, and the placement planner already added and dropped replicas to match. Two combinations needed care.
A seal states that the files have the table's number of copies, so the change is refused during a load. An open transaction may have created an
index with the old count, so `PutTable` gives all maps the count of the table that it replaces.

## Credentials

| Option | Verdict |
| --- | --- |
| Distribute a new secret through the log | It would be stored on the log nodes, and whoever had the old one would get it |
| Several secrets as lines of one file | Atomic, but it changes the meaning of an existing secret with a line break |
| Try one secret after the other | Two handshakes for each connection during a rotation |
| **Files for the next and the previous secret, selected by the TLS key identity** | One handshake. Every intermediate state of the directory accepts both |

Files are polled on a thread, because `SIGHUP` needs a command on each machine and a long `sidedb load` must follow too. A change counts once it has
stayed for one interval, so that a key and its certificate arrive together. The last step first deleted the previous secret. But `scp` copies no
deletion, and the other machines would have accepted it for ever. That step now overwrites it.

Open connections are not closed. The gateway cannot resume a session on the same primary, so that would end every session.

## Role defaults and connection limits

PostgreSQL's limit is for one server. An analyst's sessions are spread over the scan workers, so a limit for each node would multiply by their number.
A counter in the log would need a record for each login, and leases for crashed nodes. Instead a limited role's login registers itself and then asks all
endpoints for their counts. Concurrent logins at the limit may all be refused, but none exceeds it while the nodes answer. Other logins pay nothing.

A session that the gateway resumes carries the defaults of its first login. Otherwise a failover would change its `search_path` after an `ALTER ROLE`.
