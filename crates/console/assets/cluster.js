// The cluster's nodes. Every node is one square of the map, and the table holds only the first rows of the chosen
// order, so the page costs about the same at 2,000 nodes as at five.

import { get, holder, repeat } from "./api.js";
import { contact } from "./contact.js";
import { card, clock, count, h, input, note, problem, refill, svg, table } from "./dom.js";

/**
 * What a node reports. Counts are totals since it started, and a node that is down has none.
 * @typedef {{ id: number, up: boolean, ready?: boolean, waiting?: number, isOld?: boolean, http: string, zone: string, build?: { version: string, commit: string } } & Partial<Record<Figure, number>>} Report
 * @typedef {"owned" | "objects" | "requests" | "handlers_run" | "takeovers" | "replica_hits" | "replica_misses" | "cpu_s" | "memory_bytes" | "p50_ms" | "p99_ms"} Figure
 * @typedef {Report & Partial<Record<"requestRate" | "handlerRate" | "cpuPercent" | "memoryMb", number>>} NodeRow
 */

/**
 * @typedef {{ region: string, shard: number, node: number, amount: number }} RegionLoad
 * @typedef {{ unix_ms: number, step: string, why: string }} Move
 * @typedef {{ hot_regions: RegionLoad[], large_regions: RegionLoad[], nodes_at_bound: number[], shards_max: number, moves: Move[], failovers?: Move[] }} Placement
 */

const TABLE_ROWS = 50;
const HISTORY_POINTS = 60;
const EVENT_LINES = 50;
const LISTED_SHARDS = 40;
const LISTED_LIMITS = 5;

/** @typedef {Exclude<keyof NodeRow, "up" | "ready" | "isOld" | "http" | "zone" | "build">} Column */

/** @type {[string, Column][]} */
const COLUMNS = [
  ["Shards", "owned"],
  ["Objects and scripts", "objects"],
  ["Requests/s", "requestRate"],
  ["Handlers/s", "handlerRate"],
  ["CPU %", "cpuPercent"],
  ["Memory MB", "memoryMb"],
  ["HTTP p50 ms", "p50_ms"],
  ["HTTP p99 ms", "p99_ms"],
  ["Takeovers", "takeovers"],
];

/**
 * @param {Report} now
 * @param {Report | undefined} before
 * @param {number} seconds
 * @returns {NodeRow}
 */
function withRates(now, before, seconds) {
  /** @param {Figure} figure */
  function rate(figure, scale = 1) {
    const gain = (now[figure] ?? NaN) - (before?.[figure] ?? NaN);
    return gain >= 0 ? (gain / seconds) * scale : undefined;
  }
  const memoryMb = now.memory_bytes && now.memory_bytes / 1e6;
  return {
    ...now,
    memoryMb,
    requestRate: rate("requests"),
    handlerRate: rate("handlers_run"),
    cpuPercent: rate("cpu_s", 100),
  };
}

/** @param {Report} node */
function health({ up, isOld, waiting, ready }) {
  if (!up) return "down";
  if (isOld) return "unknown";
  return waiting ? "waiting" : ready === false ? "starting" : "up";
}

/**
 * @param {{ shard: number, down: number[] }[]} waiting
 * @param {number} shards
 */
function describeWaiting(waiting, shards) {
  const named = waiting
    .slice(0, LISTED_SHARDS)
    .map(({ shard }) => shard)
    .join(", ");
  const down = [...new Set(waiting.flatMap((shard) => shard.down))].sort((a, b) => a - b);
  return problem(
    `${count(waiting.length)} of ${count(shards)} shards wait, because too few of their copies are up: ` +
      `${named}${waiting.length > LISTED_SHARDS ? " and others" : ""}. ` +
      (down.length > 0
        ? `Their objects answer again when nodes among ${down.slice(0, LISTED_SHARDS).join(", ")} come back.`
        : "Their nodes run, but have chosen no owner."),
  );
}

/**
 * @param {Report} now
 * @param {Report | undefined} before
 * @returns {Move[]}
 */
function changes(now, before) {
  if (!before || now.up === before.up) return [];
  const [step, what] = now.up ? ["up", "answers again"] : ["down", "stopped answering"];
  return [{ unix_ms: Date.now(), step, why: `node ${now.id} ${what}` }];
}

/**
 * What no split or move can cure.
 * @param {Placement} placement
 */
function describeLimits({ hot_regions, large_regions, nodes_at_bound, shards_max }) {
  const advice = "A region is never divided, so spread its objects over several.";
  const hot = hot_regions.map(
    ({ region, node, amount }) =>
      `Region ${region} is too hot for one core: it uses ${amount}% of node ${node}'s. ${advice}`,
  );
  const large = large_regions.map(
    ({ region, shard, amount }) =>
      `Region ${region} has ${count(amount / 1e6)} MB, which is over half of what shard ${shard} may hold. ${advice}`,
  );
  const bound = `${count(nodes_at_bound.length)} nodes have ${shards_max} shards, so theirs split no further. Add nodes.`;
  return [...hot, ...large, ...(nodes_at_bound.length > 0 ? [bound] : [])]
    .slice(0, LISTED_LIMITS)
    .map((text) => problem(text));
}

/** @param {Move} move */
function moveLine({ unix_ms, step, why }) {
  const parts = [h("time", {}, clock(unix_ms)), h("span", { class: `tag ${step}` }, step), h("span", {}, why)];
  return h("li", { "data-key": `${unix_ms} ${why}` }, ...parts);
}

/**
 * Names the builds while there are several, as in a rolling upgrade.
 * @param {Report[]} reports
 */
function describeBuilds(reports) {
  const names = reports.flatMap(({ build }) => (build ? [`${build.version} (${build.commit})`] : []));
  const parts = [...new Set(names)].map((name) => `${count(names.filter((it) => it === name).length)} on ${name}`);
  return parts.length > 1 && note(`The nodes run different builds: ${parts.join(", ")}.`);
}

/** @param {number[]} points */
function sparkline(points) {
  const top = Math.max(...points, 1e-9) * 1.1;
  const line = points.map((value, at) => `${at},${20 - (value / top) * 19}`);
  const box = {
    class: "spark",
    viewBox: `0 0 ${Math.max(1, points.length - 1)} 21`,
    preserveAspectRatio: "none",
    "aria-hidden": "true",
  };
  return svg("svg", box, svg("polyline", { points: line.join(" ") }));
}

/** @param {AbortSignal} signal */
export function clusterPage(signal) {
  if (holder().role !== "operator") return card("Cluster", null, note("This page needs an operator's token."));
  /** @type {Map<number, NodeRow>} */
  let nodes = new Map();
  /** @type {Map<string, number[]>} */
  const history = new Map();
  /** @type {Column} */
  let order = "id";
  let fetchedAt = 0;
  const [banner, tiles, map] = [
    h("div", { class: "banner" }),
    h("div", { class: "tiles" }),
    h("div", { class: "map" }),
  ];
  const [rows, events] = [h("div"), h("ol", { class: "feed log" })];
  const moves = h("ol", { class: "feed log" });
  /** What this page has seen happen, newest first. @type {Move[]} */
  let noticed = [];
  /** What the nodes remember. @type {Move[]} */
  let failovers = [];
  const filter = input("Filter nodes", "id, zone or address", { input: showRows });

  /** @param {Column} key */
  const total = (key) => [...nodes.values()].reduce((sum, node) => sum + (node[key] ?? 0), 0);

  /**
   * @param {string} title
   * @param {string} value
   * @param {number} [point] Adds to the tile's chart.
   */
  function tile(title, value, point) {
    const points = point === undefined ? [] : [...(history.get(title) ?? []), point].slice(-HISTORY_POINTS);
    history.set(title, points);
    return h("div", { class: "card tile" }, note(title), h("b", {}, value), sparkline(points));
  }

  function showTiles() {
    const all = [...nodes.values()];
    const up = all.filter((node) => node.up).length;
    const worst = Math.max(0, ...all.map((node) => node.p99_ms ?? 0));
    const reads = total("replica_hits") + total("replica_misses");
    /**
     * @param {string} title
     * @param {Column} key
     */
    const rateTile = (title, key) =>
      all.some((node) => node[key] !== undefined) ? tile(title, count(total(key)), total(key)) : tile(title, "–");
    refill(
      tiles,
      tile("Nodes up", `${contact.isLost ? "?" : count(up)} of ${count(all.length)}`, up),
      tile("Objects and scripts", count(total("objects")), total("objects")),
      rateTile("Requests a second", "requestRate"),
      rateTile("Handlers a second", "handlerRate"),
      tile("Worst HTTP p99", `${count(worst)} ms`, worst),
      tile("Replica hits", reads > 0 ? `${count((total("replica_hits") / reads) * 100)}%` : "no reads"),
    );
  }

  function showMap() {
    const all = [...nodes.values()];
    const squares = all.map((node) => {
      const title = `node ${node.id}: ${health(node)}, ${count(node.cpuPercent ?? 0)}% CPU`;
      return h("i", { class: health(node), title, "data-node": node.id }, nodes.size <= 64 && String(node.id));
    });
    refill(map, ...squares);
    map
      .querySelectorAll("i")
      .forEach(({ style }, at) => style.setProperty("--load", `${Math.min(100, all[at].cpuPercent ?? 0)}%`));
    map.classList.toggle("dense", nodes.size > 64);
  }

  function showRows() {
    const wanted = filter.value.trim();
    /** @param {NodeRow} node */
    const matches = (node) =>
      /^\d+$/.test(wanted) ? node.id === Number(wanted) : `${node.zone} ${node.http}`.includes(wanted);
    /** @param {NodeRow} node */
    const rank = (node) => (order === "id" ? node.id : -(node[order] ?? 0));
    const found = [...nodes.values()].filter(matches).sort((a, b) => Number(a.up) - Number(b.up) || rank(a) - rank(b));
    /** @param {[string, Column]} column */
    function heading([title, key]) {
      const click = () => ((order = key), showRows());
      return h("button", { class: "sort", "aria-pressed": String(order === key), click }, title);
    }
    const cells = found
      .slice(0, TABLE_ROWS)
      .map((node) => [
        String(node.id),
        h("span", { class: `tag ${health(node)}` }, health(node)),
        node.http,
        ...COLUMNS.map(([, key]) => node[key] ?? "–"),
      ]);
    const [byId, byFigure] = [heading(["Node", "id"]), COLUMNS.map(heading)];
    const rest =
      found.length > TABLE_ROWS &&
      note(`The first ${TABLE_ROWS} of ${count(found.length)}. Sort or filter for others.`);
    refill(rows, table([byId, "State", "Address", ...byFigure], cells, "No node matches."), rest);
  }

  /** @param {NodeRow[]} reports */
  function showReports(reports) {
    noticed = [...reports.flatMap((node) => changes(node, nodes.get(node.id))), ...noticed].slice(0, EVENT_LINES);
    refill(events, ...[...noticed, ...failovers].sort((a, b) => b.unix_ms - a.unix_ms).map(moveLine));
    nodes = new Map(reports.map((node) => [node.id, node]));
    showTiles();
    showMap();
    showRows();
  }

  // With the serving node gone, nothing is known of the others.
  function markOld() {
    const blamed = navigator.onLine && contact.node;
    showReports([...nodes.values()].map((node) => ({ ...node, up: node.up && node.id !== blamed, isOld: true })));
  }
  addEventListener("contact-lost", markOld, { signal });

  async function refresh() {
    /** @type {{ nodes: Report[], shards: number, waiting: { shard: number, down: number[] }[], placement?: Placement }} */
    const { nodes: reports, shards, waiting, placement } = await get("/v1/cluster");
    const limits = placement ? describeLimits(placement) : [];
    refill(banner, waiting.length > 0 && describeWaiting(waiting, shards), ...limits, describeBuilds(reports));
    refill(moves, ...(placement?.moves ?? []).map(moveLine));
    failovers = placement?.failovers ?? [];
    const seconds = (performance.now() - fetchedAt) / 1000;
    fetchedAt = performance.now();
    showReports(reports.map((node) => withRates(node, nodes.get(node.id), seconds)));
    // The serving node asks every other, so a large cluster is asked less often.
    return 1000 + 2 * nodes.size;
  }

  map.addEventListener("click", ({ target }) => {
    filter.value = /** @type {HTMLElement} */ (target).dataset.node ?? "";
    showRows();
  });
  void repeat(signal, refresh, (error) => refill(banner, !contact.isLost && problem(error)));
  const middle = [card("Load", note("brighter is more CPU, red is down"), map), card("Failovers", null, events)];
  const lower = [card("Nodes", filter, rows), card("Why shards moved", null, moves)];
  const content = [tiles, h("div", { class: "columns halves" }, ...middle), ...lower];
  return h("div", {}, banner, h("div", { class: "stack" }, ...content));
}
