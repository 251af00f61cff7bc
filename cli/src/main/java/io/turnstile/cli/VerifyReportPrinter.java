package io.turnstile.cli;

import io.turnstile.server.verify.VerifyReport;
import io.turnstile.server.verify.VerifyReport.IndexResult;
import io.turnstile.server.verify.VerifyReport.KeyCounts;
import io.turnstile.server.verify.VerifyReport.NodeResult;
import io.turnstile.server.verify.VerifyReport.OpenDisputes;
import io.turnstile.server.verify.VerifyReport.Outcome;
import io.turnstile.server.verify.VerifyReport.UndecidedKey;
import java.util.ArrayList;
import java.util.List;

/** Renders the text output of {@code turnstile verify}. */
final class VerifyReportPrinter {
  private VerifyReportPrinter() {}

  static String renderReport(VerifyReport report) {
    List<String> lines = new ArrayList<>();
    lines.add(
        renderNodes(report.nodes())
            + report.countNodes(Outcome.MATCHES)
            + " of "
            + report.nodes().size()
            + " nodes match at position "
            + report.barrierPosition()
            + (report.isLimitedToDisputes() ? ", in the disputed keys" : ""));
    KeyCounts keys = report.keys();
    if (keys.differingCount() > 0) {
      lines.add(
          "Keys that differed: %d. Repaired from the log: %d. Taken from the chosen node: %d."
              .formatted(keys.differingCount(), keys.repairedCount(), keys.chosenCount()));
    }
    report.indexes().forEach(index -> lines.add(renderIndex(index)));
    addDisputes(lines, report.disputes());
    return String.join("\n", lines);
  }

  private static String renderNodes(List<NodeResult> nodes) {
    var table = new TextTable("NODE", "RESULT", "ENTRIES", "LOGICAL SIZE", "HASH", "NOTE");
    for (NodeResult node : nodes) {
      if (node.outcome() == Outcome.NOT_VERIFIED) {
        table.addRow(node.nodeId(), node.outcome(), "-", "-", "-", node.error());
        continue;
      }
      List<String> notes = new ArrayList<>();
      if (!node.differingShards().isEmpty()) {
        notes.add("shards " + node.differingShards());
      }
      if (node.wrongKeyCount() > 0) {
        notes.add("keys corrected: " + node.wrongKeyCount());
      }
      table.addRow(
          node.nodeId(),
          node.outcome(),
          node.entryCount(),
          Units.formatSize(node.logicalBytes()),
          node.hash(),
          String.join("; ", notes));
    }
    return table.render();
  }

  private static String renderIndex(IndexResult index) {
    if (!index.error().isEmpty()) {
      return "The indexes%s were not checked: %s"
          .formatted(
              index.tableName().isEmpty() ? "" : " of table " + index.tableName(), index.error());
    }
    return "Index %s contradicted table %s. Missing entries: %d. Extra entries: %d%s. %s"
        .formatted(
            index.indexName(),
            index.tableName(),
            index.missingEntryCount(),
            index.extraEntryCount(),
            index.isTruncated() ? ", and there are more" : "",
            index.isRepaired()
                ? "The log has repaired that."
                : "Check the table's rows, drop and create the index, and run verify again.");
  }

  private static void addDisputes(List<String> lines, OpenDisputes disputes) {
    if (disputes.hasRefusedKeys()) {
      int rangeCount = disputes.differingRangeCount() + disputes.indexRangeCount();
      lines.add("Keys and ranges that all nodes refuse with XX001: " + rangeCount);
      disputes.refusedRanges().forEach(range -> lines.add("  " + range));
      if (rangeCount > disputes.refusedRanges().size()) {
        lines.add("  ...");
      }
    }
    for (UndecidedKey key : disputes.undecidedKeys()) {
      lines.add("No log has the last write of " + key.key());
      key.versions()
          .forEach(version -> lines.add("  nodes " + version.nodeIds() + ": " + version.value()));
    }
    if (disputes.differingRangeCount() > 0) {
      lines.add(
          "Decide with 'turnstile verify --archive DIR' or 'turnstile verify --keep-node ID'. The majority can be wrong.");
    }
    if (!disputes.uncomparedNodeIds().isEmpty()) {
      lines.add(
          "Nodes %s refuse all reads until a verify has compared them. They start one when they return."
              .formatted(disputes.uncomparedNodeIds()));
    }
  }
}
