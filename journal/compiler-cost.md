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
