# One node reserved all of a bounded sequence

Found by an independent tester (a model). After 7,000 inserts with a `smallserial` key, other nodes got `2200H`, and after a
restart so did that node.

**Cause.** Blocks grew fourfold with demand, up to a million numbers, whatever the range of the sequence.

**Fix.** A block takes at most 1/256 of the remaining values, unless `CACHE` asks for more. The last values are reserved one
at a time, and not in advance.

**Cost.** Small sequences commit more often. An idle node still keeps up to two blocks. A sequence that was exhausted in this
way needs `setval`.

**Test.** `SequenceTest.nodeLeavesMostOfABoundedSequenceToTheOthers` and `nodesTogetherUseEveryValueOfASmallSequence`.
