# Traffic for new replicas, and a drain without errors

## Problem

With the shipped HAProxy file and HikariCP's defaults, 0 of 10 connections were on new replicas after 150 s, and a name that did
not resolve at HAProxy's start was never used. Stopping a replica failed purchases with `57P01`.

## Traffic

A TCP proxy can only place new connections, so the pool must replace its own. `maxLifetime=30000` is HikariCP's minimum. With 32
connections and two nodes besides the sequencer, the new one had over 40% of the writes 24.8 s after it served. For 768 connections
that is 26 logins a second over the whole cluster. Having a node close connections to shed load was rejected: it has the drain's
problem, during the sale.

The sequencer's one loop limits the cluster, so clients should stay off its machine. HAProxy cannot make a server a backup from a
health check, and an agent check needs another port and has no fallback. Two backends and `nbsrv` do it with one more path.

## Drain

The protocol has no message that asks a client to reconnect. HikariCP validates a connection only if it was idle for 500 ms, so a
busy connection that the server closes fails its next statement, whenever that is.

| Option | Verdict |
|---|---|
| Close connections between transactions, as before | 22 purchases failed with 32 connections on three nodes. |
| Close only connections that are idle for 2 s | Never reaches the busy ones. |
| Validate at every borrow | A round trip for each purchase, through a JVM-wide property. |
| Always serve on for 35 s after SIGTERM | Works, but delays every stop, also for clients that never reconnect, and exceeds the 30 s that service managers allow. |
| Serve each connection until it is 35 s old | Needs no setting, but still delays stops for any young connection. |
| The client declares its lifetime at startup | Chosen: 0 failures. Only a declared connection delays a stop, and the pool needs a setting for its lifetime anyway. |

## Health checks

512 idle HTTP connections made the listener refuse HAProxy's check. A higher limit only moves that point, and a shorter idle timeout
leaves a window. The listener now closes the longest idle connection instead of the new one. Giving unknown names a key derivation
made wrong passwords a second way to occupy the HTTP thread, so derivations have their own thread and a queue of 64.

## Alerts

An outage of 105 s raised no alert: rules ran once a minute, and `max(turnstile_node_sequencer) == 0` has no value once no node
answers. `absent` covers that case. `promtool` now runs every rule against series that must and must not fire it.

## Shares at the user's size

With 12 nodes, 8 replicas, 768 connections and 10,000 purchases a second, the replicas' mean share in successive 10 s was 0.53, 0.96,
1.11, 0.61, 0.44 and 1.37. The test stops at the first equal split, so it had never shown the swing. Equal connection counts are not equal traffic:
only a few connections of each pool are busy at this rate, presumably the oldest, and `leastconn` sends all replacements to the new nodes
until they have caught up. Their connections are then young together and old together. `roundrobin` mixes the ages.

| 4 nodes, 3 replicas, 256 connections, 1,000 a second; one run each, at the same time | 10–20 s | 20–30 | 30–40 | 40–50 | 50–60 |
|---|---|---|---|---|---|
| `leastconn` | 0.22 | 1.14 | 1.02 | 0.64 | 1.27 |
| `roundrobin` | 0.16 | 0.63 | 0.94 | 0.97 | 0.97 |

The shipped file keeps `leastconn` until `roundrobin` has been run at full size and through a drain. It would not correct for clients that never reconnect.
Two runs at full size on an overloaded machine did not hold their rate, and are discarded; they reached 0.9 after 22 and 52 s.

## Weights

A restarted node took its load at once and needed 30 s to drain the backlog, and a node on a starved host kept its full share. The shipped
file now has `roundrobin`, and each node sets its own weight.

| Signal | Verdict, by reasoning |
|---|---|
| HAProxy's `slowstart` | Covers a start, but not a starved node. |
| `/readyz` fails when the node is slow | All or nothing, and under a general overload every node would fail it. |
| Processor load or steal time | Blind to a slow link, and a busy node can be fast enough. |
| **The 75th percentile of commit latency, against the median of seven random peers** | Chosen. It is what clients see, and a slow leader or a general overload changes no weight. |

The weight is a function of the present ratio. Additive increase and multiplicative decrease would accumulate for the 30 s that connections take to move,
and then overshoot. Only the rise is limited, which is also the slow start. The signal misses a node whose reads alone are slow, as with a cold cache.

The agent check needs no port of its own, as I had assumed above: `agent-send` lets the HTTP listener tell it from a request by its first byte.

## A vanished node

| Option | Verdict |
|---|---|
| Keepalive and `tcp-ut 10s` towards the nodes | Errors after 11 to 13 s. It misses a frozen process, whose kernel still answers, and would end a `COPY` that the node does not read for 10 s. |
| `on-marked-down shutdown-sessions` alone | Would end every connection of a draining node, and of each new sequencer, because both answer 503. |
| **The same, with `error-status L7OKC`** | Chosen. A 503 only stops new connections, and silence ends the open ones: after 6 s, with the node in another network namespace. |

`fall` rose from 2 to 5, because a false verdict now costs transactions.

## PgBouncer

A drain failed purchases behind PgBouncer 1.18, which passes no startup options. The lifetime is now an ordinary setting, which its `connect_query` sets.

## Runs of the new file

`benchmarks/pools/run.sh`, one run each, on a 32-core machine with other users. Its times decide nothing; the counts are below. A share of 1 is an equal split.

| | 3 nodes and 2 replicas | 6 and 3, load average about 200 | The same with the file of 0.2.0, load average falling from 200 |
|---|---|---|---|
| Connections; purchases a second | 128; 600 | 768; 1,500 | 768; 1,500 |
| Replicas' mean share in successive 10 s, from about 35 s after they served | 1.31, 0.77, 0.97, 0.82 | 0.65, 0.53, 0.58, 0.85, 0.89 | 1.60, 0.86, 0.73, 1.75 |
| Share of a node that is paused for 30 ms of every 50, after 30 s | 0.16 to 0.32 | 0.50 to 0.63 | 0.38 to 1.90 |
| Failed purchases, a rolling restart included | 0 of 186,440 | 0 of 819,476 | 0 of 694,145 |

The swing is gone at 768 connections, but that run missed the goal of a full share within 60 s. I presume that the cold replicas really were slower on the
overloaded machine; the weights were not logged. There the pauses also added little to a median latency of 55 ms. In the small run a paused node still set
the p99, because it kept 4% of the purchases. Nothing has run on separate machines, so the p99 during a rolling restart is unknown.
