package io.turnstile.storage;

import io.turnstile.runtime.Clock;
import io.turnstile.runtime.Disk;
import io.turnstile.runtime.DiskFile;
import io.turnstile.runtime.Environment;
import java.nio.file.Path;
import java.util.List;

/** What the classes that manage a store's files have in common. Methods block. */
record FileContext(Environment environment, ShardEngine.Factory engineFactory, StoreTuning tuning) {
  Disk disk() {
    return environment.getDisk();
  }

  Clock clock() {
    return environment.getClock();
  }

  FileDigest computeDigest(Path path) {
    return FileDigest.compute(disk(), path, tuning.checksumSegmentBytes());
  }

  FileDigest computeUncachedDigest(Path path) {
    return FileDigest.compute(disk(), path, tuning.checksumSegmentBytes(), /* isUncached= */ true);
  }

  void syncFile(Path path) {
    try (DiskFile file = disk().openForReading(path)) {
      file.sync();
    }
  }

  /** Returns the names of the table files in {@code directory}, live or not. */
  List<String> listTableFiles(Path directory) {
    return disk().listDirectory(directory).stream()
        .map(path -> String.valueOf(path.getFileName()))
        .filter(engineFactory::isTableFile)
        .toList();
  }
}
