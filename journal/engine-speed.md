# Halving the engine's cost

## The problem

On a quiet machine a key check cost 3.8 µs of a node's CPU, against a goal of 1.3. The engine was over half of that, and
a quarter of a purchase and of the standard mix. Times on the busy build machine varied twofold, so we counted
instructions. The `events` example runs the workloads' own scripts on a host that does no work:

```sh
cargo build --release -p lanternfall-script --example events
valgrind --tool=callgrind --toggle-collect=events::batch target/release/examples/events key_check once
```

## Steps

Instructions for each event, over 20,000 events with different avatars, collection included.

| Step | Commit | Key check | Read | Door | Ten reads | Own state | Purchase |
|---|---|---|---|---|---|---|---|
| Before | | 7,597 | 19,007 | 17,194 | 134,016 | 14,572 | 29,647 |
| 1. No assertions in Luau | ab2cabf | 6,177 | 14,295 | 14,101 | 99,792 | 11,558 | 23,269 |
| 2. Values in place | d9d665c | 4,740 | 8,447 | 10,963 | 51,730 | 8,517 | 17,042 |
| 3. Notes on demand | 88a96e5 | 4,086 | 7,732 | 9,610 | 49,001 | 8,010 | 16,231 |
| 4. Only the event fields in use | dce0f57 | 3,705 | 7,201 | 9,148 | 45,193 | 7,809 | 14,362 |
| 5. Inlining | e651b18 | 3,516 | 7,234 | 8,903 | 45,242 | 7,607 | 14,402 |
| 6. A plain `self` | 020c302 | 3,531 | 7,252 | 8,664 | 45,292 | 7,109 | 14,019 |
| More inlining | | 3,500 | 7,217 | 8,532 | 45,264 | 7,025 | 13,952 |
| Times fewer | | 2.2 | 2.6 | 2.0 | 3.0 | 2.1 | 2.1 |

Steps 2 and 4 include changes made at the same time to the model's `Name` and `check_id`, worth about 200 instructions
of a key check.

1. `lua_type` took 32 instructions, which is too many for a load and a compare. Its disassembly showed assertions: Luau's
   build script never defines `NDEBUG`. `.cargo/config.toml` now does. Debug builds, and so the tests, keep them.
2. The collector runs only between slices, so Rust can hold Luau's values without putting them on its stack. The engine
   reads them from memory and fills its own new tables (`luau/layout.rs`). It leaves a table to the C API only when the
   collector has marked it or a key must be moved. Short keys are cached, and lists and maps of up to 8 fields are reused. `self.state`
   is found without a call. The price is a copy of Luau's struct layouts, which every new VM checks against the C API.
3. Calls and field reads are kept as they came, and encoded only if the handler waits. A call's fingerprint hashes whole
   words: about 90 instructions, where hashing its encoding took about 400.
4. The compiler looks at what each handler does with its `event` parameter. If it only fetches constant fields, the
   others are never made. A purchase had built three tables for an offer that it did not read. Views also reuse the
   string of the id that was asked for.
5. Small steps were inlined, and the two booleans are encoded once.
6. The same analysis, applied to `self`, lets most scripts get a `self` that really holds `state`.

Step 2 also closed a hole. A reused table kept any room that an earlier handler had given it, and the length of a table
with gaps depends on that room, so a replay could have differed. A table whose room has changed is no longer reused.

## Times

After step 6, on a 32-core Xeon VM with a load average near 80. The two builds ran in turn, three times each, and the table
gives the best and worst run's median.

| Event | Before | After |
|---|---|---|
| Key check | 0.60 to 0.90 µs | 0.33 to 0.44 µs |
| Read | 1.3 to 1.8 µs | 0.59 to 0.88 µs |
| Door | 1.3 to 1.9 µs | 0.78 to 1.1 µs |
| Ten reads | 8.5 to 13 µs | 3.2 to 4.7 µs |
| Own state | 1.3 to 2.0 µs | 0.55 to 0.80 µs |
| Purchase | 2.2 to 4.9 µs | 1.2 to 2.6 µs |

With 100,000 purchases suspended (`events crowd`, one run each), the mean step fell from 29 to 17 µs and the heap from
380 to 288 MB. With 20,000 scripts they fell from 44 to 30 µs and from 370 to 293 MB, and the longest step was 23 ms in
both builds.

## What failed, or was not built

- One codegen unit for the crate changed the counts by 1% at most.
- Comparing first bytes before `memcmp` made a state field's search slower: 139 instructions against 114. Comparing
  both ends as words replaced it.
- Judging the event's fields from a script's string constants was not built. `return event`, a loop over it and a
  computed key all see fields that no constant names.
- Decoding a view's state lazily was not built. It needs a metatable, which every loop, `rawget` and encoder would have
  to see through, and the most that it could save is about a quarter of a read.

## What is left

An empty handler costs 1,400 instructions. In a key check, making and collecting the avatar's string is about 500 more.
Each access to `self.state` costs about 300 in Luau's call of a metamethod, before the engine's own work.
