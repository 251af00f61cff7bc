# Index keys depend on the JDK's data

Found by reading the code. The origin of a write computes its index keys, with the case mappings and time zones of its JDK.

**Method.** A node ran on JDK 25 with the time zone data 2025a, and then with 2026a, which moves Moldova's transitions. With a unique index on
`at AT TIME ZONE 'Europe/Chisinau'`, a query then missed a stored row, an equal row was admitted, and after a `DELETE` a scan got `XX000`
for the entry that remained. Case mappings differ in the same way: JDK 17 has 1,393 to lower case, and JDK 25 has 1,460.

**Fix.** Only the characters of Unicode 16 have a case or a class, whatever the JDK knows. No JDK after 25 was available to run this on.

**Time zones** stayed open until [the cluster stored their rules](../time-zone-rules.md). PostgreSQL has the same limit, and needs `REINDEX`. These designs were rejected without being built:

| Design | Why not |
|---|---|
| Refuse or ignore such indexes | `(at AT TIME ZONE 'Europe/Berlin')::date` is a common index, and each write to a unique one would scan the table |
| Store the rules in the index | The zone can be a column, so an index would need all of them; existing indexes do not say which rules built them |

**Failed attempt, reverted.** The product shipped the rules of ThreeTen-Backport 1.7.5 (2026e). A JDK update then changed nothing, but the upgrade itself did: an independent tester (a model)
showed that an index of 0.3.0 on Vancouver's local time missed rows and admitted a duplicate on an unchanged JDK. Times in Gaza from 2074 on were also wrong.
Shipped rules need indexes that record theirs, and a rebuild when those change.

**Cost.** None.

**Test.** `JdkDataTest.caseMappingsAreThoseOfUnicode16`, which can fail only on a later JDK, and
`indexOnLocalTimeSurvivesAChangeOfZoneRules`.
