# `--min 0100` stored a minimum of 64

**Found by:** independent test of the clients.

**Symptom.** A zero-padded bound was stored as another number, while the value and `--max` were read in base 10.

**Cause.** pflag parses integers with base 0.

**Fix.** Every integer flag of every command is converted to base 10 where the root command is built. Cost: `0x10` and `1_000` are errors.

**Test.** `TestIntegerFlagsAreDecimal`.
