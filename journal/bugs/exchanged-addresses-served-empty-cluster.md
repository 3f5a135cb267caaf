# Machines with each other's addresses served an empty cluster

**Found by** an independent test of the operator's tools.

**Symptom.** Three machines rebooted with permuted addresses, and `cluster up` started another zone's nodes on each. They were ready on their unused installation copies. No row existed, and a committed ID committed again.

**Cause.** The check for swapped hosts compared a used directory's `host` file with `cluster.yaml`. Both stay the same when an address changes.

**Fix and cost.** A node refuses its first use of a directory, present or absent, on a machine that has log entries of another host. [Evidence for a start](../evidence-for-a-start.md) has the exceptions. A machine that changes its role on purpose needs its earlier directories deleted.

**What failed.** Refusing beside any directory of a host that is not local, as for format 1, would have stopped the documented Docker installation, whose containers share a volume.

**Test.** `TestMachineWithTheDataOfOneHostRefusesToBeAnother`, and for the exceptions `TestHostsCanShareAVolume`, in `internal/ops/cluster`.
