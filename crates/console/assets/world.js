// The world that `lanternfall demo` makes, live. Everything shown comes from the objects' views and emits.

import { ApiError, EARLIER, Unsettled, change, get, holder, repeat, unsettled, url } from "./api.js";
import { card, clock, count, h, itemChips, note, objectLink, problem, refill, whileBusy } from "./dom.js";
import { drawDoor, drawStage, drawStall } from "./drawings.js";
import { watch } from "./watch.js";

/** @import { WorldObject } from "./api.js" */
/** @import { Emit } from "./watch.js" */

const [DOOR, STALL, PERFORMER, KEY] = ["gate:door", "market:stall", "stage:performer", "brass-key"];
const LIGHTS = ["left-rig:light", "centre-rig:light", "right-rig:light"];
const AVATARS = ["ada", "bo"];
const EVERYTHING = [DOOR, STALL, PERFORMER, ...LIGHTS, ...AVATARS];
const FEED_LINES = 7;
/** The performer moves many times a second, so a light that is quiet for this long has stalled. */
const STALLED_MS = 1500;

/** @param {AbortSignal} signal */
export function worldPage(signal) {
  /** @type {Map<string, WorldObject>} */
  const objects = new Map();
  const owners = new Map(EVERYTHING.map((id) => [id, h("span", { class: "node" }, "node ?")]));
  const details = new Map(EVERYTHING.map((id) => [id, h("div", { class: "detail", "data-object": id })]));
  const [stage, door, banner] = [drawStage(), drawDoor(), h("div", { class: "banner" })];
  /** @type {Map<string, number>} */
  const aimedAt = new Map(LIGHTS.map((id) => [id, performance.now()]));
  const mayAct = ["operator", "game"].includes(holder().role);
  const advice = mayAct
    ? "Touch the door or buy an apple, and see what each script read."
    : "The buttons are off, since only a game server's or an operator's token can act for an avatar.";
  const invitation = h("li", { class: "note" }, advice);
  const feed = h("ol", { class: "feed", "aria-live": "polite" }, invitation);

  /** @param {string} id */
  const label = (id) => h("span", { class: "label" }, objectLink(id), owners.get(id) ?? null);
  /** @param {string} id */
  const detail = (id) => /** @type {HTMLElement} */ (details.get(id));

  /**
   * @param {string} tone
   * @param {string} tag
   * @param {(string | Element)[]} text
   */
  function tell(tone, tag, ...text) {
    if (mayAct) invitation.remove();
    const parts = [h("time", {}, clock(Date.now())), h("span", { class: `tag ${tone}` }, tag), h("span", {}, ...text)];
    feed.prepend(h("li", {}, ...parts));
    feed.children[FEED_LINES]?.remove();
  }

  /**
   * @param {string} caption
   * @param {(basis: number) => { path: string, body: object, success?: string }} wish
   * @param {() => number} [look] What the request takes from the live views. The request itself may change that.
   */
  function action(caption, wish, look = () => 0) {
    async function click() {
      const started = performance.now();
      try {
        const basis = unsettled(caption)?.basis ?? look();
        const { path, body, success } = wish(basis);
        const { answer, isEarlier } = await change("POST", path, body, { subject: caption, basis, insists: true });
        const [tag, text] = [
          success ?? answer.result,
          isEarlier ? EARLIER : `${count(performance.now() - started)} ms`,
        ];
        tell(tag === "locked" ? "warn" : "good", tag, `${caption}: ${text}`);
      } catch (error) {
        if (error instanceof Unsettled) return tell("bad", "in doubt", `${caption}:`, problem(error));
        tell(
          "bad",
          error instanceof ApiError ? error.code : "failed",
          `${caption}: ${error instanceof ApiError ? error.reason : error}`,
        );
      }
    }
    /** @type {HTMLButtonElement} */
    const button = h("button", { disabled: !mayAct, click: () => whileBusy([button], click) }, caption);
    return button;
  }

  /** @param {string} avatar */
  const touch = (avatar) => ({ path: url`/v1/objects/${DOOR}/events/touch`, body: { avatar } });

  /** @param {string} id */
  function shown(id) {
    const object = objects.get(id);
    if (!object) throw new Error(`Nothing was sent, since ${id} has not been read yet`);
    return object;
  }

  const price = () => shown(STALL).state.price;
  const adasKeys = () => shown(AVATARS[0]).items[KEY] ?? 0;

  /**
   * @param {string} avatar
   * @param {number} coins
   */
  function buy(avatar, coins) {
    const offer = { give: { coins }, want: { apple: 1 } };
    return { path: url`/v1/objects/${STALL}/events/buy`, body: { avatar, offer } };
  }

  /** @param {number} keysOfAda */
  function handOverKey(keysOfAda) {
    const [from, to] = keysOfAda > 0 ? AVATARS : AVATARS.toReversed();
    return { path: "/v1/transfers", body: { from, to, give: { [KEY]: 1 } }, success: `to ${to}` };
  }

  /**
   * @param {string} id
   * @param {WorldObject | null} object
   */
  function view(id, object) {
    if (id === DOOR) door.classList.toggle("gone", !object);
    if (!object) {
      objects.delete(id);
      refill(detail(id), h("span", { class: "tag bad" }, "gone"));
      const advice = [`There is no ${id} here. `, h("code", {}, "lanternfall demo"), " makes the demo world."];
      return refill(banner, note(...advice));
    }
    objects.set(id, object);
    if (objects.size === EVERYTHING.length) refill(banner);
    const { state, items } = object;
    const version = h("span", { class: "version" }, `v${object.version}`);
    if (id === PERFORMER) {
      stage.move(state.position);
      refill(detail(id), version);
    } else if (id === DOOR) {
      door.classList.toggle("open", state.open === true);
      refill(detail(id), h("b", {}, state.open ? "Open" : "Shut"), version);
    } else if (id === STALL) {
      refill(detail(id), h("b", {}, `${state.sold} sold at ${state.price} coins`), version, itemChips(items));
    } else if (AVATARS.includes(id)) {
      refill(detail(id), itemChips(items), version);
    }
  }

  /** @param {Emit} emit */
  function emit({ id, name, data }) {
    const light = stage.lights[LIGHTS.indexOf(id)];
    if (light && name === "aim") {
      light.aim(data.position);
      aimedAt.set(id, performance.now());
      refill(detail(id), `read v${data.version}, `, h("b", {}, `${data.age_ms} ms old`));
    } else if (light && name === "dim") {
      light.aim(null);
      aimedAt.delete(id);
      refill(detail(id), "has lost the performer");
    } else if (id === DOOR && name === "checked") {
      tell(
        "",
        "read",
        `The door counted ${data.keys} ${KEY} on ${data.avatar}: v${data.version}, ${data.age_ms} ms old`,
      );
    }
  }

  async function markStalledLights() {
    for (const [id, at] of aimedAt) {
      const quietMs = performance.now() - at;
      if (quietMs < STALLED_MS) continue;
      stage.lights[LIGHTS.indexOf(id)].aim(null);
      refill(detail(id), h("span", { class: "tag bad" }, "stalled"), `no news for ${Math.round(quietMs / 1000)} s`);
    }
    return 500;
  }

  async function findOwners() {
    for (const [id, badge] of owners) {
      const { node } = await get(url`/v1/objects/${id}/owner?timeout_ms=1000`).catch(() => ({ node: "?" }));
      refill(badge, `node ${node}`);
    }
    return 2000;
  }

  /** @param {unknown} error */
  const showError = (error) => refill(banner, problem(error));
  const doubt = watch(EVERYTHING, signal, { view, emit, error: showError });
  void repeat(signal, findOwners, showError);
  void repeat(signal, markStalledLights, showError);

  /**
   * @param {Element} picture
   * @param {string} id
   * @param {Element[]} buttons
   */
  const prop = (picture, id, buttons) =>
    h("div", { class: "prop" }, picture, h("div", {}, detail(id), h("div", { class: "row" }, ...buttons)));
  const legend = LIGHTS.map((id, index) => h("div", { class: `light-${index}` }, label(id), detail(id)));
  const touches = AVATARS.map((avatar) => action(`${avatar} touches`, () => touch(avatar)));
  const purchases = AVATARS.map((avatar) => action(`${avatar} buys`, (coins) => buy(avatar, coins), price));
  const avatars = AVATARS.map((id) => h("div", { class: "avatar" }, label(id), detail(id)));
  const performer = h("div", { class: "row" }, detail(PERFORMER), label(PERFORMER));
  const left = [
    card("Stage", performer, stage.element, h("div", { class: "legend" }, ...legend)),
    card("What happened", null, feed),
  ];
  const right = [
    card("Door", label(DOOR), prop(door, DOOR, touches)),
    card("Stall", label(STALL), prop(drawStall(), STALL, purchases)),
    card("Avatars", action("Hand over the key", handOverKey, adasKeys), ...avatars),
  ];
  const columns = [left, right].map((cards) => h("div", { class: "stack" }, ...cards));
  return h("div", {}, doubt, banner, h("div", { class: "columns wide-left" }, ...columns));
}
