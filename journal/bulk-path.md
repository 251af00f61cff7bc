# The bulk path: from file to file

## Problem

A joiner took 6 to 11 CPU seconds for each GB, where a relay on plain TCP takes 1.2. Three joiners on a tmpfs stayed near 0.9 GB/s with idle cores, and
[nobody knew why](join-deletions.md). At 30 ms of round trip a joiner got 25 to 40% of its local rate. In a profile of 2.45 GB, the compilers took 46%, the Netty threads 22% (two fifths of that in Java code), the writes 11% and the claims 6%.

The figures below are from a machine with a load average of 50 to 170 on 32 cores, unless they are simulated. So they are CPU times from alternating runs, and are higher than on an idle machine.

## Result

`benchmarks/copy_rate.sh` with three joiners, TLS and no start-up cache. All four nodes shared eight busy cores, and the versions ran one after the other. CPU seconds of one joiner:

| | 0.24 GB | 2.44 GB | For each further GB, by the medians | GB/s at 2.44 GB |
|---|---|---|---|---|
| 0.3.1 | 8.1, 8.4, 10.3 | 18.4, 18.8, 20.3 | 4.8 | 0.20, 0.26, 0.29 |
| `a1d96a1e` | 14.1, 14.8, 15.7 | 17.5, 19.8, 24.0 | 2.3 | 0.25, 0.33, 0.45 |

The spread is too large to establish the target of 2.5. The newer build also has other compiler options, and a higher fixed cost, probably its warm-up, which can hide some cost of the copy.
80% at 30 ms over real TCP, and 300 MB/s on separate machines, are not shown.

An idle machine with eight cores for each node gave other figures, for an intermediate build that still had its switches. Three joiners copied from a tmpfs, one version after the other, and each version's first wave is left out as a warm-up.

| | GB/s at 7.3 GB | CPU seconds at 7.3 GB | At 0.7 GB | For each further GB |
|---|---|---|---|---|
| 0.3.1, once | 1.06 | 27.7 | 9.2 | 2.8 |
| This path, twice | 1.78, 1.90 | 30.9, 30.8 | 9.6 | 3.2 |
| With the TLS engine instead of direct calls, as it is now | 1.69 | 31.5 | | |
| Without open files | 1.56 | 31.8 | | |

So the rate is 1.6 to 1.8 times the release's, and **the CPU for a GB has not fallen**: the gain is parallelism, and the busy machine's 2.3 was noise. The network threads alone take 1.6 CPU seconds for a GB in both versions. One joiner copied 3.3 GB/s.

## Blocking threads

A file connection does its preamble and mutual TLS on Netty like any other, so admission, certificate reloads and error messages exist once. It then leaves its event loop, and a thread at each end uses the socket and the TLS engine directly.
The receiver decrypts into the aligned buffer from which the chunk is written. The `Network` interface is unchanged, so the simulator runs the same protocol.

`BulkTransferBenchmark` with rounds of 2 GiB; CPU seconds a GB for both ends, three runs:

| | First round | Third round |
|---|---|---|
| Netty, TLS | 2.49, 2.60, 2.90 | 1.50, 1.61, 1.78 |
| Blocking, TLS | 1.60, 1.76, 2.11 | 1.17, 1.29, 1.57 |
| Netty, plain | 1.88, 1.94, 2.09 | 1.01, 1.25, 1.47 |
| Blocking, plain | 1.15, 1.24, 1.27 | 0.81, 0.84, 0.85 |
| Blocking, plain, `sendfile` | 0.94, 1.07, 1.22 | 0.63, 0.76, 0.76 |

The transport's own methods were 1.3% of the code that the optimizing compiler emitted in a joiner of `7929bf11`. Of the threads' time with TLS, the kernel has 57%, BoringSSL's ciphers 17%, its three copies 17% and Java 6%.

- **`sendfile`** (`d74e5bd3`) saves 0.09 s/GB, only for cached chunks and only without TLS. That is under 1% of a joiner's CPU in the benchmark on one machine. Removed.
- **Calling BoringSSL without Netty's engine** (`7929bf11`) was my first design, and the TLS row above has it. Against the engine it took 1.90, 2.14 and 2.31 s/GB instead of 2.18, 2.21 and 2.27 in the first round,
  and 1.52, 1.59 and 1.68 instead of 1.46, 1.58 and 1.83 in the third. That does not pay for an internal API. Removed.
- **Decrypting into a small buffer first.** I blamed cache misses in the chunk's buffer for the time in BoringSSL's `memcpy`. That time stayed, and the extra copy cost 5%.
- **Writing on the receiving thread** was not built. A stalled disk would make the connection's other requests time out, and the joiner would blame its source.
- **One request for a run of chunks** was not built. The requests of a grant are queued together and share a packet where they can, and the server keeps the file open for them. A chunk remains the unit of checksums, timeouts and relaying.

Three bugs on the way. Without TLS, the server's first frame arrived in one read with its preamble, so the handover is now a ping and a pong. `shutdown` of a reset socket throws an unchecked exception.
And after an altered record Netty's engine asks for a `wrap`, but `getHandshakeStatus` does not say so, and my loop spun. The test of altered records found that before it was merged.

## Huge pages

This disk takes 254 segments in a request, and a chunk in 4 KiB pages has 256. A C program with three threads that write 1 MiB directly, four runs:

| | ms for a write | CPU ms |
|---|---|---|
| 4 KiB pages | 2.23, 2.27, 3.49, 3.95 | 0.09 to 0.12 |
| Huge pages | 1.34, 1.38, 2.22, 2.64 | 0.06 to 0.07 |
| 4 KiB pages, `fallocate` | 2.52 to 3.57 | 0.09 to 0.11 |
| Huge pages, `fallocate` | 1.40 to 2.61 | 0.06 to 0.07 |

Chunk buffers now lie in huge pages; `fallocate` was not adopted. The disk pacer allows a joiner a share of the time, so shorter writes should raise its rate in proportion. The pacer also lost two thread handoffs
before each write, which it now makes up. Neither was timed alone in a join.

## Windows

In the simulator, three joiners were limited by the fixed wait of 40 ms after a short grant, in which a fast link could carry 80 chunks. The wait is now the time of twelve chunks, at most 40 ms. The window is 96 chunks, or twelve round trips
at the measured rate if that is more, within the memory for buffers. It covers the claim's round trip too. A link opens a connection for each chunk in a round trip, up to 32, because Linux lets one send only 4 MiB in that time.

`CopyRoundTripTest` simulates links of 3,000 chunks a second. Chunks a second after the first fifth of the copy:

| | One joiner, local | 30 ms | Three joiners, local | 30 ms |
|---|---|---|---|---|
| Fixed window and wait | 2,844 | 1,435 | 1,520 | 724 |
| Window from the round trip | 2,844 | 2,870 | 1,520 | 2,819 |
| And the wait from the rate | 2,870 | 2,857 | 2,844 | 2,735 |

Claiming earlier by one round trip (`45cbe0f8`, and in the last row) gained nothing by itself: 2,591 against 2,819. Removed. With the buffers of `--memory 4GiB` and links of 1,200, three joiners got 1,141 and 1,098.

The simulator has no TCP. Over a real link with 30 ms (`benchmarks/copy_rate.sh`), a copy of 1.2 GB took 4.0 to 5.1 s against 1.9 to 2.4 s. About a second passes before the rate builds up: a connection needs four round trips
to open, and its receive window limits it for five more. Faster growth of the window, earlier connections and an earlier start of the next shard took it from 4.0, 4.6 and 5.1 s to 4.1 and 4.5 s, which is within the noise.

## A sender that outlived its connection

On a busy machine, `callerThatResetsItsConnectionsLeavesNoThreadOnTheServer` once found a server thread 20 s after its caller had closed. An abort shuts the socket down, and the receiving thread can then read the rest of its buffer.
Linux opens no window after a shutdown, and sends no reset at a close without unread bytes, so a sender at a closed window kept its thread, buffer and file. `BlockingSocketTest` reproduces that.
File connections now have `SO_LINGER` 0, so each close is a reset. Neither end closes while the other still needs its bytes.

## Open files, and a batch that failed

A download keeps up to eight files and its progress file open, and closes them every 200 ms, so that a stalled copy holds no descriptors. The two `stat` calls around a write stay, because they detect another process's change.

A sender kept its last file open while it waited for its peer or for the rate limit, so each connection took two descriptors, and the admission of joiners reserved one.
With 64 waiting connections, 64 files were open; a serving node keeps only 96 descriptors free, and exits if a flush gets none. Now 16 senders of a node may keep a file, and the others open theirs for each read, 16 at a time.
Reserving two descriptors at admission would not do, because clients can take them while the connection is idle. The extra opens are not timed.

I also batched the progress writes for 200 ms (`86e05bec`). `killedJoinerResumesTheCopy` then failed: a killed joiner fetched chunks again that its status had counted. Each chunk is recorded at once again, with one write to the open file.
