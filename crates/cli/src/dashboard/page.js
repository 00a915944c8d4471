// Keys and names come from applications, so they only ever become text nodes.
"use strict";

const POLL_MS = 500;
const SEARCH_MS = 3000;
const STALE_MS = 10000;
const BUSIEST = 8;
const $ = (id) => document.getElementById(id);
const number = (value) => Math.round(value).toLocaleString("en");
// One coordinator's ids differ only at their end.
const who = (name, id) => name || `${id.slice(0, 3)}…${id.slice(16).slice(-8)}`;
const size = (bytes) => (bytes < 1e9 ? `${(bytes / 1e6).toFixed(1)} MB` : `${(bytes / 1e9).toFixed(1)} GB`);
const party = (name, id) => element("span", { title: name ? `${name} (${id})` : id }, who(name, id));

let countdowns = [];

function element(tag, properties, ...children) {
  const node = Object.assign(document.createElement(tag), properties);
  node.append(...children);
  return node;
}

function fill(id, rows, whenEmpty) {
  const cell = (content) => element("td", { title: content.textContent ?? content }, content);
  const row = ([key, ...rest]) => element("tr", {}, ...[element("code", {}, key), ...rest].map(cell));
  const empty = element("tr", {}, element("td", { colSpan: $(id).parentNode.tHead.rows[0].cells.length, className: "quiet" }, whenEmpty));
  $(id).replaceChildren(...(rows.length ? rows.map(row) : [empty]));
}

function plot(id, values) {
  const top = Math.max(...values) || 1;
  const points = values.map((value, index) => `${(119 * index) / (values.length - 1 || 1)},${30 - (30 * value) / top}`);
  $(id).firstElementChild.setAttribute("points", points.join(" "));
}

function verdict(className, textContent) {
  Object.assign($("verdict"), { className, textContent });
}

function shard(group) {
  const ready = group.replicas.filter(({ state }) => ["leader", "follower", "candidate"].includes(state)).length;
  const [damaged, lost] = ["damaged_ranges", "lost_ranges"].map((field) => group.replicas.some((replica) => replica[field]));
  const className = !group.leader || lost ? "bad" : damaged || ready < group.replicas.length ? "warn" : "good";
  const replicas = group.replicas.map(({ address, state, damaged_ranges }) => `${address}: ${state}${damaged_ranges ? ", damaged" : ""}`);
  const title = [`${size(group.bytes)}, ${number(group.calls_per_sec)} calls a second`, ...replicas].join("\n");
  const text = `: ${ready}/${group.replicas.length}${group.leader ? "" : ", no leader"}${lost ? ", unreadable rows" : damaged ? ", mending" : ""}`;
  return element("li", { className, title }, element("b", {}, String(group.id ?? "meta")), text);
}

function countdown(lock, sampledAt) {
  const max = Math.max(lock.lease_ms, lock.lease_left_ms);
  const meter = element("meter", { max, low: max * 0.2, high: max * 0.4, optimum: max });
  const text = element("span", {});
  const update = () => {
    meter.value = lock.lease_left_ms - (performance.now() - sampledAt);
    text.textContent = `${(meter.value / 1000).toFixed(1)} s`;
  };
  update();
  countdowns.push(update);
  return element("span", {}, meter, text);
}

function age(ms) {
  const seconds = Math.floor(ms / 1000);
  return seconds < 60 ? `${seconds} s` : `${number(Math.floor(seconds / 60))} min ${seconds % 60} s`;
}

function showGrowth({ shards, split, moves, last_split, last_move }) {
  const changes = [
    split ? `Shard ${split.child} is being split off shard ${split.shard}.` : last_split && `The last split ended ${age(last_split.ago_ms)} ago.`,
    moves.length ? `Replicas on the move: ${moves.length}.` : last_move && `The last move ended ${age(last_move.ago_ms)} ago.`,
  ];
  $("changes").textContent = changes.filter(Boolean).join(" ");
  const tags = (group) => group.hot_tags.map(({ tag, calls_per_sec }) => `{${tag}} ${number((100 * calls_per_sec) / group.calls_per_sec)}%`).join(", ");
  const busiest = [...shards].sort((a, b) => b.calls_per_sec - a.calls_per_sec || b.bytes - a.bytes).slice(0, BUSIEST);
  fill("busiest", busiest.map((group) => [String(group.id), number(group.calls_per_sec), size(group.bytes), tags(group)]), "");
}

function showBuilds({ format, nodes }) {
  const builds = nodes.flatMap((node) => node.build ?? []);
  const share = (version) => `${version} runs on ${builds.filter((build) => build.version === version).length} of ${nodes.length} nodes`;
  const shares = [...new Set(builds.map((build) => build.version))].sort().map(share);
  const unfinished = builds.some((build) => build.format > format) ? ", until the upgrade is finalized" : "";
  $("builds").textContent = `The cluster has format ${format}${unfinished}. ${shares.map((it) => `Version ${it}.`).join(" ")}`;
}

function showHolds(title, locks, whenEmpty) {
  const address = (lock) => (lock.detached ? "detached" : (lock.address ?? "–"));
  const row = (lock) => [lock.key, lock.name ?? "", element("span", { className: "id" }, lock.holder), lock.age_ms === null ? "–" : age(lock.age_ms), address(lock)];
  $("holds-title").textContent = title;
  fill("holds", locks.map(row), whenEmpty);
}

let nextSearch;

async function search() {
  const prefix = $("search").value;
  if (!prefix) return;
  const found = await fetch(`locks/prefix=${encodeURIComponent(prefix)}`, { cache: "no-store" })
    .then((response) => response.json())
    .catch(() => ({ error: "The search got no answer." }));
  if (prefix !== $("search").value) return;
  const missing = found.unavailable_shards?.length ? `, without shards ${found.unavailable_shards.join(", ")}` : "";
  showHolds(`${found.truncated ? "The first holds" : "Holds"} under this prefix${missing}`, found.locks ?? [], found.error ?? "No such key is locked.");
  searchAfter(SEARCH_MS);
}

function searchAfter(ms) {
  clearTimeout(nextSearch);
  nextSearch = setTimeout(search, ms);
}

function show({ health, history, hottest, oldest, leases, handoffs }, sampledAt) {
  const up = health.nodes.filter((node) => node.up).length;
  const extent = `${health.shards.length} shards, ${up} of ${health.nodes.length} nodes up`;
  if (health.healthy) verdict("good", `Healthy: ${extent}`);
  else if (health.serving) verdict("warn", `Serving, but needs attention: ${extent}`);
  else verdict("bad", `Not fully serving: ${extent}`);
  $("problems").replaceChildren(...health.problems.map(({ what, advice }) => element("li", {}, element("b", {}, what), " ", advice)));

  const now = history.at(-1);
  const total = (field) => number(health.shards.reduce((sum, group) => sum + group[field], 0));
  $("rate").textContent = now ? number(now.commits_per_sec) : "–";
  $("p99").textContent = now?.p99_ms ? `≤ ${Number(Number(now.p99_ms).toPrecision(3))} ms` : "–";
  $("open").textContent = total("open");
  $("held").textContent = `${total("locks")} rows locked, ${total("waiters")} waiting`;
  plot("rate-plot", history.map((point) => point.commits_per_sec));
  plot("p99-plot", history.map((point) => point.p99_ms ?? 0));
  $("shards").replaceChildren(...[...health.shards, health.meta].map(shard));
  showBuilds(health);
  showGrowth(health);

  const line = (lock) => `${lock.waiting}: ${lock.waiters.map(({ name, id }) => who(name, id)).join(", ")}`;
  fill("hottest", hottest.map((lock) => [lock.key, party(lock.name, lock.holder), line(lock)]), "Nobody is waiting.");
  if (!$("search").value) showHolds("Oldest holds", oldest, "No row is locked.");
  countdowns = [];
  fill("leases", leases.map((lock) => [lock.key, party(lock.name, lock.holder), countdown(lock, sampledAt)]), "No row is locked.");
  const handoff = ({ key, from, to, ago_ms }) => [key, party(from.name, from.id), to ? party(to.name, to.id) : "nobody waited", `${number(ago_ms / 1000)} s ago`];
  fill("handoffs", handoffs.map(handoff), "No lease has run out.");
}

async function poll() {
  let failure;
  try {
    const response = await fetch("state.json", { cache: "no-store", signal: AbortSignal.timeout(STALE_MS) });
    const { state, age_ms } = await response.json();
    if (state?.ok) show(state, performance.now() - age_ms);
    else if (state) failure = state.error;
  } catch {
    failure = "The leasehold process that serves this page does not answer.";
  }
  if (failure) verdict("bad", failure);
  document.querySelector("main").classList.toggle("stale", Boolean(failure));
  setTimeout(poll, POLL_MS);
}

setInterval(() => countdowns.forEach((update) => update()), 100);
$("search").value = new URLSearchParams(location.search).get("key") ?? "";
$("search").addEventListener("input", () => searchAfter(200));
search();
poll();
