// Polls the cluster overview and renders it. Keys come from clients, so all text enters the page
// as text nodes.

import { drawChart, WINDOW_MS } from "./chart.js";
import { fetchJSON } from "./request.js";
import { initializeLookup } from "./lookup.js";

const POLL_INTERVAL_MS = 1000;
const PROBLEM_LIMIT = 6;
const REPLICA_SYMBOLS = { leader: "L", follower: "", not_ready: "…", down: "×" };

let samples = [];

const getElement = (id) => document.getElementById(id);
const formatCount = (value) => Math.round(value).toLocaleString("en");
const formatMillis = (value) => value.toFixed(value < 100 ? 1 : 0);

function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

function setHealth(state, text) {
  Object.assign(getElement("health"), { className: `badge ${state}`, textContent: text });
}

function renderHealth(shards) {
  const counts = ["unavailable", "partitioned", "degraded"]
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
    latency: traffic.p99_ms ? `${formatMillis(traffic.p50_ms)} / ${formatMillis(traffic.p99_ms)} ms` : "–",
    "serving-shards": `${overview.serving_shard_count} / ${overview.shards.length}`,
    "ready-nodes": `${overview.ready_node_count} / ${overview.node_count}`,
    "in-doubt-count": formatCount(overview.in_doubt_count),
  };
  for (const [id, text] of Object.entries(texts)) getElement(id).textContent = text;
}

function renderCharts(overview) {
  const time = Date.parse(overview.time);
  samples = [...samples.filter((sample) => sample.time < time && time - sample.time <= WINDOW_MS), { time, ...overview.traffic }];
  drawChart(getElement("throughput-chart"), samples, {
    refused: "refused_per_second",
    rejected: "rejected_per_second",
    committed: "committed_per_second",
  });
  drawChart(getElement("latency-chart"), samples, { p50: "p50_ms", p99: "p99_ms" });
}

function createReplicaCell(replica) {
  const detail = replica.reason ?? `term ${replica.term}, applied index ${replica.applied_index}`;
  const title = `Node ${replica.id} at ${replica.url}: ${replica.state}, ${detail}`;
  return createElement("span", { className: `replica ${replica.state}`, title }, REPLICA_SYMBOLS[replica.state]);
}

function createShardCell(shard) {
  const isServing = shard.state === "healthy" || shard.state === "degraded";
  const label = isServing ? `${formatCount(shard.traffic.committed_per_second)}/s` : shard.state;
  const title = `Shard ${shard.id}: ${shard.state}, p99 ${formatMillis(shard.traffic.p99_ms)} ms, ${shard.queued_count} queued, ` +
    `unreachable shards: ${shard.unreachable_shards?.join(", ") || "none"}`;
  return createElement("div", { className: `shard ${shard.state}`, title },
    createElement("div", {}, createElement("b", {}, shard.id), createElement("span", { className: "muted" }, label)),
    createElement("div", {}, ...shard.replicas.map(createReplicaCell)));
}

function renderShards(shards) {
  getElement("shard-grid").replaceChildren(...shards.map(createShardCell));
  const problems = shards.flatMap((shard) => shard.replicas)
    .filter((replica) => replica.reason)
    .map((replica) => `Node ${replica.id} is ${replica.state.replace("_", " ")}: ${replica.reason}`);
  if (problems.length > PROBLEM_LIMIT) problems.splice(PROBLEM_LIMIT, Infinity, `and ${problems.length - PROBLEM_LIMIT} more`);
  getElement("problems").replaceChildren(...problems.map((text) => createElement("li", {}, text)));
}

function renderTable(id, rows) {
  const createRow = (cells) => createElement("tr", {}, ...cells.map((cell) => createElement("td", { title: cell }, cell)));
  const emptyRow = createElement("tr", {}, createElement("td", { className: "muted", colSpan: 6 }, "None"));
  getElement(id).replaceChildren(...(rows.length > 0 ? rows.map(createRow) : [emptyRow]));
}

function renderOverview(overview) {
  renderHealth(overview.shards);
  renderSummary(overview);
  renderCharts(overview);
  renderShards(overview.shards);
  renderTable("hot-keys", overview.hot_keys.map((key) =>
    [key.key, key.mode.replace("_", " "), key.shard, key.queue_depth, key.holder_count, key.in_doubt_count]));
  renderTable("in-doubt", overview.in_doubt.map((attempt) =>
    [attempt.attempt, attempt.keys?.join(", ") ?? "", attempt.shard, attempt.coordinator, `${(attempt.age_ms / 1000).toFixed(1)} s`]));
}

async function pollOverview() {
  // A hidden page must not load the cluster.
  if (!document.hidden) {
    try {
      renderOverview(await fetchJSON("/dashboard/overview"));
      document.querySelector("main").classList.remove("stale");
    } catch (error) {
      setHealth("unavailable", `This node does not respond (${error.message}). Any other node serves this page too.`);
      document.querySelector("main").classList.add("stale");
    }
  }
  setTimeout(pollOverview, POLL_INTERVAL_MS);
}

initializeLookup(getElement("lookup-form"));
pollOverview();
