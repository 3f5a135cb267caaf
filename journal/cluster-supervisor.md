# Supervising node processes

## Problem

`cluster up` and `down` are separate commands, the tester kills and pauses single nodes, and many test packages start
clusters at once. None of them may signal a wrong process, take another's ports, or leave anything behind.

## Which process is the node?

| Option | Verdict |
|---|---|
| A PID file | After a crash or reboot the PID can belong to another program. |
| A PID and its start time from `/proc` | Linux only, and two commands can still start the same node. |
| A supervisor daemon | One more process that can die, and systemd already does that job. |
| A PID file whose `flock` the node inherits | Chosen. The kernel holds the lock exactly as long as the process lives, and the node needs no code for it. |

A signal goes through a pidfd that is opened between two checks of the lock. Only the chosen option was built.

## Concurrent commands

The PID lock keeps a node from starting twice, but the command that lost a race for one node then killed those that it had
won. With four `cluster up` at once on 6 nodes, three rounds left 2, 0 and 0 nodes running, and no command succeeded.

| Option | Verdict |
|---|---|
| Treat "already running" as success | The port check races too, and a cancelled command would kill nodes that another has reported as serving. |
| One lock for the directory | Hosts that share a directory wait for each other's nodes, so each `up` would first time out. |
| One lock for each host, held for the whole command | Chosen. A `down` can wait for a slow `up`, and says so. |

## Checks before a stop

`restart` lost a node to each of eight faults that it could have seen first: a bad node key, a missing token, an unknown
switch, another node's directory, a directory that is a file, a port in use, a log file that cannot be opened, and a low
descriptor limit. It now checks them with the node's own code, for all nodes before the first stop and again for each
batch. A running node holds its ports, so the supervisor records the addresses with which it started each process, and
probes only the others. Starting the old configuration again after a failure was rejected: its files are gone by then.

Two relatives turned up. `down` failed without `ca.pem`, although it only sends signals. And the documented way to change
the admin token could not work, because `restart` presented the new token to nodes that had the old one; it now presents the
node certificate.

## Replacing a host

A status request would take a paused process for a dead one, so the test for "still answers" is a TCP connection. It cannot
see a machine that only the operator's is cut off from, or one that boots later, so peers also refuse a dialer whose host
differs from their cluster file's.

Requiring both peers to be *ready* would be simplest, but a peer that has rebooted can be waiting for the dead machine,
and the replacement is what ends that wait. So a peer passes if it has rejoined, or is in its handshake with its own data.

## Leaving nothing behind

Nodes have their own process group, so Ctrl-C reaches only the supervisor, which then cleans up in order. It ignores a
second Ctrl-C for 10 s. If it is killed, the parent-death signal ends the nodes; Linux sends that signal when the
forking *thread* ends, so each node's goroutine keeps its thread. The data and restart markers of a killed run stayed
at first. A temporary cluster now has a locked owner file, and the next run removes those whose lock is free.

## Ports

Binding port 0 and closing it gives an ephemeral port, which an outgoing connection can take while the node is down.
Temporary clusters use the ports from 10240 up to the ephemeral range instead (a fixed 16384 to 32767 failed on machines whose range starts lower). A UDP socket on the first port of each block of 32 reserves the block
between processes, and ends with its owner.

## Rolling restart

Batches of 8 nodes within one zone, each only while both peers of every node serve. With 144 nodes under 40,000
purchases a second, on a machine that ran other work too, one run took 16.8 s. All 1,398,515 purchases committed, with a
p99 of 68 ms, a maximum of 162 ms and a longest shard stall of 65 ms over the 35 s of load; the verdict was `pass`.
Other batch sizes were not tried.
