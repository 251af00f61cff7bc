# SQLAlchemy reflected enum labels in a scrambled order

**Found by.** An independent tester (a model).

**How it showed.** A schema that was created from reflected tables sorted its enums differently.

**Cause.** SQLAlchemy orders `pg_enum` by `oid`, which was a hash of the label.

**Fix.** The same OIDs are assigned in ascending order of the labels.

**Cost.** A label's OID can change when another is added.

**Test.** The query of `ordered_weekday` in `catalogs.sql` of `PostgresDifferentialTest`
