package io.turnstile.backup;

import io.turnstile.log.LogPosition;
import io.turnstile.log.Terms;
import io.turnstile.runtime.Futures;
import io.turnstile.server.backup.BackupProtocol;
import io.turnstile.server.backup.BackupProtocol.LogDescription;
import io.turnstile.transport.Address;
import io.turnstile.transport.Network;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tells every member an archive's progress, and so learns which logs they have. Thread-safe. */
final class ArchiveSources {
  private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration SOURCE_CHECK_INTERVAL = Duration.ofMillis(250);

  /** A member that answered its last report. */
  record Source(Address address, LogDescription log) {
    LogPosition getStart() {
      return log.bounds().start().position();
    }

    LogPosition getEnd() {
      return log.bounds().end().position();
    }

    long getRecoveryCount() {
      return Terms.getRecoveryCount(log.term());
    }
  }

  /**
   * The members at one moment.
   *
   * @param sources the members that follow the newest history
   * @param unreachableAddresses the members that did not answer their last report
   * @param outdatedSources the members that answered, but whose log lacks the newest recovery
   */
  record Snapshot(
      List<Source> sources, List<Address> unreachableAddresses, List<Source> outdatedSources) {}

  private final Network network;
  private final Map<Address, CompletableFuture<?>> calls = new HashMap<>();

  /** Also written by the network's threads. */
  private final Map<Address, Source> sources = new ConcurrentHashMap<>();

  /** The members that have failed their last report, or are down and have had none. */
  private final Set<Address> silentAddresses = ConcurrentHashMap.newKeySet();

  private List<Address> memberAddresses;
  private BackupProtocol.@Nullable ArchiveProgress lastProgress;
  private long lastReportNanos;
  private volatile String lastFailure = "";

  ArchiveSources(Network network, List<Address> memberAddresses) {
    this.network = network;
    this.memberAddresses = memberAddresses;
  }

  /** Completes when every member has answered or failed. One with a pending call gets no other. */
  synchronized CompletableFuture<Void> reportProgress(BackupProtocol.ArchiveProgress progress) {
    lastProgress = progress;
    lastReportNanos = System.nanoTime();
    listSources().stream()
        .filter(source -> !source.log().memberAddresses().isEmpty())
        .max(Comparator.comparing(Source::getEnd))
        .ifPresent(source -> memberAddresses = source.log().memberAddresses());
    sources.keySet().retainAll(memberAddresses);
    calls.values().removeIf(CompletableFuture::isDone);
    for (Address address : memberAddresses) {
      var _ =
          calls.computeIfAbsent(
              address,
              _ ->
                  network
                      .call(address, BackupProtocol.REPORT_ARCHIVE, progress, REPORT_TIMEOUT)
                      .handle(
                          (log, failure) -> {
                            if (failure == null) {
                              silentAddresses.remove(address);
                              return sources.put(address, new Source(address, log));
                            }
                            silentAddresses.add(address);
                            lastFailure =
                                String.valueOf(Futures.unwrapFailure(failure).getMessage());
                            return sources.remove(address);
                          }));
    }
    return CompletableFuture.allOf(calls.values().toArray(CompletableFuture<?>[]::new));
  }

  void markSilent(List<Address> addresses) {
    silentAddresses.addAll(addresses);
  }

  /** Waits for the pending reports, except those to silent members. */
  void waitForAnsweringMembers() {
    Map<Address, CompletableFuture<?>> pendingCalls;
    synchronized (this) {
      pendingCalls = new HashMap<>(calls);
    }
    pendingCalls.keySet().removeAll(silentAddresses);
    pendingCalls.values().forEach(CompletableFuture::join);
  }

  /**
   * Waits for {@code response}, but only until {@code source} fails to answer a report while
   * another member does.
   *
   * @throws CompletionException if the call fails or is abandoned
   */
  <T> T waitForResponse(Source source, CompletableFuture<T> response) {
    return waitForResponse(source, response, () -> false);
  }

  /** Also abandons the call once {@code hasBetterSource} returns true. */
  <T> T waitForResponse(
      Source source, CompletableFuture<T> response, BooleanSupplier hasBetterSource) {
    while (!response
        .handle((_, _) -> true)
        .completeOnTimeout(false, SOURCE_CHECK_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)
        .join()) {
      if (!sources.containsKey(source.address()) && !sources.isEmpty()) {
        throw new CompletionException(
            new TimeoutException("address=" + source.address() + " has stopped answering"));
      }
      if (hasBetterSource.getAsBoolean()) {
        throw new CompletionException(
            new TimeoutException("address=" + source.address() + " again does not send its log"));
      }
    }
    return response.join();
  }

  /**
   * Repeats the last report if it is older than {@code maxAge}, so that {@code log release} keeps
   * an archive whose writer is blocked.
   */
  synchronized void repeatReport(Duration maxAge) {
    if (lastProgress != null && System.nanoTime() - lastReportNanos >= maxAge.toNanos()) {
      var _ = reportProgress(lastProgress);
    }
  }

  synchronized void addMemberAddresses(List<Address> addresses) {
    memberAddresses =
        Stream.concat(memberAddresses.stream(), addresses.stream()).distinct().toList();
  }

  /** Returns the message of the last report that failed, or the empty string. */
  String getLastFailure() {
    return lastFailure;
  }

  /** Returns the members that follow the newest history. */
  List<Source> listSources() {
    return takeSnapshot().sources();
  }

  synchronized Snapshot takeSnapshot() {
    Map<Address, Source> all = Map.copyOf(sources);
    long recoveryCount = all.values().stream().mapToLong(Source::getRecoveryCount).max().orElse(0);
    return new Snapshot(
        all.values().stream().filter(source -> source.getRecoveryCount() == recoveryCount).toList(),
        memberAddresses.stream().filter(address -> !all.containsKey(address)).toList(),
        all.values().stream().filter(source -> source.getRecoveryCount() < recoveryCount).toList());
  }

  /** Omits {@code source} until it answers another report. */
  void skipSource(Source source) {
    sources.remove(source.address());
  }
}
