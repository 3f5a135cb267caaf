# With ip_nonlocal_bind, every host was this machine

**Found by** a reading of the code during an independent test of the operator's tools.

**Symptom.** In a network namespace with that setting and one of three addresses, `cluster up` started the nodes of all three hosts, for IPv4 and IPv6.

**Cause.** An address counted as local if a socket could bind it.

**Fix and cost.** A UDP socket is connected to the address, which sends nothing, and must have it as its source. There is no cost.

**What failed.** Listing the interfaces needs a netlink socket, which installed systemd units forbid. The first test used multicast and broadcast addresses as ones that can be bound, but those pass the new check too, so it said nothing about the setting.

**Test.** `TestAddressThatCanBeBoundNeedNotBeLocal` in `internal/node`, with `IP_FREEBIND` in place of the setting.
