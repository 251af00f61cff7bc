package io.turnstile.server.verify;

import io.turnstile.sql.catalog.Catalog;
import io.turnstile.transaction.attempt.CommitPlan;
import io.turnstile.transaction.dispute.Disputes;
import io.turnstile.transaction.snapshot.Keys;
import io.turnstile.transaction.staging.Stage;
import io.turnstile.transaction.staging.SystemCommits;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Commits one verification's changes of the {@link Disputes}. It fails if another verification has
 * changed them, because each would release keys that the other still disputes. One call runs at a
 * time.
 */
final class DisputeEditor {
  private final SystemCommits commits;
  private final ClusterScan scan;

  /** What this verification has last read or committed. */
  private Disputes disputes;

  DisputeEditor(SystemCommits commits, ClusterScan scan, Disputes disputes) {
    this.commits = commits;
    this.scan = scan;
    this.disputes = disputes;
  }

  Disputes getDisputes() {
    return disputes;
  }

  CompletableFuture<Void> commitDisputes(Disputes next) {
    if (next.hasSameContents(disputes)) {
      return CompletableFuture.allOf();
    }
    return commits
        .commit(0, plan -> planChange(plan, next))
        .thenCompose(
            position -> {
              disputes = next;
              return scan.announceDisputes(position);
            });
  }

  private void planChange(CommitPlan plan, Disputes next) {
    if (!plan.getSnapshot().getStoredView().readDisputes().hasSameContents(disputes)) {
      throw new IllegalStateException(
          "another verify has changed the disputed keys meanwhile; run this one again");
    }
    // The coordinator itself can be uncompared.
    plan.getSnapshot().ignoreDisputes();
    plan.addPointRead(Disputes.KEY);
    plan.addStoredWrite(next.toMutation());
    // A transaction that has read a disputed key must repeat that read before it commits.
    Set<Long> relationIds =
        next.getRefusedKeys().getRanges().stream()
            .map(range -> Keys.getRelationId(range.start()))
            .collect(Collectors.toCollection(TreeSet::new));
    relationIds.forEach(plan::invalidateRelation);
    // A stage has replaced its transaction's reads, which therefore cannot be repeated.
    plan.discardStages(
        plan.readDirectory().stages().stream()
            .filter(
                stage ->
                    stage.state() == Stage.State.OPEN && relationIds.contains(stage.relationId()))
            .toList());
    if (!disputes.uncomparedNodeIds().containsAll(next.uncomparedNodeIds())) {
      // Every statement reads the catalog, so none commits without a snapshot that has the change.
      plan.invalidateRelation(Catalog.RELATION_ID);
    }
  }
}
