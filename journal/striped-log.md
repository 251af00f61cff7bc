# Large log frames on four sockets

## Problem

On twelve machines a bulk load [ran at the rate of one TCP connection](bulk-writes.md#the-limit-is-one-tcp-connection) to the slowest voter, 35 MB/s, where four
connections carried 68 to 124.

## Options

| Option | Verdict |
|---|---|
| Consensus sends whole appends over four connections in turn, and the follower reorders them | Not built. On a slow link, four appends share the bandwidth, so the first arrives four times as late, and appends are also the heartbeats. The tail would need the same again |
| Stripe only the appends | Not built. Flow control waits for no replica, so the replicas would fall behind for the whole load |
| Parts as calls on other connections | Not built. A response's parts would have to be fetched, which doubles the round trips within the tail's fixed window. Abandoned parts would need expiry |
| **The transport cuts each large frame into four parts, one for each socket of the connection** | Chosen. Each socket is a queue, so parts need no IDs. Consensus and the tail see the same ordered connection as before |

A log connection dials its three stripes at the first frame of 96 KiB in either direction, so the sale never has them. Neither has a joiner, whose replies are large
only because it polls every 20 ms.

The loss of any socket closes all four. A stripe that stalls while the main socket works was the dangerous case: pings would have been answered while every append waited.
Pings therefore queue behind the incomplete frame, and only the awaited bytes count as progress. Idle stripes get a frame every 30 s, because a firewall that forgot them would stall
the next large append to all followers at once.

## Result

`StripesTest.printsRates` with `-DstripeBytesPerSecond=35e6`: TLS through a relay that limits each connection to 35 MB/s, with the windows of consensus and of the tail.
Alternating runs of 1.5 s on saturated cores, in MB/s:

| | One socket | Four |
|---|---|---|
| Appends of 1 MiB | 33, 34, 34, 34 | 76, 104, 125, 95 |
| Tail replies of 128 KiB | 34, 35, 35, 35 | 118, 134, 134, 116 |

**This emulates the limit; a load on separate machines was not measured.** The earlier measurement of those machines predicts 1.9x. Where one connection fills the link, stripes
gain nothing and cost the receiver two more copies of each large frame. The windows, 4 MiB and 2 MiB, still bound a link with a long round trip, and an origin still has one connection to the sequencer.
