# Which world a client belongs to

**The problem.** A rehearsal of a restore has the live world's credentials and tokens. If it also has an address that a client's file names, HTTP clients [wrote there](bugs/11403-client-writes-to-another-world.md), and a binary client could begin there.
But a real restore looks the same to a node, and 0.4.0's manual lets HTTP clients go on after one.

| Option | Verdict |
|---|---|
| Warn at `--keep-tokens` | No fix. |
| Sign the world into tokens | `--keep-tokens` exists so that tokens outlast a restore. |
| Name the world in client files only | Clients made from URLs, or from older files, would stay open to it. |
| Also keep every client to the first world that answers, for good | A program that follows 0.4.0 would stop after a restore, with nothing in its file to say why. |
| **Name it in client files. Keep any other client to its first world, until every address that it knows has answered for another.** | Chosen. A rehearsal takes some addresses, and a restore takes all. |

A silent address does not count as having changed hands. Otherwise an outage of the live world would send its clients to the rehearsal.
A client that knows one URL and no world has no protection from a balancer that mixes two worlds, so it should be given `world`.

The check costs a header and a comparison. A node of 0.4.0 ignores the header, so no format is needed. The binary handshake already named the world, and the client now compares that with its file.
An operator's file names no world, since it is written before the founding.
