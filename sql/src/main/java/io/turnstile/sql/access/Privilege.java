package io.turnstile.sql.access;

import java.util.Arrays;
import java.util.Collections;
import java.util.EnumSet;
import java.util.Optional;
import java.util.Set;

/** A privilege on an object. The ordinal is part of the format, and orders an ACL's letters. */
public enum Privilege {
  INSERT('a'),
  SELECT('r'),
  UPDATE('w'),
  DELETE('d'),
  TRUNCATE('D'),
  REFERENCES('x'),
  TRIGGER('t'),
  EXECUTE('X'),
  USAGE('U'),
  CREATE('C'),
  TEMPORARY('T'),
  CONNECT('c');

  public static final Set<Privilege> OF_COLUMNS =
      Collections.unmodifiableSet(EnumSet.of(INSERT, SELECT, UPDATE, REFERENCES));

  private final char code;

  Privilege(char code) {
    this.code = code;
  }

  public static Optional<Privilege> findByName(String name) {
    return Arrays.stream(values())
        .filter(
            privilege ->
                privilege.name().equalsIgnoreCase(name)
                    || (privilege == TEMPORARY && name.equalsIgnoreCase("temp")))
        .findAny();
  }

  /** Returns its letter in an ACL. */
  public char getCode() {
    return code;
  }
}
