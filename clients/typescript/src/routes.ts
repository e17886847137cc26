// Puts ids and names into the paths of routes.

import { invalid } from "./errors.js";
import { checkText } from "./options.js";

/** A template tag that keeps each name inside its own part of the path. */
export function route(parts: TemplateStringsArray, ...names: string[]): string {
  // A URL's parser or a proxy would fold these into the path, and so reach another route.
  const lost = names.find((name) => /^\.{0,2}$|\//.test(checkText("an id or name", name)));
  if (lost !== undefined) throw invalid(`"${lost}" cannot be part of a URL`);
  return `/v1${String.raw(parts, ...names.map((name) => encodeURIComponent(name).replace("%3A", ":")))}`;
}
