# With agents, no command recovered from the loss of two of three hosts

**Found by** the independent test of agents.

**Symptom.** The third host had all rows, but `recover-catalog` asked for a host in each zone, and `invite` for a catalog.

**Cause.** A machine joins only through the catalog, and the catalog needed three machines.

**Fix.** If a zone has no running agent, `recover-catalog` puts all three replicas of the catalog on one host. Machines can then join, and a second `recover-catalog` spreads it. Until then the controller stays stopped, because the silent hosts may still run the earlier catalog. A join without a catalog would have needed a second way to issue invitations and certificates.

**Cost.** The previous release refuses such a document, so it needs format 7. Before finalization the command refuses as it did.

**Test.** `TestOperatorRecoversFromTheLossOfTwoOfThreeHosts` and `TestInterimCatalogNeedsAFormatThatNoEarlierReleaseRuns`.
