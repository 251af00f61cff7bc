package io.turnstile.snapshot.fetch;

import io.turnstile.snapshot.SnapshotProtocol.LinkLoad;
import io.turnstile.snapshot.TransferContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A receiver's links, by node ID, which all its downloads share. */
final class Links {
  private final TransferContext context;
  private final Map<Integer, Link> links = new TreeMap<>();
  private final Map<Integer, LinkProbe> probes = new TreeMap<>();

  Links(TransferContext context) {
    this.context = context;
  }

  Link getLink(int nodeId) {
    return links.computeIfAbsent(nodeId, _ -> new Link(context.getNowNanos()));
  }

  /** Returns the probe of the links to all nodes but {@code sourceNodeId}. */
  LinkProbe getProbe(int sourceNodeId) {
    return probes.computeIfAbsent(sourceNodeId, _ -> new LinkProbe(context));
  }

  List<LinkLoad> listLoads() {
    List<LinkLoad> loads = new ArrayList<>();
    links.forEach(
        (nodeId, link) -> {
          if (link.getRequestCount() > 0) {
            loads.add(new LinkLoad(nodeId, link.getRequestCount()));
          }
        });
    return loads;
  }

  List<Integer> listExcludedNodeIds(int sourceNodeId) {
    long nowNanos = context.getNowNanos();
    List<Integer> nodeIds = new ArrayList<>();
    links.forEach(
        (nodeId, link) -> {
          if (!(nodeId == sourceNodeId
              ? link.isHealthyAsSource(nowNanos)
              : link.isHealthy(nowNanos))) {
            nodeIds.add(nodeId);
          }
        });
    return nodeIds;
  }
}
