# A command ignored an argument and exited with 0

**Found by:** independent test of the clients, by reading; reproduced on real processes.

**Symptom.** `put KEY -h` and `commit put a 1 put b --help` wrote nothing, `id PARENT -h` printed the help as the ID, and `snapshot clos ID` and `puckett -- put k v` did nothing. `get a -test.x` omitted a key, and `scan -test.x` listed all rows. All exited with 0.

**Cause.** The help flag ended a command without an error, cobra does the same for a command without a function, and pflag skips each token that begins with `-test.`.

**Fix.** All three fail. Help beside an argument is still printed, so `cluster up DIR --help` differs only in its exit status.

**Limit.** `delete -h` is a request for help, and `get a --json` has one key: a command cannot tell these from keys. Such a key must follow `--`, which the manual now says.

**Test.** `TestCommandFailsIfItIgnoresAnArgument`.
