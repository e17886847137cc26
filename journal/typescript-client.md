# The TypeScript client, and one list of cases

## The problem

Game servers and staff tools are often written for Node.js or a browser. Calling the HTTP API by hand is easy, and resending safely is not: the Python client took several bugs to learn which answers leave a change in doubt.
With three clients, a route could also reach one and miss another.

## Choices

| Question | Chosen | Otherwise |
|---|---|---|
| How does it make a request? | Through one function: `fetch`, or Node's `http` when it reads a cluster file | Node's `fetch` cannot trust a cluster's own authority without a dependency. No `fetch` says whether a request left, so with it every failure leaves a change in doubt. |
| What is sent again when a frame's answer is lost? | Only its events, each by itself under the key that it had in the frame | Sending the whole frame again is less code. But an owner takes a lower number after a quiet second, so old positions could come back after an outage and trip sensors. The price is that an event under its own key waits for a commit even if it changes nothing. |
| Which origins may call a node? | All | A list would be one more setting, and guard nothing, since no browser sends a token by itself. |
| In what form are the shared cases? | As ordinary tests in one language. Each other client has a small program that makes the calls which it reads. | Cases as JSON would need a matcher, variables and faults written three times. |

## What JavaScript would have changed silently

- `JSON.stringify` turns NaN into null, and null removes a field. It turns a `Map` into an empty table. Both are refused.
- A URL's parser folds `..` away even when it is escaped, so a withdrawal for an avatar of that name would reach another route. Such names are refused.
- Node.js writes the headers as UTF-8 when the body is a string, so a key with an umlaut would differ between clients. The body goes as bytes.

The shared cases paid at once: their first run with goods found that the Python client dropped an item's properties.
