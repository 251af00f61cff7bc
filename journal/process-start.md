# From process start to the first copied byte

## Problem

Time to serve starts when the joiner's process does. A joiner of an empty cluster needed 2.3 s and 8.5 s of CPU before it
began to copy, and 0.5 s for the whole copy and the ready barrier after that.

## Method

A joiner with TLS and `--memory 2GiB` (so four processors) joins five idle nodes. The figure is the time from `exec` to the
log line `phase=COPYING`: the median and range of four or five runs. The variants of one table ran alternately. The
32-core machine was shared, with a load average of 25 to 30. These builds did not yet start the SQL listener, which
starts after the join.

## Class loading

| Variant | To `COPYING`, s | CPU to serving, s | Cache |
|---|---|---|---|
| No cache | 2.34 (2.26-2.41) | 8.5 | |
| AppCDS, dynamic archive | 1.73 (1.68-1.87) | 6.9 | 27 MB |
| AOT cache of JDK 25 | 1.40 (1.18-1.43) | 6.2 | 48 MB |

AppCDS also printed an error at each start, because its base archive was not built with `--enable-native-access`. I chose
the AOT cache, which holds linked classes and method profiles as well.

## The rest

The training run warned about a Bouncy Castle class, in a node that creates no certificate. Netty loads that provider to
read PEM files whenever it is on the class path, and its jars are signed, which keeps their classes out of the cache. I
had added it only for `secrets create`, which now runs the JDK's `keytool`. Without it, a start took 1.92 s (1.88-1.94)
with no cache and 1.01 s (1.00-1.02) with one, in a series separate from the table above.

Timestamps of class initialization pointed to three more items. Each row adds to the one before, with the AOT cache:

| Change | To `COPYING`, s |
|---|---|
| None | 1.02 (0.91-1.07) |
| picocli builds the model of the requested subcommand only | 0.89 (0.85-1.02) |
| Logging, epoll and BoringSSL load on a thread while the options are parsed | 0.87 (0.82-0.91) |
| Logback is configured in code instead of XML | 0.83 (0.74-0.89) |
| All of these, without the cache | 1.40 (1.38-1.55) |

I expected 0.2 s from the thread and 0.1 s from Logback, going by the gaps between timestamps. Each gained less than the
spread between runs. The ranges of the first and last cached rows do not overlap.

## When the cache is built

- **At a node's first start:** rejected. The first start of a joiner is the one that counts.
- **Shipped in the release archive:** rejected. The cache is valid for one JDK build.
- **By `turnstile prepare`:** chosen. It trains on a real join followed by a short sale, in about 20 s. A checkout runs it
  after each build; an installation runs it once.

Three ports are bound and released before the node registers. A port conflict found later would leave a dead member in
the cluster.

## Touching the heap

`-XX:+AlwaysPreTouch` had halved the voters' pauses ([write-throughput.md](write-throughput.md)), at a cost that was measured only for small heaps. With the
default memory of a 16 GiB machine, the heap is 2.8 GiB, and a joiner began to listen after 3.3 s instead of 0.7 s: 8% of a 7 GB join (one wave of 20 each).

| Option | Verdict |
|---|---|
| Touch only on a restart, not on a first start | Every node but one starts as a joiner, so a cluster would run untouched until its first rolling restart. |
| Allocate large arrays after serving | Starts collections, and can exhaust the heap. |
| `madvise(MADV_POPULATE_WRITE)` over the heap's address range, after serving, at low priority | Changes no contents and needs no pause. Chosen. |

The address range first came from the text of `GC.heap_info`. The launcher now chooses it with `-XX:HeapBaseMinAddress`. If the JVM cannot use that address, `madvise` fails or populates other memory, and changes no contents.
Loading the native libraries on a second thread had no gain of its own on record, and is gone.

### Only the pages that promotion needs

A new replica then faulted in 2.8 GiB at the moment its first clients arrived: 0.24 to 0.40 of its four cores for 12 s, because each page is new to the virtual machine's host too. Huge pages were in use already.
Its collector's log shows that it needs few of them. The young generation stays at its minimum of 512 MiB, which the join has touched, and the old one held 80 MiB 8 s after the join.

| Option | Verdict |
|---|---|
| A twentieth of the speed once the node has clients (`9bfc2dfa`) | 14 of 20 joiners reached capacity instead of 6 or 7, but restarted nodes faulted under load for over a minute. Reverted. |
| The same on new replicas only, or after a delay | Not built. It needs a rule for "new", and still faults in memory that the node may never use. |
| A smaller young generation | Not built. It is touched before the node serves, and [many connections](request-cost.md) need its size. |
| **Stay 64 MiB and an eighth ahead of the old generation**, which G1 fills from the lowest address | Chosen. One rule for all nodes, at the rate of promotion, and from the second second on. |

Two joiners with `--memory 8GiB` ran side by side, and each then got 3,333 seat maps a second. In two waves the prefaulter took 0.41 and 0.44 CPU seconds in those 8 s before, and under 0.04 after.
These pages were not new to the host, which makes them ten times cheaper than on a fresh machine. The resident size was 1.2 GiB instead of 3.1, and only the first collection had system time.
A young generation that grows still faults its new regions in, once.

On the reference set-up, two runs gave half of the joiners the old rule. In their first four seconds the others served 7,000 seat maps instead of 6,200, and 7,400 instead of 5,600.
The prefaulter takes 1.0 CPU second during a join, mostly for pages that the collector and apply had faulted in themselves before.

## Who reads `--memory`

The heap size must be known before the JVM starts. The launcher used to find it with `sed`, a second parser that knew
only `key=value` with LF line ends: `memory 600MiB` gave a 22 GiB heap to a node that divided 600 MiB. Half of the memory
policy was in Bash as well.

| Option | Verdict |
|---|---|
| A complete properties parser in Bash | Still two parsers and two size syntaxes. |
| Start the node, and `exec` a second JVM if the heap is wrong | Pays for picocli twice whenever it is needed, and the policy for the usual case stays in Bash. |
| A minimal JVM prints the options, using the node's own classes | Chosen. |

Time of that JVM in ms, as the median and range of 15 alternating runs on a busy 32-core machine:

| Variant | Time |
|---|---|
| `java -version`, the lower bound | 36 (28-45) |
| The main jar as the class path | 117 (96-165) |
| Three jars on the boot class path | 49 (39-63) |
| The same, with a `--config` file | 58 (50-87) |

I expected the first variant to cost little more than the lower bound. The manifest's `Class-Path` made it open 54 jars to find one
class. `OperatingSystemMXBean.getTotalMemorySize` added another 35 ms on its own, so the default size comes from
`Runtime.maxMemory` under `MaxRAMPercentage=100`, which also knows the limits of cgroups v1. A start is 50 ms longer than before, of about 830.

22 variants of a file (line ends, spacing, quotes, a byte order mark and others) gave the right heap or an error from the node.
