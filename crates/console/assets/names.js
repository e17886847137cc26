// Tells a misspelt name from one that has nothing to show.

import { get, hasCode, holder, sleep, url } from "./api.js";

/** @import { Holder } from "./api.js" */

const SEARCH_MS = 3000;

/**
 * Whether any page of a listing passes `test`.
 * @param {string} path
 * @param {(page: any) => boolean} test
 */
async function isListed(path, test) {
  let page = await get(path);
  while (!test(page) && page.next !== null) page = await get(path + url`?after=${page.next}`);
  return test(page);
}

/**
 * Throws unless the name has a token, an object, a script or a suspension. Returns false if that is not known in time,
 * since a suspension must not wait for a shard that is down.
 * @param {string} name
 */
export async function checkCreator(name) {
  if (name === "operator" || (holder().role === "creator" && name === holder().name)) return true;
  const holds = (/** @type {Holder} */ token) => token.role === "creator" && token.name === name;
  const search = async () =>
    (await isListed("/v1/creators", (page) => page.suspended.includes(name))) ||
    (await isListed("/v1/tokens", (page) => page.tokens.some(holds))) ||
    (await isListed(url`/v1/creators/${name}/objects`, (page) => page.ids.length > 0)) ||
    (await get(url`/v1/scripts?creator=${name}`)).scripts.length > 0;
  const isKnown = await Promise.race([search().catch(() => null), sleep(SEARCH_MS).then(() => null)]);
  if (isKnown === false) throw new Error(`No creator named ${name} has a token, an object, a script or a suspension.`);
  return isKnown === true;
}

/**
 * Throws if the object is known not to exist.
 * @param {string} id
 */
export async function checkObject(id) {
  await get(url`/v1/objects/${id}`).catch((error) => {
    if (hasCode(error, "not_found")) throw new Error(`There is no object named ${id}.`);
  });
}
