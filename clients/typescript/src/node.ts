// What only Node.js can do: read a cluster file, and trust the authority in it.

import { readFile } from "node:fs/promises";
import * as http from "node:http";
import * as https from "node:https";
import { checkServerIdentity, type PeerCertificate } from "node:tls";
import { Client } from "./client.js";
import { type Exchange, NotSent } from "./exchange.js";
import { refuseUnknown } from "./options.js";

/** Every node's certificate has this name, whatever the node's address. */
const NODE_NAME = "node.lanternfall";

interface ClusterFile {
  nodes: { http: string }[];
  token: string;
  ca?: string | null;
  world?: number;
}

/** Uses the file's authority, and its token unless given another. It learns of nodes that the file lacks. */
export async function fromClusterFile(
  path: string | URL = ".lanternfall/cluster.json",
  { token, timeout_ms, ...unknown }: { token?: string; timeout_ms?: number } = {},
): Promise<Client> {
  refuseUnknown(unknown);
  const cluster: ClusterFile = JSON.parse(new TextDecoder().decode(await readFile(path)));
  const nodes = cluster.nodes.map((node) => node.http);
  return new Client(nodes, token ?? cluster.token, {
    timeout_ms,
    exchange: byNode(cluster.ca ?? undefined),
    learns_nodes: true,
    world: cluster.world,
  });
}

/** The cluster's own authority vouches for a node at any address. */
const checkNode = (host: string, certificate: PeerCertificate): Error | undefined =>
  checkServerIdentity(NODE_NAME, certificate) && checkServerIdentity(host, certificate);

function byNode(ca: string | undefined): Exchange {
  const plain = new http.Agent({ keepAlive: true });
  const secure = new https.Agent({ keepAlive: true, ...(ca && { ca, checkServerIdentity: checkNode }) });
  return (url, { body, ...options }) =>
    new Promise((resolve, reject) => {
      const isSecure = url.startsWith("https:");
      const request = (isSecure ? https : http).request(url, { ...options, agent: isSecure ? secure : plain });
      let isConnected = false;
      request.on("socket", (socket) => {
        if (socket.connecting) socket.once(isSecure ? "secureConnect" : "connect", () => (isConnected = true));
        else isConnected = true;
      });
      request.on("response", (response) => {
        const world = response.headers["lanternfall-world"]?.toString();
        resolve({ status: response.statusCode ?? 0, world, text: response.setEncoding("utf8") });
      });
      request.on("error", (cause) => reject(isConnected ? cause : new NotSent(cause.message, { cause })));
      // With a string for its body, Node.js would write the headers as UTF-8 too, and so change the key.
      request.end(body === undefined ? undefined : Buffer.from(body));
    });
}
