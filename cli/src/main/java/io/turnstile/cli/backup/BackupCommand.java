package io.turnstile.cli.backup;

import io.turnstile.backup.BackupManifest;
import io.turnstile.backup.BackupUploader;
import io.turnstile.backup.BackupWriter;
import io.turnstile.backup.StorageLocation;
import io.turnstile.cli.EndpointOptions;
import io.turnstile.cli.ExitCode;
import io.turnstile.cli.OptionDefaults;
import io.turnstile.cli.Options;
import io.turnstile.cli.Units;
import io.turnstile.snapshot.CopyProgress;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code turnstile backup}. */
@Command(
    name = "backup",
    description = {
      "Copy all data at one barrier from a serving node, while writes continue.",
      "Connects to the peer addresses, so --secrets-dir needs backup.crt and backup.key as well as ca.crt and pgpass."
    },
    defaultValueProvider = OptionDefaults.class)
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class BackupCommand implements Callable<Integer> {
  private static final long MIN_BYTES_PER_SECOND = 1 << 10;

  @Spec private CommandSpec spec;
  @Mixin private EndpointOptions endpoints;

  @Option(
      names = "--output",
      required = true,
      paramLabel = "LOCATION",
      description =
          "A new or empty directory, that of an interrupted backup, which is continued, or s3://BUCKET/PREFIX.")
  private StorageLocation output;

  @Option(
      names = "--base",
      paramLabel = "DIRECTORY",
      description =
          "An earlier backup on the same file system. Its unchanged files are linked, not fetched.")
  private Optional<Path> baseDirectory = Optional.empty();

  @Option(
      names = "--max-rate",
      paramLabel = "SIZE",
      converter = Units.SizeConverter.class,
      description = "Limit of the copied shard bytes per second. Default: none.")
  private Optional<Long> maxBytesPerSecond = Optional.empty();

  @Override
  public Integer call() throws IOException {
    maxBytesPerSecond.ifPresent(
        rate -> Options.checkRange("--max-rate", rate, MIN_BYTES_PER_SECOND, Long.MAX_VALUE));
    if (baseDirectory.isPresent() && output instanceof StorageLocation.Bucket) {
      throw Options.createUsageError("--base needs a directory as --output");
    }
    PrintWriter errorOutput = spec.commandLine().getErr();
    var listener =
        new BackupWriter.Listener() {
          @Override
          public void onShardCopied(
              int copiedCount, int shardCount, CopyProgress.Summary progress) {
            errorOutput.println(
                "Copied shard %d of %d; %s fetched, %s reused"
                    .formatted(
                        copiedCount,
                        shardCount,
                        Units.formatSize(progress.receivedBytes()),
                        Units.formatSize(progress.reusedBytes())));
          }

          @Override
          public void onDescriptorShortage() {
            errorOutput.println(
                "Too few file descriptors for all shards: --output also holds the log until the backup ends. A higher 'ulimit -n' avoids that");
          }
        };
    OptionalLong rateLimit = maxBytesPerSecond.map(OptionalLong::of).orElse(OptionalLong.empty());
    BackupManifest manifest =
        output instanceof StorageLocation.Bucket bucket
            ? BackupUploader.uploadBackup(endpoints, bucket, rateLimit, listener)
            : BackupWriter.writeBackup(
                endpoints, output.path(), baseDirectory, rateLimit, listener);
    spec.commandLine()
        .getOut()
        .println(
            "Backed up cluster "
                + manifest.clusterId()
                + " at position "
                + manifest.position()
                + ": "
                + Units.formatSize(manifest.sumFileBytes())
                + " in "
                + output);
    return ExitCode.SUCCESS;
  }
}
