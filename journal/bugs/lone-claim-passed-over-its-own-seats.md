# A lone claim passed over its own seats

**Found by:** the checkout example's test, in 1 of 100 runs on an overloaded machine.

**Symptom.** The only buyer of a train got the second-best seats. Nothing was sold twice.

**Cause.** Its own transaction ID had reserved the best ones. The guess was a retry, but a log of 1,200 real runs showed no retry, and hundreds of prepares of *copies*: the test sends each request four times. Scenarios then reproduced three ways.

1. Copies wait for the outcome row. That wait made the order's row contended, so later copies took their own locks last and sent their prepares first. One could overtake the first copy, which was loading its coaches.
2. An abort ended a member only in answer to its vote. After a stall, the retry's prepare arrived before that.
3. After a lost vote, the repeated prepare chose again.

**Fix.** A wait for the outcome row adds no contention. A participant finds a member with selections by its attempt, to repeat its vote or to abort it at once. The seats of a crashed coordinator's attempt have [their own fix](retry-passed-over-seats-of-crashed-attempt.md).

**Test.** `lone_claim_test.go`.
