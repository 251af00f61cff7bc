# Measuring overload and a login storm

## Problem

Overload had been tried only in a closed loop on saturated cores, and logins only at about 100 a second. The goal is 90% of the peak's goodput, with no election.

## Method

An open loop on the same 64 connections would only queue in the generator, so the overload also triples the connections, as growing pools would. The storm is 2,000 threads that each log in with TLS and SCRAM and run one query.
Its window is the storm's own duration, because a longer one would dilute it.

## The first version measured its clients

| The storm's clients | Commit | Peak, txn/s | Overload | Storm | 2,000 logins |
|---|---|---|---|---|---|
| Share all 32 cores | `9a83f901` | 31,200 (contended host), 61,600, 60,700 | 1.54, 1.13, 1.09 | **0.83, 0.43, 0.38** | 8.6 to 8.9 s |
| Have four cores of their own | `090c214c` | 54,700, 53,200 | 1.11, 1.15 | 0.91, 1.00 | 9.4 to 9.5 s |

I first suspected the nodes' TLS handshakes. A profile of an otherwise idle node showed BoringSSL at 2% of the samples. A login took 15 ms of CPU in libpq and Python, at a higher priority than the nodes' SQL threads.
The nodes took 14 ms for each login of a first storm and 8 ms in a second, most of it in compilers and cold peer code, and under 2 ms on the connection's thread.

Real clients run on other machines, so they now have their own cores in all phases. That is a change of the set-up, not a gain: nothing in the nodes was changed for it. Four cores also limit the storm to about 210 logins a second.
A faster storm would take more from the sale for a shorter time, and has not been measured.
