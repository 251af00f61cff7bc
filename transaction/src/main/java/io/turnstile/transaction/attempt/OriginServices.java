package io.turnstile.transaction.attempt;

import io.turnstile.transaction.OriginContext;
import io.turnstile.transaction.client.CommitClient;
import io.turnstile.transaction.contention.ContendedStatements;
import io.turnstile.transaction.snapshot.SnapshotProvider;
import io.turnstile.transaction.staging.StageService;
import io.turnstile.transaction.staging.SystemCommits;

/** What a started origin offers to its transactions. A forced recovery replaces it. */
public record OriginServices(
    OriginContext context,
    SnapshotProvider snapshots,
    CommitClient client,
    SystemCommits commits,
    StageService stages,
    ContendedStatements contendedStatements) {}
