# Kubernetes put two replicas of a shard in one availability zone

**Found by:** the review of outside services and libraries.

**Symptom.** In 14 of the 15 even placements of six pods, the outage of one availability zone stops a shard.

**Cause.** Pod i of one StatefulSet was in zone i mod 3, and all pods of a StatefulSet have the same scheduling rules.

**Fix.** One StatefulSet for each zone, with a node selector. A spread constraint would keep the names, but leaves the match of zones to the operator.
The budget has `minAvailable`: on Kubernetes 1.34, `maxUnavailable: 1` still allowed an eviction while a quota kept a StatefulSet's only pod absent.
`rollout.sh` refuses a budget that does not match the pods. The gateways have anti-affinity and a budget, the agents have optional Secrets for a backup,
Prometheus uses an added token, and the systemd unit makes `/dev/vmclock0` readable.

**Cost.** The pods have new names, so an existing cluster keeps its manifest or moves to new hosts. `minAvailable` must follow `replicas`.

**Test.** `TestManifestKeepsAMajorityAndAGateway` and `TestCommandsOfTheKubernetesManifest`. The control plane of 1.34.3, with 12 simulated machines in four
availability zones, placed three and six pods correctly, and `rollout.sh` replaced six with at least five ready.
