import { invalid } from "./errors.js";

/** For the options that a method neither knows nor passes on to a node. One of them may be a condition. */
export function refuseUnknown(options: object): void {
  const [name] = Object.entries(options).find(([, value]) => value !== undefined) ?? [];
  if (name !== undefined) throw invalid(`unknown option \`${name}\``);
}

/** JavaScript would turn any other value into text, so that every missing id would name the object `undefined`. */
export function checkText(what: string, value: unknown): string {
  if (typeof value !== "string")
    throw invalid(`${what} must be a string, not ${value === null ? "null" : typeof value}`);
  return value;
}
