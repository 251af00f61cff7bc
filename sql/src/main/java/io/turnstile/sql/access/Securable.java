package io.turnstile.sql.access;

import io.turnstile.sql.catalog.Schema;
import io.turnstile.sql.catalog.SchemaObject;
import io.turnstile.sql.catalog.SequenceDefinition;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.catalog.ViewDefinition;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Set;

/** An object that has an owner and privileges. Only messages use {@code name}. */
public record Securable(Kind kind, long id, String name) {
  public static final Securable DATABASE = new Securable(Kind.DATABASE, 1, "turnstile");

  /** The ordinal is part of the format. */
  public enum Kind {
    TABLE,
    VIEW,
    SEQUENCE,
    TYPE,
    SCHEMA,
    DATABASE;

    public String getKeyword() {
      return name().toLowerCase(Locale.ROOT);
    }

    public Set<Privilege> listPrivileges() {
      return switch (this) {
        case TABLE, VIEW -> EnumSet.range(Privilege.INSERT, Privilege.TRIGGER);
        case SEQUENCE -> EnumSet.of(Privilege.SELECT, Privilege.UPDATE, Privilege.USAGE);
        case TYPE -> EnumSet.of(Privilege.USAGE);
        case SCHEMA -> EnumSet.of(Privilege.USAGE, Privilege.CREATE);
        case DATABASE -> EnumSet.range(Privilege.CREATE, Privilege.CONNECT);
      };
    }
  }

  public static Securable of(SchemaObject object) {
    Kind kind =
        object instanceof TableDefinition
            ? Kind.TABLE
            : object instanceof ViewDefinition
                ? Kind.VIEW
                : object instanceof SequenceDefinition ? Kind.SEQUENCE : Kind.TYPE;
    return new Securable(kind, object.id(), object.fullName().name());
  }

  public static Securable of(Schema schema) {
    return new Securable(Kind.SCHEMA, schema.id(), schema.name());
  }

  @Override
  public String toString() {
    return kind.getKeyword() + " " + name;
  }
}
