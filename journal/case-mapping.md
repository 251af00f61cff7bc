# Case mapping and regular expressions

## Problem

0.2.0 had the `C` locale, so `name ILIKE 'ZOË%'` did not find `Zoë`, and `\w` did not match `ë`. An application that comes from a PostgreSQL with a UTF-8
locale gets wrong answers without an error. Separately, 250 large patterns exhausted the heap through the pattern cache, and one match could run for
seconds beyond `statement_timeout`.

## The locale

The default is now `C.UTF-8`. It sorts by code point as `C` does, so no key changes. PostgreSQL maps each character by `towlower`, so `String.toLowerCase`
would be wrong: it has a final sigma, and makes `SS` of `ß`. `Character.toLowerCase(int)` agrees with PostgreSQL 15 on glibc 2.36 for every code point up to
70,000, apart from the pairs that Unicode 15 and 16 added.

`COLLATE "C"` was accepted and ignored, which was right only while it was the default. It now selects the ASCII variant of a function, by PostgreSQL's
derivation rules, and a column can have it.

| Where to keep an expression's collation | Verdict |
|---|---|
| In its type | No: types are compared by identity everywhere |
| A node in the expression | No: `ORDER BY x COLLATE "C"` and `x COLLATE "C" = $1` would lose their index |
| **A map beside the plan, by identity, read only when such a function is bound** | Chosen |

My first version gave both variants the same name. The planner compares calls by name, so it answered `lower(name)` from an index on
`lower(name COLLATE "C")` and missed rows. The differential script caught it.

## Indexes and checks that 0.2.0 stored

| Option | Verdict |
|---|---|
| Rebuild such indexes at the upgrade | No: hours at 2 TB, and a unique index on `lower(email)` may hold `É` and `é` |
| A locale for each cluster, as PostgreSQL has | No: existing clusters would keep the wrong answers |
| **Read their expressions with `COLLATE "C"` added** | Chosen. Their meaning stays, and a dump shows and keeps it |

The cost: `WHERE lower(email) = $1` no longer matches such an index until it is created again. Unique indexes and checks [also enforce](bugs/upsert-after-upgrade.md) the Unicode meaning.

## Regular expressions

RE2's classes are ASCII, and its case folding differs from PostgreSQL's (`k` matches the Kelvin sign). `RegexTranslator` therefore writes every class and
case variant as explicit ranges. Of 1,500 random patterns, six differed from PostgreSQL, all by a quantified anchor, which RE2 accepts. It stays accepted, so
that a stored check cannot begin to fail.

The old size check counted only repetitions of groups, so `.{1,255}` 400 times made 200,000 instructions. The translator now counts them before compiling. The
cache is limited by bytes, and a running match is charged to the query memory. RE2/J has no hook for cancellation, so the input's `charAt` checks for it.
