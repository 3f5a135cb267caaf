# The manual contradicted itself and the requirements

**Found by:** independent list of the product's promises.

**Symptom.** In 29 places the manual promised less than the requirements, or two pages disagreed.

**Cause.** Caveats were added to one page after a test had failed or a faster path had become the default, and the other pages stayed.

**Fix.** The product changed where it broke a promise. The text changed where it misdescribed right behavior.

| Subject | Settled in | Result |
|---|---|---|
| Commits without a participant, answers before the logged decision, locks stranded by a participant | Product | Two rounds without escrow blocks are the default. |
| Locks stranded by a coordinator, also on another hot row | Known issues | |
| The 10 s after a power loss, the size of the logs, and the check of promise 6 | Product and text | The tester checks both promises. |
| Two running replicas that did not serve; clocks that blocked new IDs; calls dropped by a drain; a restore that selected older data; an overwrite that undid payments | Product | Each has its own entry. What remains is in the known issues. |
| "Can be resolved" instead of "resolves" | Neither | An ID that never arrived has no outcome until someone aborts it, and that is a write. |
| Outcomes after a retention or a restore | Text | The operator chooses both, and promise 4 names them. |
| "Never oversells" | Text | It needs bounds and one ID for each order. A put or a deletion sets a counter on purpose, whatever was held. |
| "Cannot starve" | Text | No younger transaction overtakes a retry. Demand above a row's capacity still times out. |
| Real-time order between generators on separate machines | Neither | They have no common clock, which tester.md states. |
| What a scan includes | Text | No rows are kept between pages, so the stronger statement is true. |
| The slack of `min_timestamp`, the meaning of `in_doubt`, the waits of `GetBounds`, the number of rounds | Text | |
| An upgrade in Kubernetes that cannot roll | Text | The step is added. No kubelet has run it. |
| Idle streams behind HAProxy or on a full port | Text | Both limits free the connections of vanished clients. |
| `resource_exhausted` is not marked as without effect | Text | That is right, since a caller's library also uses the code for a response. |
| Revocation times, file permissions, the backup's metrics port | Text | |
| A feed's size limit, the exceptions of erasure, the rows of a new import | Text | |
| Exit status of one generator, "nothing is sampled", the alerts' waits and severities | Text | |

**Test.** Those of the entries for the product's changes. `go test ./docs` checks the links and runs the manual's commands.
