// Polls /cluster and /status, and renders them. Values reach the page as text nodes only.
const POLL_INTERVAL_MILLIS = 1000;
const STATEMENT_POLL_INTERVAL_MILLIS = 5000;
const REQUEST_TIMEOUT_MILLIS = 5000;
// A poll takes 2 s while a member does not answer, and its age counts from its start.
const MAX_AGE_MILLIS = 6000;
const MAX_LISTED_SOURCES = 6;
const MAX_LISTED_NODES = 10;
const MAX_LINKED_NODES = 5;
// A longer table shows only some rows of each zone, until the user expands that zone.
const MAX_FULL_TABLE_ROWS = 32;
const MAX_COLLAPSED_ROWS = 5;
const HEALTH_TITLES = { healthy: "Healthy", joining: "Joining", degraded: "Degraded", unavailable: "Unavailable", stale: "Out of date" };

let lastUpdateTime = null;
let lastFailure = null;
let lastHealth = null;
let lastReport = null;
// Each element is a section's ID, a space and a zone.
const expandedZoneKeys = new Set();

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

/** Returns "node 2", or "nodes 2, 5, 6", like the problems that a node reports. */
function formatNodeIds(nodeIds) {
  const omittedCount = nodeIds.length - MAX_LISTED_NODES;
  const listedIds = nodeIds.slice(0, MAX_LISTED_NODES).join(", ");
  return `${nodeIds.length === 1 ? "node" : "nodes"} ${listedIds}${omittedCount > 0 ? ` and ${omittedCount} more` : ""}`;
}

const formatWaitReason = (reason) => reason.replace(/\bphase=([A-Z_]+)/g, (_, phase) => formatName(phase));

// A node without recent writes reports zero.
const formatWriteP99 = (millis) => (millis > 0 ? formatMillis(millis) : "-");

const sumValues = (items, getValue) => items.reduce((sum, item) => sum + getValue(item), 0);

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
  if (status.waitReason) return formatWaitReason(status.waitReason);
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
  ["Write p99", "number", fromStatus((status) => formatWriteP99(status.writeP99Millis))],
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

const formatNanos = (nanos) => (nanos < 1e5 ? `${Math.round(nanos / 1e3)} µs` : formatMillis(nanos / 1e6));

const STATEMENT_COLUMNS = [
  ["Total time", "number", ({ totalNanos }) => formatNanos(totalNanos)],
  ["Calls", "number", ({ callCount }) => formatCount(callCount)],
  ["Mean", "number", ({ totalNanos, callCount }) => formatNanos(totalNanos / callCount)],
  ["Longest", "number", ({ maxNanos }) => formatNanos(maxNanos)],
  ["Conflicts", "number", ({ conflictCount }) => formatCount(conflictCount)],
  ["Retries", "number", ({ retryCount }) => formatCount(retryCount)],
  ["User", "", ({ userName }) => userName],
  ["Statement", "", ({ query }) => createElement("code", "", query)],
];

const getCopiedFraction = ({ status }) => (status?.totalBytes > 0 ? status.copiedBytes / status.totalBytes : 0);

// How the tables of nodes summarize a zone, and which of its rows stay visible: the lowest ranks.
const NODE_GROUPING = {
  summarize(nodes) {
    const nodesByState = Map.groupBy(nodes, getState);
    return [...nodesByState.keys()].sort().map((state) => `${nodesByState.get(state).length} ${state}`);
  },
  getRank(node) {
    const isFaulty = ["unreachable", "not ready", "recovering"].includes(getState(node)) || node.status?.verifyMismatch;
    return (isFaulty ? 0 : 4) + (node.member.voter ? 0 : getState(node) === "serving" ? 1 : 2);
  },
};

const JOIN_GROUPING = {
  summarize(joins) {
    const statuses = joins.map(({ status }) => status).filter(Boolean);
    const percents = joins.filter(({ status }) => status).map((join) => Math.floor(100 * Math.min(1, getCopiedFraction(join))));
    const remainingMillis = statuses.map((status) => status.remainingMillis).filter((millis) => millis != null);
    return [
      `${joins.length} joining`,
      statuses.length < joins.length && `${joins.length - statuses.length} without a status`,
      statuses.length > 0 && `${Math.min(...percents)}% to ${Math.max(...percents)}% copied`,
      statuses.length > 0 && `${formatSize(sumValues(statuses, (status) => status.bytesPerSecond))}/s in total`,
      remainingMillis.length > 0 && `up to ${formatMillis(Math.max(...remainingMillis))} remaining`,
    ].filter(Boolean);
  },
  // Joiners that do not advance come first, and then the slowest.
  getRank: (join) => getCopiedFraction(join) + (join.status?.bytesPerSecond > 0 ? 1 : 0),
};

function createRow(columns, row) {
  const cells = columns.map(([heading, className, format]) => {
    const content = format(row);
    const cell = createElement("td", className, ...(content === "" ? [] : [content]));
    cell.dataset.label = heading;
    return cell;
  });
  return createElement("tr", "", ...cells);
}

function renderTableBodies(sectionId, columns, bodies) {
  const headings = columns.map(([heading, className]) => createElement("th", className, heading));
  renderInto(`#${sectionId} table`, createElement("thead", "", createElement("tr", "", ...headings)), ...bodies);
}

function renderTable(sectionId, columns, rows) {
  renderTableBodies(sectionId, columns, [createElement("tbody", "", ...rows.map((row) => createRow(columns, row)))]);
}

/** Like renderTable, but with a summary of each zone if there are several zones or many nodes. */
function renderNodeTable(sectionId, columns, nodes, { summarize, getRank }) {
  const nodesByZone = Map.groupBy(nodes, ({ member }) => member.zone);
  const isLong = nodes.length > MAX_FULL_TABLE_ROWS;
  if (!isLong && nodesByZone.size <= 1) return renderTable(sectionId, columns, nodes);
  const createBody = (zone) => {
    const zoneNodes = nodesByZone.get(zone);
    const name = zone ? `Zone ${zone}` : nodesByZone.size > 1 ? "No zone" : "All nodes";
    const heading = createElement("th", "", createElement("strong", "", name), ` ${summarize(zoneNodes).join(", ")} `);
    heading.colSpan = columns.length;
    let visibleNodes = zoneNodes;
    if (isLong && zoneNodes.length > MAX_COLLAPSED_ROWS) {
      const zoneKey = `${sectionId} ${zone}`;
      const isExpanded = expandedZoneKeys.has(zoneKey);
      if (!isExpanded) visibleNodes = zoneNodes.toSorted((a, b) => getRank(a) - getRank(b)).slice(0, MAX_COLLAPSED_ROWS);
      const button = createElement("button", "", isExpanded ? "Show fewer" : `Show all ${zoneNodes.length}`);
      button.dataset.zoneKey = zoneKey;
      heading.append(button);
    }
    return createElement("tbody", "", createElement("tr", "zone", heading), ...visibleNodes.map((node) => createRow(columns, node)));
  };
  renderTableBodies(sectionId, columns, [...nodesByZone.keys()].sort().map(createBody));
}

function toggleZone({ target }) {
  const zoneKey = target.dataset?.zoneKey;
  if (zoneKey === undefined) return;
  if (!expandedZoneKeys.delete(zoneKey)) expandedZoneKeys.add(zoneKey);
  renderCluster(...lastReport);
}

/** Returns the level of health, and the sentences that explain it. */
function assessHealth(problems, nodes, ownStatus) {
  if (!ownStatus.members.some(({ nodeId }) => nodeId === ownStatus.nodeId)) {
    return ["unavailable", [`This node has not joined a cluster yet: ${formatWaitReason(ownStatus.waitReason)}`]];
  }
  const describeNodes = (filter, text) => {
    const nodeIds = nodes.filter(filter).map(({ member }) => member.nodeId);
    return nodeIds.length > 0 ? [`${text}: ${formatNodeIds(nodeIds)}.`] : [];
  };
  const sentences = [
    ...problems,
    ...describeNodes(({ status }) => status?.verifyMismatch, "Data disputed by verify"),
    ...describeNodes((node) => getState(node) === "not ready", "Not ready"),
  ];
  // The nodes name their sequencer for 3 s after its majority is lost.
  const voters = nodes.filter(({ member }) => member.voter);
  const hasMajority = 2 * voters.filter(({ status, running }) => status || running).length > voters.length;
  const canCommit = hasMajority && nodes.some(({ member }) => member.sequencer) && nodes.some((node) => getState(node) === "serving");
  if (!canCommit) return ["unavailable", sentences];
  const joining = describeNodes((node) => ["joining", "slow"].includes(getState(node)), "Not serving yet");
  const departing = [
    ...describeNodes((node) => getState(node) === "leaving", "Being removed"),
    ...describeNodes(({ member, status }) => !status && member.liveness === "DISPLACED", "Address taken by another node"),
  ];
  if (sentences.length > 0) return ["degraded", [...sentences, ...joining, ...departing]];
  if (nodes.every((node) => getState(node) === "serving")) return ["healthy", ["Every node serves, and writes commit."]];
  return [joining.length > 0 ? "joining" : "healthy", [...joining, ...departing, "Writes commit."]];
}

function renderCluster({ clusterId, problems, nodes: members }, ownStatus, slots) {
  lastReport = [...arguments];
  // A node that is still registering is in no view, so only its own page can show it.
  const isMember = members.some(({ member, status }) => status && member.nodeId === ownStatus.nodeId);
  const ownNode = { member: { nodeId: "this node", sqlAddress: "", zone: "", joining: true }, status: ownStatus };
  const nodes = isMember || ownStatus.state === "SERVING" ? members : [...members, ownNode];
  const statuses = nodes.map(({ status }) => status).filter(Boolean);
  const serving = nodes.filter((node) => getState(node) === "serving").map(({ status }) => status);
  const joins = nodes.filter(({ member, status }) => (status ? status.state !== "SERVING" : member.joining));
  const getWorst = (field) => Math.max(0, ...serving.map((status) => status[field]));
  const summary = [
    ["Serving", `${serving.length} / ${nodes.length}`],
    ["Joining", joins.length],
    ["Unreachable", nodes.filter((node) => getState(node) === "unreachable").length],
    ["Writes/s", formatCount(sumValues(statuses, (status) => status.writesPerSecond))],
    ["Worst write p99", formatWriteP99(getWorst("writeP99Millis"))],
    ["Worst serving lag", serving.length > 0 ? formatMillis(getWorst("lagMillis")) : "-"],
  ];
  renderInto("#cluster-id", clusterId ? `cluster ${clusterId}` : "not in a cluster yet");
  renderInto(
    "#summary",
    ...summary.map(([name, value]) => createElement("div", "", createElement("dt", "", name), createElement("dd", "", value))),
  );
  document.getElementById("joins").hidden = joins.length === 0;
  renderNodeTable("joins", JOIN_COLUMNS, joins, JOIN_GROUPING);
  document.getElementById("slots").hidden = slots.length === 0;
  renderTable("slots", SLOT_COLUMNS, slots);
  renderNodeTable("nodes", NODE_COLUMNS, nodes, NODE_GROUPING);
  lastHealth = assessHealth(problems, nodes, ownStatus);
}

function getOwnName() {
  const nodeId = lastReport?.[1].nodeId;
  return nodeId > 0 ? `Node ${nodeId}` : "This node";
}

/** Links to the dashboards of some other nodes that served at the last poll. */
function createNodeLinks() {
  const [{ nodes }, ownStatus] = lastReport ?? [{ nodes: [] }];
  const links = nodes
    .filter((node) => getState(node) === "serving" && node.member.nodeId !== ownStatus.nodeId)
    .slice(0, MAX_LINKED_NODES)
    .map(({ member }) => {
      const link = createElement("a", "", `node ${member.nodeId}`);
      link.href = `${location.protocol}//${member.httpAddress}/`;
      return link;
    });
  return links.flatMap((link, index) => [index === 0 ? " Other dashboards: " : ", ", link]);
}

/** Also runs between polls, because a request can hang and a device can sleep. */
function renderHealth() {
  const isStale = lastFailure !== null || (lastUpdateTime !== null && Date.now() - lastUpdateTime > MAX_AGE_MILLIS);
  if (!isStale && lastHealth === null) return;
  const age = lastUpdateTime === null ? [] : [`The figures are from ${new Date(lastUpdateTime).toLocaleTimeString()}.`];
  const [level, sentences] = isStale ? ["stale", [lastFailure ?? `${getOwnName()} has not answered yet.`, ...age]] : lastHealth;
  document.body.dataset.health = level;
  document.title = `${HEALTH_TITLES[level]} - Turnstile`;
  renderInto("#health", createElement("strong", "", HEALTH_TITLES[level]), " ", sentences.join(" "), ...(isStale ? createNodeLinks() : []));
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
      ? `${getOwnName()} is running, but sends no status. If the password has changed, log in again.`
      : `${getOwnName()} does not answer (${failure.message}).`;
  }
  renderHealth();
  setTimeout(pollCluster, POLL_INTERVAL_MILLIS);
}

/** Only an administrator gets the statements. */
async function pollStatements() {
  const statements = await fetchJson("statements").catch(() => []);
  document.getElementById("statements").hidden = statements.length === 0;
  renderTable("statements", STATEMENT_COLUMNS, statements);
  setTimeout(pollStatements, STATEMENT_POLL_INTERVAL_MILLIS);
}

document.addEventListener("click", toggleZone);
document.addEventListener("visibilitychange", renderHealth);
setInterval(renderHealth, POLL_INTERVAL_MILLIS);
pollCluster();
pollStatements();
