# A read token took exclusive locks through the Go SDK

**Found by:** independent test of the operator's tools.

**Symptom.** `Fetch` and `Transact` succeeded with the read token, and could slow the buyers of a hot row twentyfold. The HTTP API denied them.

**Cause.** The binary port checked only the method, which `Read` shares.

**Fix.** A fetch with exclusive locks needs the write role. A reader can still send the validation and release that `Read` uses, which take no lock. Cost: a reader's fetch is decoded twice.

**Test.** `TestReadRoleCannotDelayWriters`.
