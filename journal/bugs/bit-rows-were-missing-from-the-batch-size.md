# Bit rows were missing from the batch size

A batch is sealed at about 1 MiB, by an estimate that counted each step's value. A claim has about 10 bytes, but its batch gets the whole row of up to 16 KiB.
The decisions of 2,048 claims on distinct large rows became one entry of 32 MiB, which every other commit of the shard had to wait for.

The first write of a bit row in a batch now counts the row. `TestConcurrentClaimsOnLargeRowsAreSplitAmongEntries` covers it.
