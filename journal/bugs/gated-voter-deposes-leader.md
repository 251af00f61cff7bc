# A rebooted voter with one cut link deposed the leader

**Found by** an independent tester (a model).

**How it showed.** One of five voters lost power, and could not reach the leader afterward. About 12 s after its start all terms rose by 2,
and a client of another node lost its `FOR UPDATE` lock with `40001`.

**Cause.** The gate's first poll knew of a leader only by that leader's own answer. Four answers without one sufficed for the second poll,
which raises the terms.

**Fix.** An answer says whether its sender follows a leader that hears a majority. The voter then raises no term, unless the followers have
uncommitted entries and no commit has followed the previous poll: a leader that cannot commit cannot commit a fence either. Responders still
raise their terms whenever they are asked, so the safety of the poll is unchanged.

**Cost.** That voter stays gated until the link heals or the leader changes. A follower of release 0.4.0 reports no leader; one upgraded
follower suffices.

**Test.** `RecoveryGateTest.gatedVoterThatAloneCannotReachTheLeaderRaisesNoTerm`, idle and under load.
