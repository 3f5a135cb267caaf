# An empty flag selected a default

**Found by:** review of the commands; reproduced on real processes.

**Symptom.** With an unset shell variable, `put` and `delete-prefix --cluster ""` changed the cluster of `PUCKETT_CLUSTER`, and `backup` copied it. `cluster down --host ""` stopped all local nodes, `import --id ""` ran without an ID, `export --holds ""` wrote no holds, and `restore` and `cluster init --hosts ""` created a loopback cluster. An empty `DIR` selected the working directory. All exited with 0.

**Cause.** The commands took the empty string for an omitted flag. Only `--snapshot`, `--credentials`, `--if-version` and the `--id` of a write had checks.

**Fix.** Every string flag and comma-separated list refuses an empty value when it is parsed, as do the arguments of `cluster`, `backup` and `restore`. The exceptions are flags for which it has a meaning: `scan --start-after`, `export --prefix`, `feed read --cursor`, the separators of `import`, and `demo --html`.

**Cost.** A script that passed an empty value for the default must omit the flag.

**Test.** `TestEmptyValueDoesNotSelectADefault`.
