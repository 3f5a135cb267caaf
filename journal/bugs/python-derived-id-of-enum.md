# Python derived two IDs for one step

**Found by** an independent test of the clients and connectors.

**Symptom.** With a member of `class Step(str, Enum)` as the label, and the equal plain string in the retry, one payment committed twice.

**Cause.** `derive_transaction_id` joined its arguments in an f-string. Since Python 3.11 such a member formats as `Step.PAY`, although it equals `pay`.

**Fix and cost.** `check_string`, through which every string argument passes, returns a plain `str`. IDs that were derived from such members change, which needs an upgrade step.

**Test.** `test_derived_id_uses_the_value_of_an_enum_member`.
