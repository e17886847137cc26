// A region from above, live: the avatars of its newest frame, and the objects whose state has a `position`.

import { ApiError, get, hasCode, repeat, url } from "./api.js";
import { card, fill, form, h, input, note, objectLink, problem, refill, svg, table } from "./dom.js";
import { stream } from "./watch.js";

/** @import { WorldObject } from "./api.js" */
/** @typedef {[number, number, number]} Point */

const DRAW_MS = 100;
const RECONNECT_MS = 500;
const SPEECH_MS = 1500;
/** A frame is fetched every `DRAW_MS`, so one that has stood for this long is frozen. */
const FROZEN_MS = 1500;
/** A browser allows six connections to a host, and the other pages need some. */
const STREAMS_MAX = 3;
const ROWS_MAX = 50;
const LETTERS_MAX = 110;
const [WIDTH, HEIGHT, MARGIN] = [1300, 520, 36];

/** @param {unknown} value */
const brief = (value) => (typeof value === "string" ? value : JSON.stringify(value ?? null)).slice(0, LETTERS_MAX);
/** @type {(value: unknown) => value is Point} */
const isPoint = (value) =>
  Array.isArray(value) &&
  value.length === 3 &&
  value.every((it) => Number.isFinite(it) && Number.isFinite(Math.fround(it)));
/** @type {(object: WorldObject) => Point | undefined} */
const positionOf = ({ state }) => (isPoint(state.position?.$vector) ? state.position.$vector : undefined);

/** Fits the ground into the picture. The bounds only grow, so that it does not tremble. */
function camera() {
  let [west, east, north, south] = [Infinity, -Infinity, Infinity, -Infinity];
  /** @param {Point[]} points */
  return (points) => {
    for (const [x, , z] of points) {
      [west, east, north, south] = [Math.min(west, x), Math.max(east, x), Math.min(north, z), Math.max(south, z)];
    }
    const scale = Math.min((WIDTH - 2 * MARGIN) / (east - west + 1), (HEIGHT - 2 * MARGIN) / (south - north + 1));
    /** @param {Point} point */
    const place = ([x, , z]) => [
      WIDTH / 2 + (x - (west + east) / 2) * scale,
      HEIGHT / 2 + (z - (north + south) / 2) * scale,
    ];
    return { scale, place };
  };
}

/**
 * Runs `follow` while this tab has one of the browser's places for a map's stream.
 * @param {() => Promise<void>} follow
 */
async function withConnection(follow) {
  // Without HTTPS, only a page on loopback has locks.
  if (!navigator.locks) return follow();
  for (let place = 0; place < STREAMS_MAX; place += 1) {
    const hasRun = await navigator.locks.request(`lanternfall-map/${place}`, { ifAvailable: true }, async (lock) => {
      if (lock) await follow();
      return lock !== null;
    });
    if (hasRun) return;
  }
  throw new Error(
    `This map's objects are not live, since ${STREAMS_MAX} other maps are showing. Hide one, or open this at another node.`,
  );
}

/**
 * @param {AbortSignal} signal
 * @param {string} subject
 */
export function regionPage(signal, subject) {
  const region = subject || "plaza";
  /** @type {Map<string, WorldObject>} */
  const objects = new Map();
  /** @type {Map<string, { name: string, data: unknown, at: number }>} */
  const emits = new Map();
  /** @type {Map<string, SVGElement>} */
  const dots = new Map();
  const [crowd, sights, fit] = [svg("g", { class: "crowd" }), svg("g"), camera()];
  const [banner, caption, list] = [h("div", { class: "banner" }), h("span", { class: "note" }), h("div")];
  const frameTrouble = h("div");
  /** The frame on the map, with the time at which it was new. @type {{ text: string, newAt: number, drawnAt: number } | null} */
  let drawn = null;

  /** @param {{ kind: string, data?: any }} message */
  function hear({ kind, data }) {
    if (kind === "opened") (objects.clear(), fill(banner));
    if (kind === "error") throw new ApiError(data.error);
    if (!data?.id?.startsWith(`${region}:`)) return;
    if (kind === "spawn" || kind === "view") objects.set(data.id, data);
    if (kind === "delete") (objects.delete(data.id), emits.delete(data.id));
    if (kind === "emit") emits.set(data.id, { ...data, at: performance.now() });
  }

  async function listen() {
    const stop = new AbortController();
    // A hidden tab gives its connection back, since a browser allows only six.
    document.addEventListener("visibilitychange", () => stop.abort(), { signal: stop.signal });
    signal.addEventListener("abort", () => stop.abort(), { signal: stop.signal });
    const follow = () => stream(url`/v1/regions/${region}/watch`, {}, stop, hear);
    await withConnection(follow).finally(() => stop.abort());
    return RECONNECT_MS;
  }

  /** @param {Map<string, Point>} positions */
  function drawMap(positions) {
    const placed = [...objects.values()].filter(positionOf);
    const points = /** @type {Point[]} */ (placed.map(positionOf));
    const { scale, place } = fit([...positions.values(), ...points]);
    for (const [id, dot] of dots) if (!positions.has(id)) (dot.remove(), dots.delete(id));
    for (const [id, point] of positions) {
      const dot = dots.get(id) ?? crowd.appendChild(svg("circle", { r: 3.5 }, svg("title", {}, id)));
      dots.set(id, dot);
      dot.style.translate = `${place(point).join("px ")}px`;
    }
    const marks = placed.map(({ id, state }, at) => {
      const emit = emits.get(id);
      const speech =
        emit &&
        performance.now() - emit.at < SPEECH_MS &&
        (typeof emit.data === "string" ? brief(emit.data) : emit.name);
      return svg(
        "g",
        { class: `sight${state.open ? " open" : ""}`, transform: `translate(${place(points[at])})` },
        Number.isFinite(state.radius) && state.radius > 0 && svg("circle", { class: "reach", r: state.radius * scale }),
        svg("rect", { x: -10, y: -10, width: 20, height: 20, rx: 5 }),
        svg("text", { y: 28 }, id.slice(region.length + 1)),
        svg("text", { y: -18, class: "speech" }, speech || ""),
      );
    });
    fill(sights, ...marks);
  }

  function drawList() {
    const ids = [...objects.keys()].sort().slice(0, ROWS_MAX);
    const rows = ids.map((id) => {
      const [state, emit] = [{ ...objects.get(id)?.state, position: undefined }, emits.get(id)];
      return [
        objectLink(id),
        h("code", {}, brief(state)),
        h("code", {}, emit ? `${emit.name} ${brief(emit.data)}` : ""),
      ];
    });
    refill(list, table(["Object", "State", "Last emit"], rows, "The region has no objects."));
  }

  async function draw() {
    const frame = await get(url`/v1/regions/${region}/frames/newest`).catch((error) =>
      hasCode(error, "stale", "denied") ? { positions: {}, problem: error.reason } : Promise.reject(error),
    );
    drawMap(new Map(Object.entries(frame.positions)));
    drawList();
    fill(frameTrouble);
    const drawnAt = performance.now();
    drawn = frame.problem
      ? null
      : { text: `${dots.size} avatars in frame ${frame.number}`, newAt: drawnAt - frame.age_ms, drawnAt };
    if (frame.problem) fill(caption, frame.problem);
    return showAge();
  }

  async function showAge() {
    if (drawn) {
      const now = performance.now();
      const mark = now - drawn.drawnAt > FROZEN_MS && h("span", { class: "tag bad" }, "frozen");
      fill(caption, `${drawn.text}, ${Math.round(now - drawn.newAt)} ms old `, mark);
    }
    return DRAW_MS;
  }

  void repeat(signal, listen, (error) => fill(banner, problem(error)));
  for (const step of [draw, showAge]) void repeat(signal, step, (error) => fill(frameTrouble, problem(error)));

  const name = input("Region", "Region", { value: region, required: true });
  const chooser = form(
    () => ((location.hash = url`#/region/${name.value.trim()}`), null),
    name,
    h("button", {}, "Show"),
  );
  const map = svg(
    "svg",
    { class: "ground", viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": `${region} from above` },
    crowd,
    sights,
  );
  const cards = [
    card(region, chooser, frameTrouble, map, caption),
    card("Objects", note(`The first ${ROWS_MAX}`), list),
  ];
  return h("div", { class: "region" }, banner, h("div", { class: "stack" }, ...cards));
}
