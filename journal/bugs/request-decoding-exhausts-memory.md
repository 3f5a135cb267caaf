# Decoding a request took 40 times its size

**Found by** an independent stress test.

**Symptom.** JSON bodies with millions of empty objects ended a node with an out-of-memory error.

**Cause.** The whole message was built before the length of its lists was checked.

**Fix and cost.** The codecs first count objects and values, or protobuf fields, and reject a request with more than a valid one of its size can have. That is one more pass over the body. A limit on each list would not do, because nested lists multiply. A request just below the limits still takes more than the four times that it reserves.

**Test.** `TestCodecsRejectExcessElementsBeforeDecoding`.
