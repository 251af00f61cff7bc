# Time zone rules are cluster data

## Problem

The origin of a write computed index keys with its JDK's rules. With 2025a on one node and 2026a on another, a unique index on
`at AT TIME ZONE 'Europe/Chisinau'` [missed rows and admitted duplicates](bugs/index-keys-depend-on-jdk.md). Shipping rules with the product was tried and reverted:
it only moved the change to the product's upgrade.

## Options

| Question | Option | Verdict |
|---|---|---|
| What is stored | The JDK's `tzdb.dat` | No: its layout is no API |
| | **Transitions and recurring rules from `ZoneRules`, in a format of our own** | Chosen. One value, decoded a region at a time |
| How evaluation gets it | A `ZoneRulesProvider`, or a static field | No: both are global to the process, and the warm-up runs a second cluster in it |
| | A read in every transaction | No: the main job would pay for it |
| | **A zone carries a lazy reference to the rules** | Chosen. UTC and offsets never read them |
| When it is seeded | By a commit at each node's start | No: SQL would wait for it, or the first writers would conflict with it |
| | **At the first use of a region** | Chosen. The initial rules are immutable and apply to all snapshots without an update, so seeding conflicts with nobody |
| How it is updated | Online, with both generations of each index | Not built: each writer would evaluate under two sets of rules, for an event of once or twice a year |
| | **One transaction that locks the affected tables** | Chosen. A violation rolls everything back |
| Indexes of earlier releases | Assume that they match the seed | No: nothing records which JDK wrote an entry, and the upgrade is a likely time to change it |
| | Rebuild them at the start | No: it would block writers unasked, and fail on duplicates that nobody is there to resolve |
| | **Read them as stale until the refresh** | Chosen, as [for other changed expressions](bugs/upgrade-changes-indexed-values.md). Answers are right at once, but slow |

`AT TIME ZONE` and `date_trunc` with a zone are the only immutable functions that use a region. They read the rules' hash in their transaction, once a statement, so a writer
conflicts with an update. The session's zone and literals have no transaction (Bind, output after the commit), and use what the node had applied at most a second ago.

## Other dependencies on the JDK

- **Unicode.** A list of Unicode 16's characters hid later additions, but not changed properties: Unicode 17 takes the case from U+0295. The classes and mappings are now a resource.
- **`exp`, `ln`, `log` and `^`.** `java.lang.Math` may differ by one unit between JDKs and processors. `StrictMath` was the obvious fix, but gives 2.7182818284590455 for `exp(1)`.
  Hipparchus's `FastMath` is plain Java, and as close to PostgreSQL as before. Results that differ from glibc's, of 50,000 random arguments:

  | | `Math` | `StrictMath` | `FastMath` |
  |---|---|---|---|
  | `exp` | 113 | 4,843 | 48 |
  | `ln` | 2 | 1,020 | 3 |
  | `log` | 1,953 | 332 | 1,953 |
  | `^` | 62 | 4,918 | 51 |
- **Not affected.** Users' regular expressions run on RE2/J with explicit ranges. `Double.toString`, `BigDecimal` and `sqrt` have specified results, and no value is formatted with a locale.

## Measurements

Three nodes, one with 2025a and two with 2026a: all gave the same local time before and after a refresh. It rebuilt two indexes of 400,000 rows in 10 s on an overloaded machine,
beside a writer that got no error. The cluster's first use of a region took 174 ms, and another node's 19 to 55 ms, without the AOT cache. A start reads nothing.

CPU milliseconds for a million rows, the best of six in each of three alternating runs on a loaded machine:

| Expression | 0.3.1 | With stored rules |
|---|---|---|
| None | 160, 190, 175 | 173, 177, 177 |
| `timestamptz AT TIME ZONE` a region | 472, 498, 447 | 463, 508, 431 |
| `timestamp AT TIME ZONE` a region | 582, 601, 602 | 642, 647, 532, before one of its two lookups was removed |
| Output in UTC | 296, 299, 287 | 312, 316, 279 |
| Output in a region | 339, 319, 314 | 339, 337, 304 |

## Limits

Release 0.1.0 stored literals as they were written. One that names a region, in a check or predicate of that release, is still read with the JDK's rules.
