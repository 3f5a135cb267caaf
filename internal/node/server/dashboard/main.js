// Polls the cluster overview and renders it.

import { drawChart, MAX_SAMPLE_AGE_MS, WINDOW_MS } from "./chart.js";
import { createElement, getElement, updateContent, updateList } from "./elements.js";
import { initializeLookup } from "./lookup.js";
import { fetchJSON } from "./request.js";
import { escapeInvisible } from "./text.js";

const POLL_INTERVAL_MS = 1000;
const AGE_CHECK_INTERVAL_MS = 500;
const ALTERNATIVE_NODE_LIMIT = 6;
const LIST_LIMIT = 10;
const PROBLEM_STATES = ["unavailable", "partitioned", "failing", "slow", "degraded"];
const RESHARDING_STATES = ["joining", "leaving"];
const REPLICA_SYMBOLS = { leader: "L", follower: "", moving: "→", not_ready: "…", down: "×" };

let samples = [];
// The last overview, when it arrived, and the error of the last poll if that failed.
let lastOverview, lastOverviewTime, pollError;

const formatCount = (value) => Math.round(value).toLocaleString("en");
const formatDuration = (ms) => (ms < 1000 ? `${ms.toFixed(ms < 10 ? 1 : 0)} ms` : `${(ms / 1000).toFixed(1)} s`);
const formatQuantity = (count, noun) => `${count} ${noun}${count === 1 ? "" : "s"}`;
const formatCode = (code) => code.replace("_", " ");
const createNodeLink = (replica) => createElement("a", { href: replica.url }, replica.id);
const joinElements = (elements) => elements.flatMap((element) => [", ", element]).slice(1);

function formatAge(ms) {
  const [unit, unitMs] = Object.entries({ day: 86_400_000, hour: 3_600_000, minute: 60_000 }).find(
    ([, length]) => ms >= 2 * length,
  ) ?? ["second", 1000];
  return `${formatQuantity(Math.floor(ms / unitMs), unit)} ago`;
}

function setHealth(state, text) {
  getElement("health").className = `badge ${state}`;
  updateContent("health", text);
}

function renderHealth({ shards, moves, warnings = [] }) {
  const describeStates = (states) =>
    states
      .map((state) => ({ state, count: shards.filter((shard) => shard.state === state).length }))
      .filter(({ count }) => count > 0)
      .map(({ state, count }) => ({ state, text: `${formatQuantity(count, "shard")} ${state}` }));
  const problems = describeStates(PROBLEM_STATES);
  if (warnings.length > 0) problems.push({ state: "warning", text: formatQuantity(warnings.length, "warning") });
  problems.push(...describeStates(RESHARDING_STATES));
  if (problems.length > 0) setHealth(problems[0].state, problems.map(({ text }) => text).join(", "));
  else setHealth("healthy", moves.length > 0 ? `Healthy, ${formatQuantity(moves.length, "replica")} to move` : "Healthy");
}

// Only a shard that serves reports its transactions in doubt.
function formatInDoubtCount(overview) {
  if (overview.serving_shard_count === 0) return "–";
  const count = formatCount(overview.in_doubt_count);
  return overview.unavailable_shard_count > 0 ? `≥ ${count}` : count;
}

function renderSummary(overview) {
  const { traffic } = overview;
  const texts = {
    "cluster-id": `cluster ${overview.cluster_id}`,
    committed: formatCount(traffic.committed_per_second),
    rejected: formatCount(traffic.rejected_per_second),
    refused: formatCount(traffic.refused_per_second),
    unknown: formatCount(traffic.unknown_per_second),
    latency: traffic.p99_ms ? `${formatDuration(traffic.p50_ms)} / ${formatDuration(traffic.p99_ms)}` : "–",
    "serving-shards": `${overview.serving_shard_count} / ${overview.shards.length}`,
    "redundant-shards": `${overview.redundant_shard_count} / ${overview.shards.length}`,
    "ready-nodes": `${overview.ready_node_count} / ${overview.node_count}`,
    "in-doubt-count": formatInDoubtCount(overview),
  };
  for (const [id, text] of Object.entries(texts)) updateContent(id, text);
}

function renderCharts() {
  samples = samples.filter((sample) => performance.now() - sample.time <= WINDOW_MS);
  drawChart(getElement("throughput-chart"), samples, {
    unknown: "unknown_per_second",
    refused: "refused_per_second",
    rejected: "rejected_per_second",
    committed: "committed_per_second",
  });
  drawChart(getElement("latency-chart"), samples, { p50: "p50_ms", p99: "p99_ms" });
}

function createReplicaCell(replica) {
  const detail = replica.reason ?? `term ${replica.term}, applied index ${replica.applied_index}`;
  const title = `Node ${replica.id} at ${replica.url}: ${formatCode(replica.state)}, ${detail}`;
  return createElement("a", { class: `replica ${replica.state}`, href: replica.url, title }, REPLICA_SYMBOLS[replica.state]);
}

function createShardCell({ id, state, traffic, replicas, queued_count: queuedCount, is_tail_only: isTailOnly }) {
  const createLabel = (text) => createElement("span", { class: "muted" }, text);
  const title = `Shard ${id}: ${queuedCount} requests are queued at its leader`;
  return createElement(
    "div",
    { class: `shard ${state} ${isTailOnly ? "tail" : ""}`, title },
    createElement("div", {}, createElement("b", {}, id), createLabel(`${formatCount(traffic.committed_per_second)}/s`)),
    createElement("div", {}, ...replicas.map(createReplicaCell)),
    createElement(
      "div",
      {},
      createLabel(state === "healthy" ? `p99 ${traffic.p99_ms ? formatDuration(traffic.p99_ms) : "–"}` : state),
    ),
  );
}

/** Returns one item for the nodes of a host that have the same problem. Those that are down come first. */
function createNodeProblems(replicas) {
  const groups = new Map();
  for (const replica of replicas.filter(({ reason }) => reason)) {
    const { host, hostname } = new URL(replica.url);
    const problem = { hostname, state: replica.state, reason: replica.reason.replaceAll(host, hostname) };
    const key = JSON.stringify(problem);
    groups.set(key, { ...problem, links: [...(groups.get(key)?.links ?? []), createNodeLink(replica)] });
  }
  return [...groups.values()]
    .sort((a, b) => Number(b.state === "down") - Number(a.state === "down"))
    .map(({ hostname, state, reason, links }) =>
      links.length === 1
        ? createElement("li", {}, "Node ", links[0], ` on ${hostname} is ${formatCode(state)}: ${reason}`)
        : createElement(
            "li",
            {},
            `${links.length} nodes on ${hostname} are ${formatCode(state)}: ${reason}. Nodes `,
            ...joinElements(links.length > LIST_LIMIT ? [...links.slice(0, LIST_LIMIT), "…"] : links),
          ),
    );
}

function renderProblems({ shards, warnings = [] }) {
  const getRank = (shard) => PROBLEM_STATES.indexOf(shard.state);
  const createShardProblem = (shard) =>
    createElement(
      "li",
      {},
      `Shard ${shard.id} is ${shard.state}: ${shard.reason}. Nodes `,
      ...joinElements(shard.replicas.map(createNodeLink)),
    );
  const affected = shards.filter((shard) => shard.reason).sort((a, b) => getRank(a) - getRank(b));
  const problems = [
    ...createNodeProblems(shards.flatMap((shard) => shard.replicas)),
    ...affected.filter((shard) => !shard.is_tail_only).map(createShardProblem),
    ...warnings.map((warning) => createElement("li", {}, `Warning: ${warning}.`)),
    ...affected.filter((shard) => shard.is_tail_only).map(createShardProblem),
  ];
  updateContent("problem-count", `${problems.length} in all`);
  updateList("problems", problems);
}

function renderTable(id, emptyText, rows) {
  const createRow = (cells) => createElement("tr", {}, ...cells.map((cell) => createElement("td", { title: cell }, cell)));
  const emptyRow = createElement("tr", {}, createElement("td", { class: "muted", colspan: 7 }, emptyText));
  updateList(id, rows.length > 0 ? rows.map(createRow) : [emptyRow]);
}

/** Returns the text of an empty table whose rows come from the serving leaders. */
function describeEmptyTable({ serving_shard_count: servingCount, unavailable_shard_count: unavailableCount }) {
  if (servingCount === 0) return "Unknown: no shard serves";
  return unavailableCount > 0 ? "None on the serving shards" : "None";
}

function renderMoves({ shards, moves, planned_move_count: plannedCount }) {
  // A node that is down may have a move that this node has not learned of.
  const mayLackMoves = shards
    .flatMap((shard) => shard.replicas)
    .some(({ id, state }) => state === "down" && !moves.some(({ node }) => node === id));
  const progress = `${mayLackMoves ? "at most " : ""}${plannedCount - moves.length} of ${plannedCount} done`;
  updateContent("move-progress", plannedCount > 0 ? progress : "");
  renderTable(
    "moves",
    mayLackMoves ? "None on the nodes that answer" : "None",
    moves.slice(0, LIST_LIMIT).map((move) => [move.node, move.step, move.source_host, move.destination_host]),
  );
}

/** management is undefined in a cluster without agents, and has no hosts if the agent does not answer. */
function renderManagement(management) {
  for (const section of document.querySelectorAll(".managed")) section.toggleAttribute("hidden", !management?.hosts);
  const hosts = management?.hosts ?? [];
  // The operations that have begun come first.
  const getRank = ({ phase }) => Number(phase === "waiting");
  const operations = (management?.operations ?? []).toSorted((a, b) => getRank(a) - getRank(b));
  renderTable(
    "hosts",
    "None",
    hosts.map((host) => [
      host.address,
      host.state,
      host.zone,
      host.node_count,
      host.is_agent_up ? "up" : "down",
      host.agent_build || "–",
      host.installed_build || "–",
    ]),
  );
  updateContent("operation-count", operations.length > 0 ? `${operations.length} in all` : "");
  renderTable(
    "operations",
    "None",
    operations.slice(0, LIST_LIMIT).map(({ node, phase, reason }) => [node, phase, reason]),
  );
}

const describeScrub = (name, noun, scrub) => [
  name,
  `${scrub.checked_count} of ${formatQuantity(scrub.total_count, noun)}`,
  scrub.checked_count > 0 ? formatAge(scrub.age_ms) : "–",
  scrub.problem_count,
];

function renderOverview(overview) {
  const emptyText = describeEmptyTable(overview);
  renderSummary(overview);
  updateContent("shard-grid", ...overview.shards.map(createShardCell));
  renderProblems(overview);
  renderTable(
    "feeds",
    emptyText,
    overview.feeds.map((feed) => [
      feed.name,
      feed.state,
      feed.is_unacknowledged ? "nothing yet" : formatAge(feed.acknowledgement_age_ms),
      ...(feed.state === "expired"
        ? ["discarded", "–"]
        : [feed.backlog_age_ms > 0 ? formatAge(feed.backlog_age_ms) : "none", `${feed.used_percent}%`]),
    ]),
  );
  renderMoves(overview);
  renderManagement(overview.management);
  renderTable("scrubs", "", [
    describeScrub("Tables and logs", "node", overview.file_scrub),
    describeScrub("Equal rows", "shard", overview.row_scrub),
  ]);
  renderTable(
    "builds",
    "Unknown",
    (overview.builds ?? []).map((build) => [
      build.version || "unknown",
      build.node_count === overview.node_count ? "all" : build.hosts.join(", "),
      build.node_count,
      build.active_format,
      build.supported_format,
    ]),
  );
  renderTable(
    "hot-keys",
    emptyText,
    overview.hot_keys.map((key) => [
      escapeInvisible(key.key),
      formatCode(key.mode),
      formatCount(key.writes_per_second),
      key.shard,
      key.queue_depth,
      key.holder_count,
      key.in_doubt_count,
    ]),
  );
  document.getElementById("hot-slot-section")?.toggleAttribute("hidden", !overview.hot_slots);
  renderTable(
    "hot-slots",
    emptyText,
    (overview.hot_slots ?? []).map((slot) => [slot.slot, slot.shard, formatCount(slot.accesses_per_second)]),
  );
  renderTable(
    "in-doubt",
    emptyText,
    overview.in_doubt.map((attempt) => [
      attempt.attempt,
      attempt.keys?.map(escapeInvisible).join(", ") ?? "",
      attempt.shards.join(", "),
      attempt.coordinator,
      formatDuration(attempt.age_ms),
    ]),
  );
}

/** Returns a ready node of each host, other than the node of this page. */
function listAlternativeNodes() {
  const replicas = (lastOverview?.shards ?? [])
    .flatMap((shard) => shard.replicas)
    .filter((replica) => !replica.reason && replica.url !== location.origin);
  return [...new Map(replicas.map((replica) => [new URL(replica.url).hostname, replica])).values()].slice(
    0,
    ALTERNATIVE_NODE_LIMIT,
  );
}

// Runs on a timer too, because a frozen node neither answers a poll nor fails it.
function renderFreshness() {
  const ageMs = performance.now() - lastOverviewTime;
  const isStale = Boolean(pollError) || ageMs > MAX_SAMPLE_AGE_MS;
  document.querySelector("main").classList.toggle("stale", isStale);
  if (isStale) {
    const links = joinElements(listAlternativeNodes().map(createNodeLink));
    setHealth("unavailable", lastOverview ? `No data for ${Math.round(ageMs / 1000)} s` : "No data");
    updateContent(
      "notice",
      pollError?.message ?? "This node has not responded yet.",
      " Every other node serves this page too. ",
      ...links,
    );
  } else if (lastOverview) {
    renderHealth(lastOverview);
    updateContent("notice");
  }
  renderCharts();
}

async function pollOverview() {
  const nextPollTime = performance.now() + POLL_INTERVAL_MS;
  // A hidden page must not load the cluster.
  if (!document.hidden) {
    try {
      const overview = await fetchJSON("/dashboard/overview");
      overview.warnings = [...(overview.management?.warnings ?? []), ...(overview.warnings ?? [])];
      [lastOverview, lastOverviewTime, pollError] = [overview, performance.now(), undefined];
      const { traffic } = overview;
      samples.push({ ...traffic, time: lastOverviewTime, p50_ms: traffic.p50_ms || null, p99_ms: traffic.p99_ms || null });
      renderOverview(overview);
    } catch (error) {
      pollError = error;
    }
    renderFreshness();
  }
  // Each further poll would make the browser ask for a password again.
  if (pollError?.code !== "unauthenticated") setTimeout(pollOverview, nextPollTime - performance.now());
}

initializeLookup(getElement("lookup-form"));
setInterval(renderFreshness, AGE_CHECK_INTERVAL_MS);
pollOverview();
