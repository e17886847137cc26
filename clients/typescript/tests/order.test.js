// The order of overlapping calls to one object, when the client turns to another node.

import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import { text } from "node:stream/consumers";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client } from "lanternfall";
import { serve, startCluster } from "./cluster.js";

const { world, nodes, token } = await startCluster({ after });
await world.deploy("till", "return { count = function(self) self.state.n += 1 return self.state.n end }");

for (const [at, place] of ["node", "owner"].entries()) {
  test(`the resend of another call lets no call pass a batch that is on its way to the ${place}`, async (t) => {
    const [id, batch] = [`r${at}:till`, new EventEmitter()];
    await world.create(id, { script: "till", state: { n: 0 } });
    let breaks = 1;
    const proxyOf = (node) =>
      serve(t, async (request, response) => {
        const { method, url, headers } = request;
        const body = method === "GET" ? undefined : await text(request);
        if (url.startsWith("/v1/scripts") && breaks-- > 0) return response.destroy();
        if (url.startsWith("/v1/batch")) {
          if (place === "owner") response.flushHeaders();
          batch.emit("left");
          await once(batch, "may arrive");
        }
        const answer = await fetch(node.http + url, { method, headers, body });
        response.statusCode = answer.status;
        response.end(await answer.text());
      });
    const client = new Client(await Promise.all(nodes.slice(0, 2).map(proxyOf)), token, { timeout_ms: 60_000 });
    const count = async () => (await client.send(id, "count")).result;
    await count();
    const counts = [count(), count()];
    await once(batch, "left");
    await client.versions("till");
    counts.push(count());
    await Promise.race([counts[2], sleep(300)]);
    batch.emit("may arrive");
    assert.deepEqual(await Promise.all(counts), [2, 3, 4]);
  });
}
