package io.turnstile.backup;

import io.turnstile.runtime.Disk;
import io.turnstile.runtime.SystemDisk;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Where a backup or an archive is stored. {@code toString} returns it as an option's value. */
public sealed interface StorageLocation {
  /** Returns the location's directory on {@link #openDisk}. */
  Path path();

  Disk openDisk();

  /** A directory on a mounted file system. */
  record Directory(Path path) implements StorageLocation {
    @Override
    public Disk openDisk() {
      return new SystemDisk();
    }

    @Override
    public String toString() {
      return path.toString();
    }
  }

  /** A key prefix on S3-compatible storage; {@code path} is {@code /BUCKET/PREFIX}. */
  record Bucket(Path path) implements StorageLocation {
    public static final String SCHEME = "s3://";

    private static final Pattern URL =
        Pattern.compile(
            SCHEME + "([a-z0-9][a-z0-9.-]{1,61}[a-z0-9](/(?!\\.+(/|$))[\\w.=+:-]+)*)/?");

    /** The exception's message omits {@code url}, which may have credentials. */
    public static Bucket parse(String url) {
      Matcher matcher = URL.matcher(url);
      if (!matcher.matches()) {
        throw new IllegalArgumentException(
            "expected s3://BUCKET/PREFIX, without credentials, a port or a query; the names in PREFIX may have letters, digits and _.=+:-");
      }
      return new Bucket(Path.of("/", matcher.group(1)));
    }

    /** Takes the endpoint, the region and the credentials from the process's environment. */
    @Override
    public ObjectDisk openDisk() {
      return new ObjectDisk(S3ObjectStore.connect(path.getName(0).toString(), System.getenv()));
    }

    @Override
    public String toString() {
      return SCHEME + path.toString().substring(1);
    }
  }
}
