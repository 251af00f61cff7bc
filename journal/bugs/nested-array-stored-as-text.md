# A nested array was stored as an array of texts

**Found by.** An independent tester (a model).

**How it showed.** `ARRAY[ARRAY['A','1'],ARRAY['B','2']]::varchar[]`, as SQLAlchemy sends it, was stored as two strings.

**Cause.** Under a cast, the constructor converted each element to the element type, and every array has an explicit conversion to text.

**Fix.** Both forms of the constructor refuse an element that is an array with `0A000`, like every other multidimensional array. The manual promises
one dimension only.

**Cost.** None.

**Test.** The nested arrays of `unsupported.sql` in `PostgresDifferentialTest`
