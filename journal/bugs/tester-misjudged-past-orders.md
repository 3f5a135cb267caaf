# The tester passed damaged past orders, and rejected those of another seed

**Found by** the independent test of the tester's verdicts.

**Symptom.** An overwritten or deleted past order gave `pass` or `inconclusive`, never `fail`. A second run with another seed could not pass.

**Cause.** The final scan only compared their count with the workload's, and a wrong probe ended the run as an error. Each run derived the expected values from its own seed and dataset, although it skipped their load.

**Fix and cost.** The first run stores the parameters of the orders in the cluster, and later runs use those. The final scan generates each order again and compares it, and requires as many as all runs have loaded. A difference or a wrong probe is a violation in the history, so `puckett check` reports it too. That work follows the streams.

**Tests.** `TestPastOrdersGrowAcrossRunsAndAreChecked`.
