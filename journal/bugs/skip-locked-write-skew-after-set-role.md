# `SKIP LOCKED` admitted a write skew after `SET ROLE`

**Found by** an independent tester (a model).

**How it showed.** Two blocks each found no row with `WHERE holder = current_user ... FOR UPDATE SKIP LOCKED`, inserted one, and committed.

**Cause.** The validation evaluated the conditions without the session, where `current_user` was the login. No row ever matched.

**Fix.** `BackgroundContext` takes the statement's identity.

**Tests.** `SkipLockedIsolationTest.shortResultDependsOnTheCurrentRole`, `SkipLockedSerialOrderTest`.
