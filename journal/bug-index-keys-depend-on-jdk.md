# Index keys depend on the JDK's data

Found by reading the code. The origin of a write computes its index keys, with the case mappings and time zones of its JDK.

**Method.** A node ran on JDK 25 with the time zone data 2025a, and then with 2026a, which moves Moldova's transitions. With a unique index on
`at AT TIME ZONE 'Europe/Chisinau'`, a query then missed a stored row, an equal row was admitted, and after a `DELETE` a scan got `XX000`
for the entry that remained. Case mappings differ in the same way: JDK 17 has 1,393 to lower case, and JDK 25 has 1,460.

**Fix.** Only the characters of Unicode 16 have a case or a class, whatever the JDK knows. No JDK after 25 was available to run this on.

Time zone rules come from ThreeTen-Backport 1.7.5, which has the database 2026e. `PinnedZoneRulesProvider` converts them for `java.time`.
Sessions, literals and stored expressions all use them, so a query and an index cannot disagree.

Shipping the rules was rejected at first, because the same change then comes with a release. But a release stops all nodes and has upgrade
steps, while a JDK update reaches one node at a time and tells nobody.

| Other design | Why not |
|---|---|
| Refuse or ignore such indexes | `(at AT TIME ZONE 'Europe/Berlin')::date` is a common index, and each write to a unique one would scan the table |
| Store the rules in the index | The zone can be a column, so an index would need all of them; existing indexes do not say which rules built them |
| Pin the rules only in stored expressions | A query and its index would differ, and a new unique index would enforce outdated rules |
| Pin 2026a, as in JDK 25.0.3 | It keeps that JDK's indexes, but no other's, and is an hour wrong in western Canada and Morocco |
| Joda-Time 2.15.1, with 2026f | It also has Havana's change of November 2026, but does not expose the recurring rules that `java.time` needs |

**Cost.** A government's change of rules needs a release, as Havana's already does. An index that an earlier release built under other rules must be
created again at the upgrade, and nothing detects one that was not. Against JDK 25.0.3, sampled every three days, 12 zone names differ from autumn 2026,
2 from the 2070s, and 116 only before 1970, where the library keeps the history that the JDK merges. The jar takes 0.5 MB.

**Test.** `JdkDataTest.zoneRulesAreThoseOfVersion2026e`, `indexOnLocalTimeUsesThePinnedZoneRules`, and `caseMappingsAreThoseOfUnicode16`, which can fail only on a later JDK.
