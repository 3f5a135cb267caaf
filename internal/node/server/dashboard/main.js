// Polls the cluster overview and renders it.

import { drawChart, MAX_SAMPLE_AGE_MS, WINDOW_MS } from "./chart.js";
import { createElement, getElement, updateContent, updateList } from "./elements.js";
import { initializeLookup } from "./lookup.js";
import { fetchJSON } from "./request.js";

const POLL_INTERVAL_MS = 1000;
const AGE_CHECK_INTERVAL_MS = 500;
const ALTERNATIVE_NODE_LIMIT = 6;
const PROBLEM_STATES = ["unavailable", "partitioned", "failing", "slow", "degraded"];
const REPLICA_SYMBOLS = { leader: "L", follower: "", not_ready: "…", down: "×" };

let samples = [];
// The last overview, when it arrived, and the error of the last poll if that failed.
let lastOverview, lastOverviewTime, pollError;

const formatCount = (value) => Math.round(value).toLocaleString("en");
const formatDuration = (ms) => (ms < 1000 ? `${ms.toFixed(ms < 10 ? 1 : 0)} ms` : `${(ms / 1000).toFixed(1)} s`);
const formatCode = (code) => code.replace("_", " ");
const createNodeLink = (replica) => createElement("a", { href: replica.url }, replica.id);
const joinElements = (elements) => elements.flatMap((element) => [", ", element]).slice(1);

function setHealth(state, text) {
  getElement("health").className = `badge ${state}`;
  updateContent("health", text);
}

function renderHealth(shards) {
  const counts = PROBLEM_STATES
    .map((state) => ({ state, count: shards.filter((shard) => shard.state === state).length }))
    .filter(({ count }) => count > 0);
  const text = counts.map(({ state, count }) => `${count} ${count === 1 ? "shard" : "shards"} ${state}`).join(", ");
  setHealth(counts[0]?.state ?? "healthy", text || "Healthy");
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
    "ready-nodes": `${overview.ready_node_count} / ${overview.node_count}`,
    "in-doubt-count": formatCount(overview.in_doubt_count),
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
  return createElement("div", { class: `shard ${state} ${isTailOnly ? "tail" : ""}`, title },
    createElement("div", {}, createElement("b", {}, id), createLabel(`${formatCount(traffic.committed_per_second)}/s`)),
    createElement("div", {}, ...replicas.map(createReplicaCell)),
    createElement("div", {}, createLabel(state === "healthy" ? `p99 ${traffic.p99_ms ? formatDuration(traffic.p99_ms) : "–"}` : state)));
}

function renderProblems(shards) {
  const getRank = (shard) => PROBLEM_STATES.indexOf(shard.state);
  const createShardProblem = (shard) => createElement("li", {},
    `Shard ${shard.id} is ${shard.state}: ${shard.reason}. Nodes `, ...joinElements(shard.replicas.map(createNodeLink)));
  const createNodeProblem = (replica) => createElement("li", {},
    "Node ", createNodeLink(replica), ` on ${new URL(replica.url).hostname} is ${formatCode(replica.state)}: ${replica.reason}`);
  const affected = shards.filter((shard) => shard.reason).sort((a, b) => getRank(a) - getRank(b));
  const problems = [
    ...affected.filter((shard) => !shard.is_tail_only).map(createShardProblem),
    ...shards.flatMap((shard) => shard.replicas).filter((replica) => replica.reason).map(createNodeProblem),
    ...affected.filter((shard) => shard.is_tail_only).map(createShardProblem),
  ];
  updateContent("problem-count", `${problems.length} in all`);
  updateList("problems", problems);
}

function renderTable(id, rows) {
  const createRow = (cells) => createElement("tr", {}, ...cells.map((cell) => createElement("td", { title: cell }, cell)));
  const emptyRow = createElement("tr", {}, createElement("td", { class: "muted", colspan: 7 }, "None"));
  updateList(id, rows.length > 0 ? rows.map(createRow) : [emptyRow]);
}

function renderOverview(overview) {
  renderSummary(overview);
  updateContent("shard-grid", ...overview.shards.map(createShardCell));
  renderProblems(overview.shards);
  renderTable("hot-keys", overview.hot_keys.map((key) =>
    [key.key, formatCode(key.mode), formatCount(key.writes_per_second), key.shard, key.queue_depth, key.holder_count, key.in_doubt_count]));
  renderTable("in-doubt", overview.in_doubt.map((attempt) =>
    [attempt.attempt, attempt.keys?.join(", ") ?? "", attempt.shards.join(", "), attempt.coordinator, formatDuration(attempt.age_ms)]));
}

/** Returns a ready node of each host, other than the node of this page. */
function listAlternativeNodes() {
  const replicas = (lastOverview?.shards ?? []).flatMap((shard) => shard.replicas).filter((replica) => !replica.reason && replica.url !== location.origin);
  return [...new Map(replicas.map((replica) => [new URL(replica.url).hostname, replica])).values()].slice(0, ALTERNATIVE_NODE_LIMIT);
}

// Runs on a timer too, because a frozen node neither answers a poll nor fails it.
function renderFreshness() {
  const ageMs = performance.now() - lastOverviewTime;
  const isStale = Boolean(pollError) || ageMs > MAX_SAMPLE_AGE_MS;
  document.querySelector("main").classList.toggle("stale", isStale);
  if (isStale) {
    const links = joinElements(listAlternativeNodes().map(createNodeLink));
    setHealth("unavailable", lastOverview ? `No data for ${Math.round(ageMs / 1000)} s` : "No data");
    updateContent("notice", pollError?.message ?? "This node has not responded yet.", " Every other node serves this page too. ", ...links);
  } else if (lastOverview) {
    renderHealth(lastOverview.shards);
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
