package io.turnstile.transport;

import io.netty.channel.Channel;
import io.turnstile.runtime.DescriptorReserve;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Keeps joiners from taking a serving node's last descriptors. A caller declares in its preamble
 * that it is a joiner, and is refused while few are free. Holds the state of both sides.
 * Thread-safe.
 */
final class JoinerAdmission {
  /** Above the reserve for files, so that clients are refused later than joiners. */
  private static final int MIN_FREE_COUNT = DescriptorReserve.FILE_DESCRIPTOR_COUNT + 32;

  /**
   * Set aside with a joiner's control connection for its others, in both directions. Without that,
   * all joiners could be admitted, and none could open the connections for its copy.
   */
  private static final int DESCRIPTORS_PER_JOINER = 8;

  private static final long RESERVATION_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final long REFUSAL_VALIDITY_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** When each joiner's control connection was admitted. */
  private final Map<Channel, Long> admissionNanos = new LinkedHashMap<>();

  private final Map<Address, Long> refusalNanos = new ConcurrentHashMap<>();
  private volatile BooleanSupplier isJoiner = () -> false;
  private DescriptorReserve reserve = DescriptorReserve.createForProcess();

  void setJoinerCheck(BooleanSupplier check) {
    isJoiner = check;
  }

  synchronized void setReserve(DescriptorReserve newReserve) {
    reserve = newReserve;
  }

  boolean isJoiner() {
    return isJoiner.getAsBoolean();
  }

  /** A node that is a joiner itself admits all, because no write depends on it. */
  boolean tryAdmitJoiner(Channel channel, TrafficClass trafficClass) {
    return isJoiner() || tryReserveDescriptors(channel, trafficClass == TrafficClass.CONTROL);
  }

  void recordRefusal(Address address) {
    refusalNanos.put(address, System.nanoTime());
  }

  Optional<String> findRecentRefusal() {
    long nowNanos = System.nanoTime();
    refusalNanos.values().removeIf(nanos -> nowNanos - nanos > REFUSAL_VALIDITY_NANOS);
    return refusalNanos.keySet().stream()
        .filter(_ -> isJoiner())
        .findFirst()
        .map(JoinerAdmission::describeRefusal);
  }

  static String describeRefusal(Address address) {
    return "the node at address="
        + address
        + " has too few free file descriptors for a joiner; raise its 'ulimit -n'";
  }

  private synchronized boolean tryReserveDescriptors(Channel channel, boolean isControl) {
    if (!isControl) {
      return reserve.tryAdmitConnection(MIN_FREE_COUNT);
    }
    long nowNanos = System.nanoTime();
    admissionNanos
        .entrySet()
        .removeIf(
            entry -> !entry.getKey().isOpen() || nowNanos - entry.getValue() > RESERVATION_NANOS);
    boolean isAdmitted =
        reserve.tryAdmitConnection(
            MIN_FREE_COUNT + DESCRIPTORS_PER_JOINER * (admissionNanos.size() + 1L));
    if (isAdmitted) {
      admissionNanos.put(channel, nowNanos);
    }
    return isAdmitted;
  }
}
