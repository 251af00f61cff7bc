// Polls /cluster and /status, and renders them. Values reach the page as text nodes only.
const POLL_INTERVAL_MILLIS = 1000;
const REQUEST_TIMEOUT_MILLIS = 5000;
// A poll takes 2 s while a member does not answer, and its age counts from its start.
const MAX_AGE_MILLIS = 6000;
const MAX_LISTED_SOURCES = 6;
const HEALTH_TITLES = { healthy: "Healthy", joining: "Joining", degraded: "Degraded", unavailable: "Unavailable", stale: "Out of date" };

let lastUpdateTime = null;
let lastFailure = null;
let lastHealth = null;

/** Makes the children of parent equal to newChildren. Unchanged text stays, and so does its selection. */
function patchChildren(parent, newChildren) {
  newChildren.forEach((newChild, index) => {
    const child = parent.childNodes[index];
    if (!child) parent.append(newChild);
    else if (!child.cloneNode().isEqualNode(newChild.cloneNode())) child.replaceWith(newChild);
    else patchChildren(child, [...newChild.childNodes]);
  });
  while (parent.childNodes.length > newChildren.length) parent.lastChild.remove();
}

const renderInto = (selector, ...children) =>
  patchChildren(document.querySelector(selector), [...createElement("div", "", ...children).childNodes]);

function createElement(tagName, className, ...children) {
  const element = document.createElement(tagName);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

const formatCount = (count) => count.toLocaleString("en-US");
const formatName = (name) => name.toLowerCase().replaceAll("_", " ");

function formatSize(bytes) {
  const exponent = Math.min(4, Math.floor(Math.log2(Math.max(1, bytes)) / 10));
  return exponent === 0 ? `${bytes} B` : `${(bytes / 1024 ** exponent).toFixed(1)} ${" KMGT"[exponent]}iB`;
}

function formatMillis(millis) {
  if (millis < 1000) return `${Number(millis.toFixed(1))} ms`;
  return millis < 120_000 ? `${(millis / 1000).toFixed(1)} s` : `${Math.round(millis / 60_000)} min`;
}

function formatSources({ sourceNodeIds }) {
  const omittedCount = sourceNodeIds.length - MAX_LISTED_SOURCES;
  return sourceNodeIds.slice(0, MAX_LISTED_SOURCES).join(", ") + (omittedCount > 0 ? ` +${omittedCount}` : "");
}

const formatRemainingTime = ({ remainingMillis }) => (remainingMillis == null ? "" : formatMillis(remainingMillis));

function createProgressBar({ copiedBytes, totalBytes }) {
  const bar = createElement("progress");
  if (totalBytes > 0) bar.value = Math.min(1, copiedBytes / totalBytes);
  return bar;
}

function getState({ member, status, running }) {
  if (!status) return running ? "slow" : "unreachable";
  if (member.leaving) return "leaving";
  return status.state === "SERVING" && status.waitReason ? "not ready" : formatName(status.state);
}

function createStateLabel(node) {
  const state = getState(node);
  return createElement("span", state.replace(" ", "-"), state);
}

function createNote({ member, status }) {
  if (!status) return member.liveness === "DISPLACED" ? "another node has its address" : "";
  if (status.verifyMismatch) return createElement("span", "mismatch", "verify disputes data");
  if (status.waitReason) return status.waitReason;
  if (member.voteRestriction && !member.voter) return `does not vote: ${member.voteRestriction}`;
  return status.lastRestartReason && `copied again: ${status.lastRestartReason}`;
}

// Adapts a formatter of the status to rows whose node may not have answered.
const fromStatus = (format) => ({ status }) => (status ? format(status) : "");

// Until its store is open, a node reports zero for what it has.
const isStoreClosed = ({ state, diskBytes, appliedPosition }) => state !== "SERVING" && diskBytes === 0 && appliedPosition === 0;
const fromStore = (format) => fromStatus((status) => (isStoreClosed(status) ? "unknown" : format(status)));
const fromCopy = (format) => fromStatus((status) => (status.totalBytes > 0 ? format(status) : ""));

// Each column is [heading, CSS class, cell content].
const NODE_COLUMNS = [
  ["Node", "number", ({ member }) => member.nodeId],
  ["State", "", createStateLabel],
  ["Role", "", ({ member }) => (member.sequencer ? "sequencer" : member.voter ? "voter" : "replica")],
  ["SQL address", "wide", ({ member }) => member.sqlAddress],
  ["Zone", "", ({ member }) => member.zone],
  ["Applied", "number", fromStore((status) => formatCount(status.appliedPosition))],
  ["Lag", "number", fromStore((status) => formatMillis(status.lagMillis))],
  ["Writes/s", "number", fromStatus((status) => formatCount(status.writesPerSecond))],
  ["Write p99", "number", fromStatus((status) => formatMillis(status.writeP99Millis))],
  ["Data", "number", fromStatus(({ state, diskBytes }) => (diskBytes === 0 && state !== "SERVING" ? "not open yet" : formatSize(diskBytes)))],
  ["Uploaded", "number", fromStatus((status) => formatSize(status.snapshotBytesSent))],
  ["Note", "", createNote],
];

function createJoinNote({ status, running }) {
  if (status) return status.lastRestartReason;
  return running ? "It is running, but has not reported yet." : "It does not answer. If it has stopped, start it again to resume its copy.";
}

const JOIN_COLUMNS = [
  ["Node", "number", ({ member }) => member.nodeId],
  ["Phase", "", (node) => (node.status ? formatName(node.status.phase) : createStateLabel(node))],
  ["Progress", "", fromStatus(createProgressBar)],
  ["Copied", "number wide", fromCopy((status) => `${formatSize(status.copiedBytes)} / ${formatSize(status.totalBytes)}`)],
  ["Shards", "number", fromCopy((status) => `${status.installedShardCount} / ${status.shardCount}`)],
  ["Rate", "number", fromStatus((status) => `${formatSize(status.bytesPerSecond)}/s`)],
  ["Limit", "", fromStatus(({ copyLimit }) => (copyLimit === "NONE" ? "" : formatName(copyLimit)))],
  ["Reused", "number", fromStatus((status) => formatSize(status.reusedBytes))],
  ["Remaining", "number", fromStatus(formatRemainingTime)],
  ["Sources", "", fromStatus(formatSources)],
  ["Barrier", "number", fromStatus((status) => formatCount(status.barrierPosition))],
  ["Restarts", "number", fromStatus((status) => status.copyRestartCount)],
  ["Note", "", createJoinNote],
];

const SLOT_COLUMNS = [
  ["Slot", "", ({ name }) => name],
  ["Confirmed", "number", ({ confirmedPosition }) => formatCount(confirmedPosition)],
  ["Lag", "number", ({ lagMillis }) => formatMillis(lagMillis)],
  ["Retained log", "number", ({ retainedBytes }) => formatSize(retainedBytes)],
  ["Note", "", ({ lost }) => (lost ? createElement("span", "mismatch", "lost: drop it and copy again") : "")],
];

function renderTable(sectionId, columns, rows) {
  const createCell = (row, [heading, className, format]) => {
    const content = format(row);
    const cell = createElement("td", className, ...(content === "" ? [] : [content]));
    cell.dataset.label = heading;
    return cell;
  };
  const headings = columns.map(([heading, className]) => createElement("th", className, heading));
  const createRow = (row) => createElement("tr", "", ...columns.map((column) => createCell(row, column)));
  renderInto(
    `#${sectionId} table`,
    createElement("thead", "", createElement("tr", "", ...headings)),
    createElement("tbody", "", ...rows.map(createRow)),
  );
}

/** Returns the level of health, and the sentences that explain it. */
function assessHealth(problems, nodes, ownStatus) {
  if (!ownStatus.members.some(({ nodeId }) => nodeId === ownStatus.nodeId)) {
    return ["unavailable", [`This node has not joined a cluster yet: ${ownStatus.waitReason}`]];
  }
  const describeNodes = (filter, text) => {
    const nodeIds = nodes.filter(filter).map(({ member }) => member.nodeId);
    return nodeIds.length > 0 ? [`Nodes [${nodeIds.join(", ")}] ${text}.`] : [];
  };
  const sentences = [
    ...problems,
    ...describeNodes(({ status }) => status?.verifyMismatch, "verify disputes data"),
    ...describeNodes((node) => getState(node) === "not ready", "are not ready"),
  ];
  const canCommit = nodes.some(({ member }) => member.sequencer) && nodes.some((node) => getState(node) === "serving");
  if (!canCommit) return ["unavailable", sentences];
  const joining = describeNodes((node) => ["joining", "slow"].includes(getState(node)), "do not serve yet");
  const departing = [
    ...describeNodes((node) => getState(node) === "leaving", "are being removed"),
    ...describeNodes(({ member, status }) => !status && member.liveness === "DISPLACED", "have lost their address to another node"),
  ];
  if (sentences.length > 0) return ["degraded", [...sentences, ...joining, ...departing]];
  if (nodes.every((node) => getState(node) === "serving")) return ["healthy", ["Every node serves, and writes commit."]];
  return [joining.length > 0 ? "joining" : "healthy", [...joining, ...departing, "Writes commit."]];
}

function renderCluster({ clusterId, problems, nodes: members }, ownStatus, slots) {
  // A node that is still registering is in no view, so only its own page can show it.
  const isMember = members.some(({ member, status }) => status && member.nodeId === ownStatus.nodeId);
  const ownNode = { member: { nodeId: "this node", sqlAddress: "", zone: "", joining: true }, status: ownStatus };
  const nodes = isMember || ownStatus.state === "SERVING" ? members : [...members, ownNode];
  const statuses = nodes.map(({ status }) => status).filter(Boolean);
  const serving = nodes.filter((node) => getState(node) === "serving").map(({ status }) => status);
  const joins = nodes.filter(({ member, status }) => (status ? status.state !== "SERVING" : member.joining));
  const formatWorst = (field) =>
    serving.length > 0 ? formatMillis(Math.max(...serving.map((status) => status[field]))) : "-";
  const summary = [
    ["Serving", `${serving.length} / ${nodes.length}`],
    ["Joining", joins.length],
    ["Unreachable", nodes.filter((node) => getState(node) === "unreachable").length],
    ["Writes/s", formatCount(statuses.reduce((sum, status) => sum + status.writesPerSecond, 0))],
    ["Worst write p99", formatWorst("writeP99Millis")],
    ["Worst serving lag", formatWorst("lagMillis")],
  ];
  renderInto("#cluster-id", clusterId ? `cluster ${clusterId}` : "not in a cluster yet");
  renderInto(
    "#summary",
    ...summary.map(([name, value]) => createElement("div", "", createElement("dt", "", name), createElement("dd", "", value))),
  );
  document.getElementById("joins").hidden = joins.length === 0;
  renderTable("joins", JOIN_COLUMNS, joins);
  document.getElementById("slots").hidden = slots.length === 0;
  renderTable("slots", SLOT_COLUMNS, slots);
  renderTable("nodes", NODE_COLUMNS, nodes);
  lastHealth = assessHealth(problems, nodes, ownStatus);
}

/** Also runs between polls, because a request can hang and a device can sleep. */
function renderHealth() {
  const isStale = lastFailure !== null || (lastUpdateTime !== null && Date.now() - lastUpdateTime > MAX_AGE_MILLIS);
  if (!isStale && lastHealth === null) return;
  const age = lastUpdateTime === null ? [] : [`The figures are from ${new Date(lastUpdateTime).toLocaleTimeString()}.`];
  const [level, sentences] = isStale ? ["stale", [lastFailure ?? "This node has not answered yet.", ...age]] : lastHealth;
  document.body.dataset.health = level;
  document.title = `${HEALTH_TITLES[level]} - Turnstile`;
  renderInto("#health", createElement("strong", "", HEALTH_TITLES[level]), " ", sentences.join(" "));
}

// Unlike the document's URL, location.href never has credentials, which fetch would refuse.
const sendRequest = (path) => fetch(new URL(path, location.href), { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS) });

async function fetchJson(path) {
  const response = await sendRequest(path);
  if (!response.ok) throw new Error((await response.text()).trim());
  return response.json();
}

async function pollCluster() {
  const startTime = Date.now();
  try {
    renderCluster(...(await Promise.all([fetchJson("cluster"), fetchJson("status"), fetchJson("replication-slots")])));
    lastUpdateTime = startTime;
    lastFailure = null;
  } catch (failure) {
    // After a 401 the browser holds the request for its login dialog, so the page sees only a timeout.
    const isLive = await sendRequest("livez").then(({ ok }) => ok, () => false);
    lastFailure = isLive
      ? "This node is running, but sends no status. If the password has changed, log in again."
      : `This node does not answer (${failure.message}); open another node's page.`;
  }
  renderHealth();
  setTimeout(pollCluster, POLL_INTERVAL_MILLIS);
}

document.addEventListener("visibilitychange", renderHealth);
setInterval(renderHealth, POLL_INTERVAL_MILLIS);
pollCluster();
