# A node of a copied directory joined the running original

**Symptom.** `cp -r` a local cluster, kill `loader-1` of the original, and run `sidedb cluster start --dir COPY loader-1`. The node started, with
the original's secret and addresses, and joined it. `sidedb node --dir COPY` then changed the original.

**Cause.** `cluster up` refused a copy only as a side effect of checking the ports of all nodes that it starts. `cluster start` checked one node's.

**Fix.** Each command with `--dir` that starts or changes nodes first looks at every node of the file. It refuses if a node's port is in use, no process
of this directory serves that node, and the listener either answers as that node with this cluster's secret, or is silent, as a paused original is.

**Rejected.** Storing the directory's path or inode in it: a moved or restored directory could not be told from a copy. Refusing any used port: an unrelated
program on the port of one stopped node would keep the others from starting.

`sidedb serve` is unchanged. A node with another file or an empty directory at a member's address is how a lost machine is replaced.

The first version refused after one second of silence. On a busy machine that also hit a node of the same directory that had just been killed, which has lost its lock and
its command line, but not yet its port. A silent listener now gets 15 s to disappear.
