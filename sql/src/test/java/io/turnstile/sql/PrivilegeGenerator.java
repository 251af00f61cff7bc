package io.turnstile.sql;

import java.util.List;
import java.util.Random;

/** Random changes of privileges, between few distinct statements whose plans all roles share. */
final class PrivilegeGenerator {
  private static final List<String> ROLES = List.of("first", "second", "third");

  private static final List<String> USES =
      List.of(
          "SELECT count(*) FROM t",
          "SELECT count(a) FROM s.t",
          "SELECT count(b) FROM s.t",
          "SELECT count(a) FROM s.v",
          "SELECT count(*) FROM s.v WHERE b = 0",
          "INSERT INTO s.t (a) VALUES (1)",
          "INSERT INTO s.t (id, b) VALUES (0, 1)",
          "UPDATE s.t SET a = 2",
          "UPDATE s.t SET b = a",
          "DELETE FROM s.t WHERE b = 1",
          "SELECT 1 FROM s.t FOR UPDATE",
          "SELECT nextval('s.t_id_seq') > 0",
          "COMMENT ON TABLE s.t IS NULL");

  private final Random random;

  PrivilegeGenerator(long seed) {
    random = new Random(seed);
  }

  List<String> generateSchema() {
    return List.of(
        "CREATE ROLE first; CREATE ROLE second; CREATE ROLE third",
        "CREATE SCHEMA s; GRANT ALL ON SCHEMA s TO first, second",
        "CREATE TABLE s.t (id serial, a int, b int); ALTER TABLE s.t OWNER TO first",
        "CREATE VIEW s.v AS SELECT a, b FROM s.t; ALTER VIEW s.v OWNER TO second",
        "CREATE TABLE public.t (); GRANT SELECT ON t TO PUBLIC",
        "SET search_path = s, public");
  }

  /** Returns the choice of a role, and a statement. */
  List<String> generateStep() {
    return switch (random.nextInt(8)) {
      case 0 -> List.of("RESET ROLE", generateRoleChange());
      case 1, 2 -> List.of("RESET ROLE", generatePrivilegeChange());
      default -> List.of("SET ROLE " + choose(ROLES), choose(USES));
    };
  }

  private String generateRoleChange() {
    return choose(
            List.of(
                "GRANT %s TO %s",
                "REVOKE %s FROM %s",
                "ALTER ROLE %s NOINHERIT",
                "ALTER ROLE %s INHERIT",
                "ALTER TABLE s.t OWNER TO %s",
                "ALTER VIEW s.v OWNER TO %s",
                "GRANT pg_read_all_data TO %s",
                "REVOKE pg_read_all_data FROM %s"))
        .formatted(choose(ROLES), choose(ROLES));
  }

  private String generatePrivilegeChange() {
    String privileges =
        choose(
            List.of(
                "SELECT ON s.t",
                "SELECT (a) ON s.t",
                "SELECT (b), UPDATE (a) ON s.t",
                "INSERT (a) ON s.t",
                "INSERT, UPDATE, DELETE ON s.t",
                "ALL ON s.t",
                "ALL (b) ON s.t",
                "SELECT ON s.v",
                "SELECT (a) ON s.v",
                "USAGE ON SEQUENCE s.t_id_seq",
                "USAGE ON SCHEMA s"));
    String grantee = random.nextInt(5) == 0 ? "PUBLIC" : choose(ROLES);
    return (random.nextInt(3) == 0 ? "REVOKE %s FROM %s" : "GRANT %s TO %s")
        .formatted(privileges, grantee);
  }

  private String choose(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
