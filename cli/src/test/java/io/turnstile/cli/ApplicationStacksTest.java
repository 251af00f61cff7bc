package io.turnstile.cli;

import static io.turnstile.cli.ClientCluster.SCRIPT_DIRECTORY;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.server.SecretsDirectory;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Unmodified frameworks with their default settings. Each migrates twice, inspects the schema and
 * sells seats concurrently. {@code .ci/run} installs them.
 */
final class ApplicationStacksTest {
  private ClientCluster clients;

  @BeforeEach
  void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    clients = new ClientCluster(directory);
  }

  @AfterEach
  void stopCluster() {
    clients.getCluster().close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"check_asyncpg.py", "check_sqlalchemy.py", "django_sale/check_django.py"})
  void pythonApplicationWorks(String scriptName) throws Exception {
    TestCluster.requireProgram("/usr/bin/python3 -c 'import alembic, asyncpg, django, psycopg2'");
    assertThat(
            clients.runSuccessfully(
                "/usr/bin/python3", SCRIPT_DIRECTORY.resolve(scriptName).toString()))
        .contains("passed");
  }

  @ParameterizedTest
  @ValueSource(strings = {"typeorm", "drizzle", "kysely"})
  void nodeOrmMigratesAndQueries(String ormName) throws Exception {
    TestCluster.requireProgram("test -d " + SCRIPT_DIRECTORY.resolve("node_modules/typeorm"));
    assertThat(clients.runSuccessfully("node", SCRIPT_DIRECTORY + "/check_node_orms.js", ormName))
        .contains("passed");
  }

  @Test
  void activeRecordMigratesAndReloadsItsSchema() throws Exception {
    TestCluster.requireProgram("ruby -r active_record -r pg -e ''");
    assertThat(clients.runSuccessfully("ruby", SCRIPT_DIRECTORY + "/check_active_record.rb"))
        .contains("passed");
  }

  @Test
  void springBootWithHibernateAndFlywayWorks() throws Exception {
    Path project = SCRIPT_DIRECTORY.resolve("spring");
    clients.runSuccessfully(
        "mvn", "--batch-mode", "--quiet", "--file", project.toString(), "package");
    LocalCluster cluster = clients.getCluster();

    String output =
        clients.runSuccessfully(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-jar",
            project.resolve("target/box-office.jar").toString(),
            "--spring.datasource.url="
                + clients.formatUrl(cluster.getNode(1).getSqlAddress().toString()),
            "--spring.datasource.username=" + SecretsDirectory.ADMIN_USER,
            "--spring.datasource.password=${PGPASSWORD}",
            "--spring.jpa.hibernate.ddl-auto=validate");
    assertThat(output).contains("passed");
  }
}
