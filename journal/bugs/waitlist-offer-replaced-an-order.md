# The waitlist recipe replaced a rider's earlier order

**Found by:** the independent test that operated a ticketing backend from the manual.

**Symptom.** A rider with a ticket got a second seat from the waitlist. Two seats were taken, and one order row without seats remained.

**Cause.** `offer` keyed the order by its rider, and stored no selections.

**Fix.** The key has the transaction's ID, and the row has the rider and the selections. The confirmations store their seats too, and an empty waitlist is no error.

**Test.** `docs/seats.md` runs as printed, and requires the seats in the offer's row.
