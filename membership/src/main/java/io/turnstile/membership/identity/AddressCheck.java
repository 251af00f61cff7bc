package io.turnstile.membership.identity;

import io.turnstile.membership.identity.DiscoveryProtocol.CallbackResult;
import io.turnstile.membership.identity.DiscoveryResult.Peer;
import io.turnstile.membership.identity.DiscoveryResult.Result;
import io.turnstile.transport.Address;
import java.util.List;
import java.util.Optional;

/**
 * Checks that this process is the one that answers at its advertised address. Members reach a node
 * ID only through its address, so passing the check excludes any other process from that address.
 *
 * <p>Other nodes are the better witnesses, because a name can resolve differently on this machine.
 */
final class AddressCheck {
  private AddressCheck() {}

  /**
   * Returns a {@link Decision.Refuse} or {@link Decision.Wait} unless the check passes.
   *
   * @param isOnlyVoter whether the node's own call suffices although a witness cannot reach it, so
   *     that no replica can keep the only voter from starting
   */
  static Optional<Decision> findAddressConflict(
      DiscoveryResult discovered, Address address, boolean isOnlyVoter) {
    Result ownCall = discovered.getResult(address);
    List<Peer> peers = discovered.listPeers();
    if (hasOtherProcess(discovered, address)) {
      return Optional.of(
          new Decision.Refuse(
              "another process answers at --advertise "
                  + address
                  + "; give this node an address of its own. The data directory is unchanged"));
    }
    List<Peer> holders = peers.stream().filter(peer -> peer.getAssignment().isPresent()).toList();
    if (holders.stream().anyMatch(AddressCheck::hasFoundProcess)) {
      return Optional.empty();
    }
    if (!discovered.isComplete()) {
      return Optional.of(new Decision.Wait("checking --advertise " + address));
    }
    // A member's address has passed this check before, so the holders' own calls may be at fault.
    List<Peer> witnesses =
        holders.stream().allMatch(holder -> listsMemberAt(holder, address)) ? peers : holders;
    if (witnesses.stream().anyMatch(AddressCheck::hasFoundProcess)) {
      return Optional.empty();
    }
    if (ownCall instanceof Result.Failed(String error)) {
      return createWait("this node", address, error);
    }
    for (Peer witness : isOnlyVoter ? List.<Peer>of() : witnesses) {
      if (witness.callback().orElse(null) instanceof CallbackResult.Failed(String error)) {
        return createWait("the node at " + witness.address(), address, error);
      }
    }
    return Optional.empty();
  }

  static boolean hasOtherProcess(DiscoveryResult discovered, Address address) {
    Result ownCall = discovered.getResult(address);
    return ownCall instanceof Result.OtherCluster
        || (ownCall instanceof Result.Answered && !discovered.isOwnProcess(address))
        || discovered.listPeers().stream().anyMatch(peer -> hasFoundOtherProcess(discovered, peer));
  }

  private static boolean listsMemberAt(Peer holder, Address address) {
    return holder.getAssignment().orElseThrow().view().members().stream()
        .anyMatch(member -> member.getPeerAddress().equals(address));
  }

  static boolean hasFoundProcess(Peer witness) {
    return witness.callback().filter(CallbackResult.Answered.class::isInstance).isPresent();
  }

  private static boolean hasFoundOtherProcess(DiscoveryResult discovered, Peer witness) {
    return switch (witness.callback().orElse(null)) {
      case CallbackResult.Answered(long processId) -> processId != discovered.getProcessId();
      case CallbackResult.OtherCluster _ -> true;
      case CallbackResult.Failed _ -> false;
      case null -> false;
    };
  }

  private static Optional<Decision> createWait(String caller, Address address, String error) {
    return Optional.of(
        new Decision.Wait(
            caller
                + " gets no answer from --advertise "
                + address
                + " ("
                + error
                + "); that address must lead to this node's --listen"));
  }
}
