# Which family of design

**Problem.** A script on one server needs data from another on almost every event. It must never block its server, never
see data older than its bound, and never duplicate an item. For each server the load is small (200,000 objects and 10,000
events a second), so the difficulty is distance, failure and uneven crowds.

The options were compared on paper, from a survey of existing systems and from peers timed on one 32-core machine before
this project began. Only the last was built.

| Family | Examples | Why not |
|---|---|---|
| One transactional store behind the scripts | Darkstar, Nakama, PostgreSQL | Every purchase crosses one database. Batched PostgreSQL reached 330,000 a second, which is the whole world's need with no room, and one pause stops everyone. |
| Durable actors, every remote read a call | Restate, Orleans, Durable Objects | Reads are 65% of the mix, and each would be a round trip. Restate also logs them: 5,000 key checks a second, 500 for each core. |
| Ghost copies with no age | BigWorld, SpatialOS, Colyseus | Reads are cheap, but nothing says how old a copy is, and handover can lose updates. |
| Sagas over sharded caches | Valkey | 45,000 purchases a second for each core, but half-done transfers are visible, and stay if the coordinator dies. |
| Everyone computes everything | Croquet | Does not divide among 2,000 servers. |
| **One owner for each object, with replicas whose age is vouched for** | Parts of CockroachDB, Durable Objects, RIFL | Chosen. |

**What was taken from where.** Watermarks for a whole stream, so that idle objects cost nothing, follow CockroachDB's
closed timestamps. The output gate is Durable Objects'. Outcomes stored with the data and freed by acknowledgement are
RIFL's. Reservations in place of locks are TigerBeetle's, and offers are Zoe's.

**What it costs.** A default read can be 250 ms old, so a door may admit someone who has just given the key away. Every
change is applied five times (see [running-ahead.md](running-ahead.md)). No read spans two objects as one snapshot.
