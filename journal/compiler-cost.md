# The cost of compilation

## Problem

Twenty joins on one 32-core machine took 42.6 to 44.9 s at `b3213cfa`, and the machine was short of CPU throughout. C2 took 137 of the joiners' 526 CPU seconds.
It also took 100 of the twelve serving nodes' 583, although they had carried the sale for 40 s.

## Cause

I suspected deoptimization. A joiner's compilation log refuted that: 61 uncommon traps among about 1,400 C2 compilations. The code is simply large. The profile is flat, and C2 inlines up to
325 bytecodes at each hot call, 15 levels deep, so it compiles the same callees again into many roots.

## Less inlining

Four replicas joined one cluster at once, and one generator gave each 800 txn/s of the sale for 100 s. They shared 12 busy cores, so compare only within the table. CPU seconds:

| `FreqInlineSize`, `InlineSmallCode`, `MaxInlineLevel` | C2, in all | `sql` and `peer-commit`, last 30 s |
|---|---|---|
| 325, 2500, 15 (the JVM's defaults) | 25.3 | 19.7 |
| **100, 1000, 9** | 10.7 | 19.3 |
| 50, 500, 6 | 8.7 | 19.6 |
| C1 alone | 0 | 22.9 |

The middle values take 58% off, and the statements cost the same. The lowest gain little more, and would stop inlining in the loops of scans and sorts. An earlier run, which also disabled most loop
optimizations in its third variant, gave 24.0, 9.8 and 6.6 s. C1 alone also lacks the SHA-256 intrinsic: the scrub took 3.4 s instead of 0.7.

## Later optimization of trained methods

C2 still took a third of a joiner's time. A method that has a profile in the AOT cache skips the usual thresholds: it runs in C1's code without profiling, and goes to C2 at that code's first notification, after 2,048 calls.
That is why [raising the thresholds](one-machine-cpu.md) had gained little. A compilation takes about 3.5 ms, which so few calls do not repay.

Joiners copied side by side for 20 s on busy cores, and each then got 1,200 txn/s of the sale. One wave, in CPU seconds:

| Variant | C2, C1 in the join | C2 under 70 s of load | Statements: first 10 s, next 20, next 20, last 20 |
|---|---|---|---|
| 2,048 calls (the default) | 4.6, 2.2 | 5.2 | 2.6, 5.2, 4.5, 4.6 |
| **32,768 calls** (`Tier2InvokeNotifyFreqLog=15`, and 18 for loops) | 1.1, 2.0 | 6.3 | 3.0, 5.6, 4.8, 4.3 |
| Also six times the thresholds of untrained methods | 1.0, 2.1 | 4.1 | 3.2, 6.5, 5.6, 6.2 |
| 2,048 calls, with less inlining in C1 | 4.6, 1.7 | 5.9 | 2.9, 5.4, 4.5, 3.7 |

**The price** is that statements cost 17% more for 10 s, and 7% more for the next 40, at that rate. In twenty joins on one machine, a joiner's C2 fell from 5.2 to 1.3 s.

A replica's first seat maps are no slower for it. In a second wave each got 3,333 a second, without TLS:

| Calls | C2 in the join | Statements: first 3 s, next 2, next 2, next 4 |
|---|---|---|
| 2,048 | 3.4 | 3.4, 2.2, 1.4, 2.4 |
| 8,192 | 1.9 | 3.2, 2.2, 1.6, 2.5 |
| 32,768 | 1.0 | 2.7, 2.5, 1.6, 2.5 |

With each value, a seat map costs twice as much in the first 5 s as after 7 s. The warm-up's reads return five rows, which leaves no row loop in C2; a longer read there was not tried.
Disabling the customization of method handles (`CUSTOMIZE_THRESHOLD=-1`) saved nothing.
