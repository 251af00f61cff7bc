package io.turnstile.sql.session;

import java.util.Arrays;
import java.util.Optional;

/** What a user may do. An administrator has every role, and every role can read. */
public enum Role {
  /** Also changes the schema. */
  ADMIN("admin"),
  /** Also writes and locks rows, and advances sequences. */
  READ_WRITE("read-write"),
  READ_ONLY("read-only"),
  /** Also uses replication slots, which read every published change and keep log. */
  REPLICATION("replication");

  private final String displayName;

  Role(String displayName) {
    this.displayName = displayName;
  }

  public static Optional<Role> findByName(String displayName) {
    return Arrays.stream(values()).filter(role -> role.displayName.equals(displayName)).findFirst();
  }

  public String getDisplayName() {
    return displayName;
  }

  public boolean includes(Role other) {
    return this == other || this == ADMIN || other == READ_ONLY;
  }
}
