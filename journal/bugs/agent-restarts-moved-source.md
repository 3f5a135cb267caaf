# An agent restarted the source of a finished move

**Symptom.** `host-loss` at 250,000 purchases a second ended with the verdict `fail`, because the tester saw a second process of one node.

**Cause.** A source exits once its destination has rejoined. The controller records that up to seconds later, so the agent still had to run the source, and started it again: after 9 of 12 moves in one test.
That process exits at once, so the tester saw it only by chance. The move itself followed a replacement, whose choice of a host ignored the balance of preferred leaders.

**Fix.** The agent starts no instance for which a node of its host has saved a successor. Replacements place preferred leaders as the balancer does.
`TestClusterGrowsAndShrinksWithoutACopiedFile` and `TestReplacementsNeedNoMoveAfterwards` fail without these.
