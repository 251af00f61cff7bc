# Index keys depend on the JDK's data

Found by reading the code. The origin of a write computes its index keys, with the case mappings and time zones of its JDK.

**Method.** A node ran on JDK 25 with the time zone data 2025a, and then with 2026a, which moves Moldova's transitions. With a unique index on
`at AT TIME ZONE 'Europe/Chisinau'`, a query then missed a stored row, an equal row was admitted, and after a `DELETE` a scan got `XX000`
for the entry that remained. Case mappings differ in the same way: JDK 17 has 1,393 to lower case, and JDK 25 has 1,460.

**Fix.** Only the characters of Unicode 16 have a case or a class, whatever the JDK knows. No JDK after 25 was available to run this on.

**Open.** Time zones. PostgreSQL has the same limit, and needs `REINDEX`. These designs were rejected without being built:

| Design | Why not |
|---|---|
| Refuse or ignore such indexes | `(at AT TIME ZONE 'Europe/Berlin')::date` is a common index, and each write to a unique one would scan the table |
| Ship the zone data | The same change then comes with each release, and local times are wrong until one |
| Store the rules in the index | The zone can be a column, so an index would need all of them; existing indexes do not say which rules built them |

**Cost.** None.

**Test.** `JdkDataTest.caseMappingsAreThoseOfUnicode16`, which can fail only on a later JDK, and the expected failure
`indexOnLocalTimeSurvivesAChangeOfZoneRules`.
