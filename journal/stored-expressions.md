# Stored expressions

**Problem.** The catalog stored defaults, checks, index expressions and views as the user wrote them, and bound the text
again for every plan. Binding decides things that the text does not say: the type of `'f'`, the zone of `'2027-06-01'`,
whether `price / 2` divides integers, whether `GROUP BY day` names an input or a result. A later schema change made it
decide differently. Comparing with PostgreSQL 15 showed duplicates in a partial unique index, shifted defaults and
bounds, views with other rows, and dumps that restored with other column names.

| Option | Verdict |
|---|---|
| Refuse every change to a column that an expression uses | Ordinary migrations do exactly that |
| Store the bound tree, as PostgreSQL does | Needs a disk format for every plan node and function, and a printer for all of SQL. PostgreSQL itself changes a type by printing the tree and parsing it again |
| Hide newer columns from a view when it is bound | Right in the database, but `pg_dump` would still print text with another meaning |
| **Write the binder's decisions into the text** | Chosen. No format change, one binder, and the stored text is what a dump needs |

The parser reports each node's offsets to a `TextRewriter`. `TypeAnnotator` observes the ordinary binder, and writes
each string literal's canonical value and type, and the implicit casts that PostgreSQL prints. `ViewAnalyzer` does the
same for names. Resolving is idempotent, so text from earlier releases is resolved when it matters: before a type
change, before a column change under a view, and when it is printed.

Two limitations disappeared: a `timestamptz` literal is read in the session's zone, and `RENAME VALUE` rewrites literals.

SQL cannot qualify the names in `USING` or in `t AS q (x, y)`. So a column change analyzes each dependent view before
and after, and gets `0A000` if any reference differs.

**Wrong guesses.**

- Typing the literals is not enough: `price / seats` becomes an integer division when `price` becomes an `int`.
- Omitting all casts between integer types is wrong too. PostgreSQL omits them only for operators; the generated type
  changes found `coalesce(a, 0)` on a `smallint` in their sixth seed.

**Remaining differences.** 3 of 200 seeds (15 type changes each; seeds 27, 112 and 148) differ from PostgreSQL. In two,
`a IN (...)` moves to or from `char(n)` with a trailing space, where PostgreSQL has turned the list into `= ANY`. In one, PostgreSQL
validates a zone-dependent check again although the type stays the same; we do not, so that widening a `varchar` scans nothing.
