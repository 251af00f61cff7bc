package io.turnstile.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * Generates a table whose stored generated values differ from what their expressions give now, and
 * then schema changes and writes, each followed by queries of the table and its index.
 */
final class GeneratedColumnGenerator {
  private static final int STEP_COUNT = 10;
  private static final List<String> STEPS =
      List.of(
          "ALTER TABLE t ALTER share TYPE numeric(12,4)",
          "ALTER TABLE t ALTER share TYPE numeric",
          "ALTER TABLE t ALTER share TYPE numeric(9,1)",
          "ALTER TABLE t ALTER half TYPE numeric",
          "ALTER TABLE t ALTER note TYPE varchar(9)",
          "ALTER TABLE t ADD CHECK (share > 0.333)",
          "ALTER TABLE t ADD CHECK (share = round(share, 2))",
          "ALTER TABLE t ALTER share SET NOT NULL",
          "ALTER TABLE t ADD COLUMN number serial",
          "ALTER TABLE t ADD COLUMN twice numeric GENERATED ALWAYS AS (total * 2) STORED",
          "ALTER TABLE t ADD PRIMARY KEY (id)",
          "ALTER TABLE t DROP CONSTRAINT t_pkey",
          "ALTER TABLE child ADD FOREIGN KEY (share) REFERENCES t (share)",
          "ALTER TABLE t ADD FOREIGN KEY (share) REFERENCES child (share)",
          "UPDATE t SET note = 'changed'",
          "UPDATE t SET total = total WHERE id = 2",
          "UPDATE t SET weight = weight + 2 WHERE id = 1",
          "UPDATE t SET share = DEFAULT WHERE id = 1",
          "INSERT INTO t (id, total) VALUES (1, 7) ON CONFLICT (id) DO UPDATE SET note = 'upsert'",
          "INSERT INTO t (id, total) VALUES (2, 8) ON CONFLICT (id) DO UPDATE SET total = 8",
          "DELETE FROM t WHERE id = 3");

  private final Random random;

  GeneratedColumnGenerator(long seed) {
    random = new Random(seed);
  }

  List<String> generateScenario() {
    List<String> statements =
        new ArrayList<>(
            List.of(
                """
                CREATE TABLE t (id int UNIQUE, total numeric, weight numeric DEFAULT 1, note text,
                  share numeric(8,2) GENERATED ALWAYS AS (total / 3) STORED UNIQUE,
                  half numeric(8,0) GENERATED ALWAYS AS (weight / 2) STORED)""",
                "INSERT INTO t (id, total) VALUES (1, 1), (2, 2), (3, 4)",
                "CREATE TABLE child (share numeric UNIQUE)",
                "INSERT INTO child SELECT share FROM t",
                STEPS.get(random.nextInt(2))));
    for (int i = 0; i < STEP_COUNT; i++) {
      statements.add(STEPS.get(random.nextInt(STEPS.size())));
      statements.add("SELECT id, total, weight, note, share, half FROM t");
      statements.add("SELECT share FROM t WHERE share > 0 ORDER BY share");
    }
    statements.add("DROP TABLE t, child");
    return statements;
  }
}
