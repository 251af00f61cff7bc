# Tagged messages, derived from records

**Problem.** Peer messages were positional. A new field broke every reader, also of the records around it, and an unknown method looked
like a failed handler. Two releases could not share a cluster.

| Option | Verdict |
|---|---|
| `.proto` files and generated classes | Each of about 60 methods would be declared twice and converted by hand, and the build would need `protoc`. Not built. |
| Jackson with CBOR or Smile | Field names in every message, and Jackson's start-up on the join's critical path. Not built. |
| A length before each positional record | Allows appending only, and is one more private format. Not built. |
| protobuf-java's `CodedInputStream` and `CodedOutputStream`, with schemas derived from the records (chosen) | A message is still declared once. Only a few of the library's classes load, and none uses `Unsafe`. |

Numbers follow the declaration order rather than annotations, so an unreleased message changes as freely as before. The order is
guarded by `WireFormatTest`, against a schema file named after the project's version: starting the next version freezes it, with no step to forget.
A rename is refused too, because the test cannot tell it from a swap.

A nested message needs its length first. The encoder builds a tree of sized values in one reflective pass, and then writes each byte once, into a
region of the exact size. Writing first and moving the bytes behind each length would have copied a large batch once for each level.
Codecs are derived at their first use, where the positional ones were derived whenever a protocol class loaded.

## Cost

An exchange with 8 commits of 4 rows, and its 8 replies. Thread CPU time for each transaction, as the range of three alternating
processes on a loaded 32-core machine; each is the best of six rounds.

| | 0.3.1 | Tagged |
|---|---|---|
| Origin encodes, ns | 697 to 739 | 975 to 1,093 |
| Sequencer decodes, ns | 296 to 302 | 425 to 502 |
| Sequencer encodes, ns | 48 to 59 | 249 to 314 |
| Origin decodes, ns | 59 to 61 | 215 to 248 |
| Request, bytes | 5,020 | 5,110 |
| Response, bytes | 91 | 160 |

That is about 0.4 us more on the sequencer's thread, which [took 17 us](commit-path.md) for a transaction when it was last profiled, or 1.6% of a core at 40,000 txn/s.
0.3.1 encoded a request's ID and a successful reply by hand. Keeping that would have saved most of the difference, but hidden `Operation` and
`Outcome` from the schema check, so only the commit itself keeps its own encoding.

## A side effect

Message sizes enter the simulator's timing, so every seed changed. One test had relied on its seed leaving a reusable table file, and now
searches for such a seed. Simulated releases have fixed names, because the name is in the view, and a jar reports one where a class directory does not.
