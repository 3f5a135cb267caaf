# The automatic merge of two catalogs lost confirmed changes

**Found by:** the independent test of the fixes of roles. It was never released.

**Symptom.** The agents of an abandoned catalog returned while an operator added tokens to the one in use. Tokens whose `token add` had succeeded were missing afterwards.

**Cause.** The controller's agent recovered the catalog by itself. A recovery copied a document and published it seconds later, while its catalog accepted changes.

**Fix.** The automatic merge is removed: even with a fence it would discard the other catalog's changes without an operator's decision. An agent that has seen two catalogs of its epoch in the last 2 minutes
stops its controller, alerts, and confirms no change. `recover-catalog` first [fences each agent](recovery-lost-concurrent-changes.md), and then reads the catalogs instead of the agents' copies.

**Cost.** Nothing is repaired or changed until the operator runs the command. `token revoke --local` still works. An agent of an earlier build is not fenced, nor is one that reaches neither the command nor the other catalog's agents.

**Test.** `TestRecoveryResolvesTwoCatalogsOfOneEpoch`, which runs the command again.

**Adapted reproduction.** That of two recoveries expected one catalog within 30 s without an operator, and now fails. Its copy has this before the unchanged final check:

```diff
+ if not is_true_within(are_controllers_stopped, 30):
+     return "a controller has not stopped with an alert"
+ cluster.run_command("recover-catalog")
```
