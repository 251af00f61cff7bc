package io.turnstile.testing.defect;

import static io.turnstile.testing.defect.SourceEdit.insertAfter;
import static io.turnstile.testing.defect.SourceEdit.replace;

import java.nio.file.Path;
import java.util.List;

/**
 * A build with one more cluster version than the product, for tests of upgrades. It always sends a
 * new field in every reply to commits and in the membership view. Behind the gate it writes batches
 * in a format that the product cannot read.
 */
public final class NextRelease {
  public static final String NAME = "next";

  static final List<SourceEdit> EDITS =
      List.of(
          replace("Release", "public static final Release CURRENT", "static final Release BASE"),
          replace(
              "Release",
              "public boolean supports(",
              """
              public static final Release CURRENT =
                  new Release("next", BASE.maxVersion, new ClusterVersion(BASE.maxVersion.number() + 1));
              public boolean supports(
              """),
          replace(
              "CommitProtocol",
              "long earlyPosition, List<Integer> followerNodeIds) {",
              """
              long earlyPosition, List<Integer> followerNodeIds, String addedField) {
                public Progress(long committedPosition, long earlyPosition, List<Integer> nodeIds) {
                  this(committedPosition, earlyPosition, nodeIds, "added");
                }
              """),
          replace(
              "NodeDescriptor",
              "long memoryBytes, int processorCount) {",
              """
              long memoryBytes, int processorCount, java.util.List<Long> addedField) {
                public VoterProfile(boolean canVote, long memoryBytes, int processorCount) {
                  this(canVote, memoryBytes, processorCount, java.util.List.of(memoryBytes));
                }
              """),
          replace("Batch", "version > FORMAT_VERSION", "version > FORMAT_VERSION + 1"),
          replace(
              "Batch",
              "term = reader.readLong();",
              "term = version > FORMAT_VERSION ? ~reader.readLong() : reader.readLong();"),
          insertAfter("BatchBuilder", "final class BatchBuilder {", "public boolean isNextFormat;"),
          replace(
              "BatchBuilder",
              "header.writeByte(Batch.FORMAT_VERSION);",
              "header.writeByte(Batch.FORMAT_VERSION + (isNextFormat ? 1 : 0));"),
          replace(
              "BatchBuilder",
              "header.writeLong(term);",
              "header.writeLong(isNextFormat ? ~term : term);"),
          insertAfter(
              "GroupCommit", "final class GroupCommit {", "io.turnstile.runtime.VersionGate gate;"),
          replace(
              "GroupCommit",
              "Batch batch = openBatch.buildAndClear(",
              """
              openBatch.isNextFormat = gate.isActive(gate.getRelease().maxVersion());
              Batch batch = openBatch.buildAndClear(
              """),
          insertAfter(
              "LeaderTerm", "this::fillBatch);", "groupCommit.gate = dependencies.versionGate();"));

  private NextRelease() {}

  /** Writes below {@code directory}, and returns the JVM option with which a process runs it. */
  public static String compileToJavaOption(Path directory) {
    return DefectiveBuild.compile(EDITS, directory).createJavaOption();
  }
}
