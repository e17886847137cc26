export { Client, type ClientOptions } from "./client.js";
export type * from "./diagnosis.js";
export { type Code, FinalError, LanternfallError } from "./errors.js";
export type * from "./values.js";
