package io.turnstile.sql.access;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A role. Declaration order is the format.
 *
 * @param verifier the password, in the format of {@link ScramVerifier}
 * @param validUntil the {@code timestamptz} from which the password is refused
 * @param memberships the roles that this one is a direct member of
 * @param settings the defaults of its sessions
 */
public record RoleDefinition(
    String name,
    long oid,
    List<Attribute> attributes,
    Optional<String> verifier,
    Optional<Long> validUntil,
    List<Membership> memberships,
    List<Setting> settings) {
  /** An option of {@code CREATE ROLE}, by its keyword. The ordinal is part of the format. */
  public enum Attribute {
    SUPERUSER,
    INHERIT,
    CREATEROLE,
    CREATEDB,
    LOGIN,
    REPLICATION,
    BYPASSRLS
  }

  /** The membership in {@code roleName}. */
  public record Membership(String roleName, boolean hasAdminOption) {}

  /** The result of {@code ALTER ROLE ... SET}. */
  public record Setting(String name, String value) {}

  public static RoleDefinition create(String name, long oid, Attribute... attributes) {
    return new RoleDefinition(
        name, oid, List.of(attributes), Optional.empty(), Optional.empty(), List.of(), List.of());
  }

  public boolean hasAttribute(Attribute attribute) {
    return attributes.contains(attribute);
  }

  public RoleDefinition withName(String newName) {
    return new RoleDefinition(
        newName, oid, attributes, verifier, validUntil, memberships, settings);
  }

  public RoleDefinition withMemberships(List<Membership> newMemberships) {
    return new RoleDefinition(
        name, oid, attributes, verifier, validUntil, newMemberships, settings);
  }

  RoleDefinition withMembershipsIn(String... roleNames) {
    return withMemberships(
        Stream.of(roleNames).map(roleName -> new Membership(roleName, false)).toList());
  }

  public RoleDefinition withSettings(List<Setting> newSettings) {
    return new RoleDefinition(
        name, oid, attributes, verifier, validUntil, memberships, newSettings);
  }

  /** Omits the verifier, which no log may show. */
  @Override
  public String toString() {
    return "role " + name;
  }
}
