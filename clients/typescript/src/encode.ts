import { LanternfallError } from "./errors.js";

/** Whether it inherits a getter or a field, which JSON would leave out. */
function inheritsData(value: unknown): boolean {
  const parent: object | null = Object.getPrototypeOf(value);
  if (parent === null || parent === Object.prototype) return false;
  const members = Object.entries(Object.getOwnPropertyDescriptors(parent));
  return members.some(([name, it]) => name !== "__proto__" && typeof it.value !== "function") || inheritsData(parent);
}

/** Whether JSON has all of a value, apart from its members. A class's instance is its own fields. */
function isWhole(value: unknown): boolean {
  if (typeof value === "number") return Number.isFinite(value);
  const kind = Object.prototype.toString.call(value).slice("[object ".length, -1);
  if (kind === "Object") return !inheritsData(value);
  return ["Undefined", "Null", "Boolean", "String", "Array"].includes(kind);
}

/** JSON would leave out an item whose count is undefined, so that an offer would want nothing for its coins. */
function checkCounts(request: Record<string, unknown> | undefined): void {
  for (const field of ["items", "mint", "burn", "give", "take", "want"]) {
    for (const [name, count] of Object.entries(request?.[field] ?? {})) {
      if (count === undefined) throw new LanternfallError({ code: "invalid", message: `${name} has no count` });
    }
  }
  if (request?.offer) checkCounts(request.offer as Record<string, unknown>);
}

/** JSON alone would turn NaN or an invalid date into null, which removes a field, and bytes into an empty table. */
export function encode(body: object): string {
  for (const request of [body].flat()) checkCounts(request as Record<string, unknown>);
  return JSON.stringify(body, function (this: Record<string, unknown>, name, value: unknown) {
    const isErased = (value ?? null) === null && (this[name] ?? null) !== null;
    if (isWhole(value) && !isErased && !ArrayBuffer.isView(this[name])) return value;
    throw new LanternfallError({ code: "invalid", message: `${name} has no JSON form` });
  });
}
