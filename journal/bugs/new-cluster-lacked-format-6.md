# A new cluster lacked format 6

**Found by** a failure of the manual's commands, and the status in another test's output.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `cluster reshard` directly after the first `cluster up` advised `cluster finalize`. | A leader logs format 6 only once it has heard from both followers. | The command waits up to 10 s for that record, or for a leader. | The controller's test of refused goals has the state; the wait has none. |
| A new cluster on Kubernetes stayed at format 5. | `--initialize` activates no format, because the cluster may be older. | The manual's steps include `cluster finalize`. | `TestCommandsOfTheKubernetesManifest` |
