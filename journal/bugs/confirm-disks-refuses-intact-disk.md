# `node confirm-disks` called an intact disk old or damaged

**Found by** an independent tester (a model).

**How it showed.** A sequencer with uncommitted batches crashed, and a second voter died early in the next term. The rebooted voter caught up
from the survivor, but the command refused it: its log ended at position 68 of term 2, and its mark at position 71 of term 1. Writes stayed
stopped.

**Cause.** `VoterMark.findMissingPosition` compared only positions.

**Fix.** A log that ends in a later term than the marked entry lacks nothing of it: a leader's log has every commit of earlier terms.

**Test.** `VoterMarkTest`.
