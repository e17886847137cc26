# Bug 6503: nginx held every stream back, and a browser could not send a frame

**Fixed.** 0.3.0 has it. The clients had been tested only behind the project's own proxies, which pass everything.

| With its defaults | What happened | Fix |
|---|---|---|
| nginx 1.22 buffers an answer | A watch ended with `timeout` | Streams and batches say `X-Accel-Buffering: no` |
| nginx takes 1 MiB of a body | A load's request could pass that, and was resent until its time was up | The libraries cut loads at about half of it. A proxy's 413 is `limit` at once. |
| A browser sends only the headers that a preflight allows | `Frame-Time` was not among them | It is, and so is any header of the page's own |
| A page that comes by plain HTTP has no locks and no `randomUUID` | The console could neither watch nor change anything | It makes its own ids, and each such tab has its own stream |
| HAProxy checks health with `OPTIONS` | 405 | The three probes take it. HAProxy itself was not run. |

**Test.** `proxied.test.js` makes every call of each client through Debian's nginx, and fails if the TypeScript client has a method that it leaves out.
