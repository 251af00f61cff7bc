package io.turnstile.cli;

import static io.turnstile.cli.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.cli.LocalCluster.NodeOptions;
import io.turnstile.cli.bench.LocalDeployment;
import io.turnstile.server.NodeStatus;
import io.turnstile.server.SecretsGenerator;
import io.turnstile.sql.access.FileRole;
import io.turnstile.workload.Queries;
import io.turnstile.workload.sale.SaleLayout;
import io.turnstile.workload.sale.SaleLoader;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import tools.jackson.databind.json.JsonMapper;

/** Needs {@code chromedriver} and Chromium. */
@Execution(ExecutionMode.CONCURRENT)
final class DashboardTest {
  @RegisterExtension final TestCluster testCluster = new TestCluster();
  @TempDir Path profileDirectory;
  private HeadlessBrowser browser;
  private LocalCluster cluster;

  @BeforeEach
  void startBrowser() throws Exception {
    browser = new HeadlessBrowser();
    browser.startSession(profileDirectory);
  }

  @AfterEach
  void closeBrowser() {
    browser.close();
  }

  @Test
  void phoneShowsHealthThroughALostMajorityAndLostContact() throws Exception {
    cluster = testCluster.start(3);
    testCluster.waitUntilAllVote();
    browser.emulatePhone(390, 600);
    browser.openPage("http://" + cluster.getNode(0).getHttpAddress());
    assertThat(browser.getText("body")).contains("https://");
    openDashboard(cluster.getNode(0));
    waitUntilShown("#health", "Healthy");
    browser.saveScreenshot("phone-healthy");
    assertThat(
            browser.evaluateExpression(
                "Math.max(...[...document.querySelectorAll('#nodes td')].map(cell => cell.getBoundingClientRect().right)) <= 390"))
        .isEqualTo("true");

    cluster.getNode(2).kill();
    waitUntilShown("#health", "Degraded");
    cluster.getNode(1).kill();
    waitUntilShown("#health", "Unavailable");
    waitUntilShown("#summary", "0 / 3");
    waitUntilShown("#health", "No sequencer");
    assertThat(browser.getText("#nodes"))
        .contains("not ready", "unreachable")
        .doesNotContain("\nsequencer\n");
    browser.saveScreenshot("phone-unavailable");
    cluster.startNode(cluster.getNode(1), NodeOptions.NONE);
    cluster.startNode(cluster.getNode(2), NodeOptions.NONE);
    waitUntilShown("#health", "Healthy");

    // A paused node refuses no request, so only the age of the figures tells that they are stale.
    cluster.getNode(0).sendSignal("STOP");
    waitUntilShown("#health", "Out of date");
    browser.evaluateExpression("scrollTo(0, document.body.scrollHeight)");
    browser.saveScreenshot("phone-stale");
    assertThat(browser.getText("#health")).containsPattern("Node \\d ");
    assertThat(
            browser.evaluateExpression("[...health.querySelectorAll('a')].map(link => link.host)"))
        .contains(
            cluster.getNode(1).getHttpAddress().toString(),
            cluster.getNode(2).getHttpAddress().toString());
    assertThat(
            browser.evaluateExpression(
                "[scrollY > 0, Math.round(health.getBoundingClientRect().top), getComputedStyle(document.querySelector('main')).filter]"))
        .isEqualTo("true,0,grayscale(1)");
    cluster.getNode(0).sendSignal("CONT");
    waitUntilShown("#health", "Healthy");

    SecretsGenerator.setUser(cluster.getSecrets().orElseThrow(), "reader", FileRole.READ_ONLY);
    waitUntilShown("#health", "log in again");
  }

  @Test
  void followsAResumedCopyAndShowsNamesAsText() throws Exception {
    cluster = testCluster.start(1, "--zone", "<b>east</b>");
    LocalNode node = cluster.getNode(0);
    new SaleLoader(new SaleLayout(2, 1000), 16 << 20)
        .load(LocalDeployment.getEndpoints(cluster, List.of(node)), 2);
    openDashboard(node);
    waitUntilShown("#summary", "1 / 1");
    String address = node.getSqlAddress().toString();
    assertThat(browser.getText("body"))
        .contains(address, "sequencer", "<b>east</b>")
        .doesNotContain("Joins in progress", "Replication slots");
    try (Connection connection = testCluster.connect(node)) {
      Queries.execute(
          connection, "SELECT pg_create_logical_replication_slot('search', 'pgoutput')");
    }
    waitUntilShown("#slots", "search");
    browser.evaluateExpression(
        "getSelection().selectAllChildren(document.querySelector('[data-label=\"SQL address\"]'))");

    var slowCopy = new NodeOptions(List.of("--max-copy-rate", "512KiB"), List.of());
    LocalNode joiner = cluster.addNodes(1, slowCopy).getFirst();
    waitUntilShown("#joins", "\tcopying\t");
    waitUntil("a third is copied", () -> getProgress() > 0.33);
    assertThat(browser.getText("#health")).contains("Not serving yet: node 2.");
    browser.saveScreenshot("desktop-joining");
    joiner.kill();
    waitUntilShown("#joins", "\tunreachable\t");
    cluster.startNode(joiner, new NodeOptions(List.of("--max-copy-rate", "64KiB"), List.of()));
    waitUntil("the copy resumes", () -> getProgress() > 0.2);
    var status = testCluster.getStatus(joiner);
    assertThat(status.snapshotBytesReceived()).isLessThan(status.copiedBytes());
    assertThat(browser.evaluateExpression("getSelection()")).isEqualTo(address);

    node.kill();
    waitUntilShown("#health", "Out of date");
    openDashboard(cluster.addNodes(1, NodeOptions.NONE).getFirst());
    waitUntilShown("#health", "has not joined a cluster yet");
    assertThat(browser.getText("#joins")).contains("this node");
  }

  @Test
  void listsTheCostliestStatementsOnlyForAnAdministrator() throws Exception {
    cluster = testCluster.start(1);
    LocalNode node = cluster.getNode(0);
    try (Connection connection = testCluster.connect(node)) {
      Queries.execute(connection, "SELECT pg_sleep(0.01) AS \"<b>\"");
    }
    openDashboard(node);
    assertThat(
            browser.evaluateExpression(
                "(request => (request.open('GET', location.origin + '/statements', false), request.send(), request.status))(new XMLHttpRequest())"))
        .isEqualTo("403");
    String password = cluster.getSecrets().orElseThrow().readPassword("turnstile");
    browser.openPage(
        "https://turnstile:" + password + "@localhost:" + node.getHttpAddress().port() + "/");
    waitUntilShown("#statements", "SELECT pg_sleep($1) AS \"<b>\"");
    browser.saveScreenshot("desktop-statements");
  }

  /** Renders fixed reports with the page's own script, which needs no node. */
  @Test
  void statesNothingFalseAboutNodesThatDoNotServe() throws Exception {
    openPageWithoutNode();
    renderSecondNode("{ member: {}, status: {} }");
    assertThat(browser.getText("#health")).contains("Every node serves");
    renderSecondNode("{ member: { leaving: true }, status: {} }");
    assertThat(browser.getText("#health"))
        .contains("Being removed: node 2.")
        .doesNotContain("Every node");
    renderSecondNode("{ member: { liveness: 'DISPLACED' } }");
    assertThat(browser.getText("#health"))
        .contains("Address taken by another node: node 2.")
        .doesNotContain("Every node");
    renderSecondNode(
        "{ member: { voter: true }, status: { state: 'RECOVERING', diskBytes: 0, appliedPosition: 0 } }");
    assertThat(browser.getText("#nodes tbody tr:last-child [data-label=Applied]"))
        .isEqualTo("unknown");
    assertThat(browser.getText("#joins")).doesNotContain("0 B / 0 B");
  }

  @Test
  void showsNoLatencyWithoutWritesAndNoCommitsWithoutAMajority() throws Exception {
    openPageWithoutNode();
    renderSecondNode(
        "{ member: {}, status: { state: 'JOINING', waitReason: 'not yet: phase=STARTING_TAIL' } }");
    assertThat(browser.getText("#nodes [data-label=\"Write p99\"]")).isEqualTo("-");
    assertThat(browser.getText("#nodes")).contains("not yet: starting tail");
    renderSecondNode("{ member: { voter: true } }");
    assertThat(browser.getText("#health")).contains("Unavailable");
  }

  @Test
  void summarizesTwoHundredJoinersByZone() throws Exception {
    openPageWithoutNode();
    // Node 100 is unreachable, and the joiners with higher IDs have copied less.
    renderOtherNodes(
        """
        Array.from({ length: 211 }, (_, index) => index + 2).map((nodeId) => ({
          member: { nodeId, zone: 'abc'[nodeId % 3], voter: nodeId <= 5, joining: nodeId > 12 },
          status: nodeId <= 12 ? {} : nodeId === 100 ? undefined : { state: 'JOINING', phase: 'COPYING', waitReason: 'the node is not serving yet: phase=COPYING',
            copiedBytes: (300 - nodeId) * 2 ** 30, totalBytes: 400 * 2 ** 30, bytesPerSecond: 2 ** 28, remainingMillis: nodeId * 1000,
            installedShardCount: 4, shardCount: 16, copyLimit: 'NETWORK', sourceNodeIds: [6, 9] } }))""");
    browser.saveScreenshot("desktop-200-joiners");

    assertThat(browser.getText("#health")).contains("nodes 13, 14,", "and 189 more");
    assertThat(browser.getText("#joins"))
        .contains("Zone b 67 joining, 1 without a status, 22% to 71% copied, 16.5 GiB/s in total");
    assertThat(browser.getText("#nodes")).contains("Zone b 66 joining, 3 serving, 1 unreachable");
    String listNodeIds =
        "[...joins.querySelectorAll('tbody:nth-of-type(2) [data-label=Node]')].map(cell => cell.textContent)";
    assertThat(browser.evaluateExpression(listNodeIds)).isEqualTo("100,211,208,205,202");
    assertThat(browser.evaluateExpression("document.querySelectorAll('tr:has(td)').length"))
        .isEqualTo("31");

    browser.evaluateExpression("joins.querySelectorAll('button')[1].click() ?? 0");
    assertThat(browser.evaluateExpression(listNodeIds + ".length")).isEqualTo("67");
  }

  private void openPageWithoutNode() throws Exception {
    browser.openPage("about:blank");
    browser.evaluateExpression(
        "(document.documentElement.innerHTML = "
            + readResourceAsJson("dashboard.html")
            + " + '<style>' + "
            + readResourceAsJson("dashboard.css")
            + " + '</style>').length");
    browser.evaluateExpression(
        "(0, eval)('fetch = () => new Promise(() => {});' + "
            + readResourceAsJson("dashboard.js")
            + ") && 0");
  }

  private static String readResourceAsJson(String name) throws IOException {
    try (InputStream input = NodeStatus.class.getResourceAsStream("http/" + name)) {
      return JsonMapper.shared()
          .writeValueAsString(new String(input.readAllBytes(), StandardCharsets.UTF_8));
    }
  }

  private void renderSecondNode(String changes) throws Exception {
    renderOtherNodes("[" + changes + "]");
  }

  /** Shows a serving sequencer, and nodes that differ from a serving replica by {@code changes}. */
  private void renderOtherNodes(String changes) throws Exception {
    browser.evaluateExpression(
"""
((changes) => {
  const member = { nodeId: 2, liveness: 'LIVE', sqlAddress: '', zone: '' };
  const status = { nodeId: 1, members: [{ nodeId: 1 }], state: 'SERVING', phase: 'SERVING', waitReason: '', lastRestartReason: '',
    appliedPosition: 7, diskBytes: 7, lagMillis: 0, writesPerSecond: 0, writeP99Millis: 0, snapshotBytesSent: 0, copiedBytes: 0,
    totalBytes: 0, bytesPerSecond: 0, reusedBytes: 0, copyLimit: 'NONE', sourceNodeIds: [], barrierPosition: 0, copyRestartCount: 0 };
  const nodes = [{ member: { ...member, nodeId: 1, sequencer: true, voter: true }, status },
    ...changes.map((node) => ({ member: { ...member, ...node.member }, status: node.status && { ...status, ...node.status } }))];
  renderCluster({ clusterId: 'c', problems: [], nodes }, status, []);
  renderHealth();
  return 0;
})
"""
                .strip()
            + "("
            + changes
            + ")");
  }

  private void openDashboard(LocalNode node) throws Exception {
    waitUntil(
        "the node listens",
        () -> cluster.getClient().findStatus(node.getHttpAddress()).isPresent());
    String password = cluster.getSecrets().orElseThrow().readPassword("reader");
    browser.openPage("https://reader:" + password + "@" + node.getHttpAddress() + "/");
  }

  private double getProgress() throws Exception {
    return Double.parseDouble(
        browser.evaluateExpression("document.querySelector('progress')?.value ?? 0"));
  }

  private void waitUntilShown(String selector, String text) throws Exception {
    waitUntil(selector + " shows " + text, () -> browser.getText(selector).contains(text));
  }
}
