# With `--help=false`, a command ran and reported that it had not

**Found by:** independent test of the [fix for ignored arguments](command-ignored-an-argument.md), which caused it.

**Symptom.** `cluster init DIR --help=false` created the cluster, and exited with 1 and `did not run`. `scan --help=false` printed the help instead of rows, and exited with 0.

**Cause.** The check tested whether the flag was given, whereas cobra tests its value.

**Fix.** It tests the value, also in the client commands, which parse their own flags. The test had expected `put k v --help=false` to fail, and now expects its commit.

**Test.** `TestCommandFailsIfItIgnoresAnArgument`.
