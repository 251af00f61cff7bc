# `log dump --table public.payments` printed nothing

**Found by** an independent tester (a model).

**How it showed.** The command exited with 0 and no record.

**Cause.** The log has the names in `public` without their schema, and the filter compared text.

**Fix.** The filter also tries the name without `public.`.

**Test.** `ArchiveTest`, which compares the dumps of both names.
