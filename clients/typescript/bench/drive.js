// Sends events from one process, for scripts/measure-http. Prints the right answers, the others, and the p99 in µs.

import { setTimeout as sleep } from "node:timers/promises";
import { fromClusterFile } from "lanternfall/node";

const [file, token, event, ...numbers] = process.argv.slice(2);
const [doors, callers, seconds, rate] = numbers.map(Number);
const world = await fromClusterFile(file, { token });
const [began, waitsMs] = [performance.now(), []];
let sent = 0;

async function callOn() {
  for (;;) {
    const due = rate ? began + (sent * 1000) / rate : performance.now();
    if (due >= began + seconds * 1000) return;
    sent += 1;
    if (due > performance.now()) await sleep(Math.ceil(due - performance.now()));
    // A few doors are far busier than the rest.
    const [door, avatar] = [Math.random() ** 3, Math.random()].map((share) => 1 + Math.floor(doors * share));
    const reply = await world.send(`hall${door}:door`, event, { avatar: `av${avatar}` }).catch(() => undefined);
    if (reply?.result === "welcome") waitsMs.push(performance.now() - due);
  }
}

await Promise.all(Array.from({ length: callers }, callOn));
const p99Ms = Float64Array.from(waitsMs).sort()[Math.floor(waitsMs.length * 0.99)];
console.log("RESULT", waitsMs.length, sent - waitsMs.length, Math.round(p99Ms * 1000));
