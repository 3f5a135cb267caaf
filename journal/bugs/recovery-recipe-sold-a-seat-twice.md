# The recovery in the manual sold a seat twice, and lost paid checkouts

**Found by:** the independent test that operated a ticketing backend from the manual.

**Symptom.** The manual said to repeat the lost commits with the same ID. A repeated `claim_bits` then chose another seat and fare than the ticket had, and the ticket's seat was sold again. A repeated confirmation met `hold_expired`, so a rider had paid for no order.

**Cause.** A choice and a confirmation depend on the state at their time. The recipe predates choices, and assumed that an operator could act before overdue holds expire.

**Fix.** The procedure releases all restored holds, and then repeats the lost transactions as resolved ones, with `claim_units` and `add`, in the order of their timestamps. It needs no hold, so it does not race with expiries. If a new sale has come first, the repeat is rejected instead of naming another seat.

A restore that pauses expiries would be a new feature, and would not suffice: a restored hold can have a seat that was released and sold after the restore point.

**Test.** The last block of `docs/seats.md` runs as printed. It has an expired hold and one that blocks a sold seat, and requires the export from before the loss.
