# A flipped bit in a manifest stopped other nodes

**Cause.** `manifest.json` had no checksum, and damage was assumed to break its JSON. After `corrupt_disk`, two nodes with damaged manifests refused to start, because that of a third named another host than the
cluster file, as after swapped hosts. The run's files were gone, so the flipped digit is inferred: no other value passes that condition. A flip in `format_version` could have done as much.

**Fix.** The last field is a checksum of the preceding bytes, and a mismatch counts as no manifest. `TestFlippedBitGivesNoOtherManifest` flips every bit.
