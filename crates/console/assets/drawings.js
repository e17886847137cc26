// The demo world's pictures. Colours and motion are in world.css.

import { svg } from "./dom.js";

/** @typedef {{ x: number, y: number }} Position */

const LAMP_Y = 34;
const SPOT_RADIUS = 58;

/** @param {Position} position */
const onFloor = ({ x, y }) => [450 + x * 290, 268 + y * 34];

/**
 * @param {number} index
 * @param {number} lampX
 */
function drawLight(index, lampX) {
  const stops = [svg("stop", { offset: 0, "stop-opacity": 0.75 }), svg("stop", { offset: 1, "stop-opacity": 0.08 })];
  const gradient = svg("linearGradient", { id: `beam-${index}`, x2: 0, y2: 1 }, ...stops);
  const beam = svg("path", { class: "beam", fill: `url(#beam-${index})` });
  const spot = svg("ellipse", { class: "spot", rx: SPOT_RADIUS, ry: 15 });
  const lamp = svg("circle", { class: "lamp", cx: lampX, cy: LAMP_Y, r: 11 });
  const element = svg("g", { class: `light light-${index} dim` }, gradient, beam, spot, lamp);
  return {
    element,
    /** @param {Position | null} position */
    aim(position) {
      element.classList.toggle("dim", !position);
      if (!position) return;
      const [x, y] = onFloor(position);
      const edges = `L${x + SPOT_RADIUS} ${y} A${SPOT_RADIUS} 15 0 0 1 ${x - SPOT_RADIUS} ${y}`;
      beam.setAttribute("d", `M${lampX - 7} ${LAMP_Y} h14 ${edges} Z`);
      spot.style.translate = `${x}px ${y}px`;
    },
  };
}

export function drawStage() {
  const lights = [150, 450, 750].map((lampX, index) => drawLight(index, lampX));
  const performer = svg(
    "g",
    { class: "performer" },
    svg("circle", { cy: -76, r: 10 }),
    svg("path", { d: "M-6 -62h12l14 42h-40z" }),
    svg("path", { class: "limbs", d: "M-5 -58l-17 -14l-3 -14M5 -58l19 4l13 -9M-6 -22v22M6 -22l6 10l-4 12" }),
  );
  const element = svg(
    "svg",
    { class: "stage", viewBox: "0 0 900 340", role: "img", "aria-label": "Three lights follow a performer" },
    svg("path", { class: "floor", d: "M110 212h680l110 128H0z" }),
    svg("path", { class: "truss", d: `M40 10h820M40 24h820M40 24${"l10 -14l10 14".repeat(41)}` }),
    ...lights.map((light) => light.element),
    performer,
  );
  /** @param {Position} position */
  function move(position) {
    const [x, y] = onFloor(position);
    performer.style.translate = `${x}px ${y}px`;
  }
  move({ x: 0, y: 0 });
  return { element, lights, move };
}

export function drawDoor() {
  const leaf = [svg("path", { d: "M35 104V44a25 25 0 0 1 50 0v60z" }), svg("circle", { cx: 76, cy: 70, r: 3 })];
  return svg(
    "svg",
    { class: "door", viewBox: "0 0 120 110", "aria-hidden": "true" },
    svg("path", { class: "arch", d: "M26 104V44a34 34 0 0 1 68 0v60z" }),
    svg("path", { class: "glow", d: "M35 104V44a25 25 0 0 1 50 0v60z" }),
    svg("g", { class: "leaf" }, ...leaf),
  );
}

export function drawStall() {
  const stripes = [0, 1, 2, 3, 4].map((n) =>
    svg("path", { class: n % 2 ? "pale" : "red", d: `M${20 + n * 16} 14h16L${30 + n * 20} 38a10 9 0 0 1 -20 0z` }),
  );
  const apples = [34, 47, 60, 73, 86].map((cx) => svg("circle", { class: "red", cx, cy: 71, r: 6 }));
  return svg(
    "svg",
    { class: "stall", viewBox: "0 0 120 110", "aria-hidden": "true" },
    svg("path", { class: "wood", d: "M18 36h4v42h-4zM98 36h4v42h-4z" }),
    ...stripes,
    ...apples,
    svg("path", { class: "wood", d: "M14 75h92v29H14z" }),
  );
}
