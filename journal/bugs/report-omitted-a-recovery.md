# The report's chart omitted a recovery

**Found by:** the independent test of the web pages in Chromium.

**Symptom.** After a burst beside slow disks, the chart had 42 of 762 commits. The table of faults was not in order of their start.

**Cause.** The chart dropped each stream's last second as partial, although a backlog can end in it. A run records a fault at its end.

**Fix.** The chart has every second, and its title says that these are counts. The report sorts its faults. Cost: both lines of a stream fall in its last second.

**Test.** `TestChartHasARecoveryAndOrderedFaultsInBrowser` replaces the test that required the omission.
