# Two development builds in one cluster lost a write

Found by an independent tester (a model), who restarted one of three nodes with the [fix for starved commits](loads-starve-slow-commit.md). A small insert on an old node and a staged load on the new one both committed the same key.

**Cause.** That fix changed which keys a writer reads, but not the encoding of a message, so the protocol version stayed 4. Release 0.3.0 has version 3, and was always refused.

**Fix.** The version is 5.

**Cost.** None for an upgrade from a release.

**Test.** `NettyNetworkTest` requires the refusal of version 4, and `FrameFormatTest` the bytes of version 5.
