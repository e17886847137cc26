// A real Chromium, whose pages come by plain HTTP from names that are not the machine's own, as a staff tool's may.

import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { chromium } from "playwright-core";
import { serve } from "./cluster.js";

/** In this page, `name` stands for the loopback address `host`. */
export async function newPage(scope, name, host) {
  const executablePath = process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
  const args = ["--disable-gpu", "--disable-quic", `--host-resolver-rules=MAP ${name} ${host}`];
  const browser = await chromium.launch({ executablePath, args });
  scope.after(() => browser.close());
  return browser.newPage();
}

/** The TypeScript client as a performer, in a page of another origin than any node's. */
export async function inChromium(scope, file, token, timeout_ms) {
  const site = await serve(scope, ({ url }, response) => {
    if (!url.endsWith(".js")) return response.writeHead(200, { "Content-Type": "text/html" }).end("<p>Tools</p>");
    const source = readFileSync(new URL(url === "/face.js" ? "face.js" : `../dist${url}`, import.meta.url));
    response.writeHead(200, { "Content-Type": "text/javascript" }).end(source);
  });
  const page = await newPage(scope, "tools.test", "127.0.0.1");
  await page.goto(site.replace("127.0.0.1", "tools.test"));
  const urls = JSON.parse(readFileSync(file, "utf8")).nodes.map(({ http }) => http);
  await page.evaluate(
    async ([urls, token, timeout_ms]) => {
      const [{ Client }, { faceOf }] = await Promise.all([import("/index.js"), import("/face.js")]);
      globalThis.face = faceOf(new Client(urls, token, { timeout_ms }));
    },
    [urls, token, timeout_ms],
  );
  return async (...call) => {
    const { answer, error } = await page.evaluate(
      async (call) => (await globalThis.face.ask("together", [call]))[0],
      call,
    );
    if (error) throw Object.assign(new Error(), error);
    return answer;
  };
}
