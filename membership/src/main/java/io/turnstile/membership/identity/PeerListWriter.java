package io.turnstile.membership.identity;

import io.turnstile.log.Membership;
import io.turnstile.replication.MembershipView;
import io.turnstile.transport.Address;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the machine's {@link PeerList} current. One worker thread owns the state. */
final class PeerListWriter {
  /** What a peer can have that an image from before a change of this value does not expect. */
  private record PeerRole(Address address, boolean isVoter, boolean hasData) {}

  private static final Logger logger = LoggerFactory.getLogger(PeerListWriter.class);

  private final Machine machine;
  private final MembershipView membershipView;
  private final Address ownAddress;
  private @Nullable List<PeerRole> writtenRoles;
  private boolean hasFailed;

  PeerListWriter(Machine machine, MembershipView membershipView, Address ownAddress) {
    this.machine = machine;
    this.membershipView = membershipView;
    this.ownAddress = ownAddress;
  }

  void start(Executor worker) {
    var _ = membershipView.addListener(_ -> worker.execute(this::writeIfChanged));
    worker.execute(this::writeIfChanged);
  }

  /** The next change of the view repeats a failed write. */
  private void writeIfChanged() {
    Membership view = membershipView.getMembership().orElseThrow();
    List<PeerRole> roles =
        PeerList.selectPeers(view, ownAddress).stream()
            .map(
                peer ->
                    new PeerRole(
                        peer.getPeerAddress(), peer.isVoter(), peer.servingSince().isPresent()))
            .toList();
    if (roles.equals(writtenRoles)) {
      return;
    }
    try {
      machine.writePeerList(
          new PeerList(
              view.clusterId(), roles.stream().map(PeerRole::address).toList(), view.position()));
      writtenRoles = roles;
    } catch (UncheckedIOException e) {
      if (!hasFailed) {
        logger.warn(
            "Cannot write {}, so only --join protects this node after the loss of its data directory; give a writable --state-dir: {}",
            machine.describePeerListFile(),
            e.getMessage());
      }
      hasFailed = true;
    }
  }
}
