package io.turnstile.sql.access;

import java.util.Arrays;
import java.util.Optional;

/**
 * What a user of the users file may do. An administrator has every role, and every role can read.
 */
public enum FileRole {
  /** Also changes the schema. */
  ADMIN("admin"),
  /** Also writes and locks rows, and advances sequences. */
  READ_WRITE("read-write"),
  READ_ONLY("read-only"),
  /** Also uses replication slots, which read every published change and keep log. */
  REPLICATION("replication");

  private final String displayName;

  FileRole(String displayName) {
    this.displayName = displayName;
  }

  public static Optional<FileRole> findByName(String displayName) {
    return Arrays.stream(values()).filter(role -> role.displayName.equals(displayName)).findFirst();
  }

  public String getDisplayName() {
    return displayName;
  }

  public boolean includes(FileRole other) {
    return this == other || this == ADMIN || other == READ_ONLY;
  }
}
