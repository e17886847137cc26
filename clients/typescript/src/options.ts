import { LanternfallError } from "./errors.js";

/** For the options that a method neither knows nor passes on to a node. One of them may be a condition. */
export function refuseUnknown(options: object): void {
  const [name] = Object.entries(options).find(([, value]) => value !== undefined) ?? [];
  if (name !== undefined) throw new LanternfallError({ code: "invalid", message: `unknown option \`${name}\`` });
}
