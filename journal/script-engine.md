# The script engine

## The problem

A key check has about 1.3 µs of a core for everything, sockets included, and a node must hold 100,000 suspended
handlers. Scripts come from strangers. Creators know Luau.

## Engines

An earlier spike timed a door event, answered at once or after one suspension:

| Engine | At once / suspending | A suspended handler |
|---|---|---|
| Luau, mlua's safe API | 1,584 / 1,679 ns | 1.5 KB |
| Luau, the C API | 455 / 481 ns | 1.5 KB |
| wasmtime, with a hand-written integer handler | 266 / 399 ns | 14 KB |
| piccolo | 1,346 / 1,397 ns | 1.2 KB |
| rhai | 2,270 ns / cannot suspend | |

We chose Luau's C API. The safe API alone would spend the whole budget, and Wasm needs a compiler on the creator's side.
The `unsafe` code for it is in `crates/script/src/luau`. Luau is not patched: what it lacks is added by rewriting its bytecode
(see [iteration-order](iteration-order.md) and [script-budgets](script-budgets.md)).

## What the engine costs

These are the first version's figures, from smaller scripts than the example has now; [engine-speed](engine-speed.md) has
the later ones. `cargo run --release -p lanternfall-script --example events`: CPU time for each event, on a host that does no work, with
the watchdog on. The machine was a 32-core Xeon VM with a load average of 50 to 100. Each run gives the median of 15
batches of 50,000, and runs differed by a factor of two or more, so the table gives the best and worst run.

| Event | Best run | Worst run |
|---|---|---|
| An empty handler | 0.17 µs | 0.31 µs |
| A counter in the object's own state | 0.62 µs | 1.1 µs |
| A key check | 0.63 µs | 1.2 µs |
| A door: a read, a write and a timer | 1.05 µs | 1.2 µs |
| A purchase, which suspends and resumes | 2.1 µs | 5.9 µs |
| Ten reads in a loop | 6.9 µs | 9.6 µs |

The aims were 0.6 µs for the key check and 1.5 µs for the purchase. Neither was met on that machine. The profile is flat:
no function takes over 6%.

What keeps it this low:

- `self` and `self.state` are two empty tables shared by all handlers, whose metamethods look at the running one. A
  field is decoded only when it is read.
- Coroutines, and the Rust side of a handler with its buffers, are pooled.
- A handler that does not take `event` is not given one.
- Once a handler has ended, nothing that it touched is reachable, so its event, view and decoded tables are wiped and
  reused. A profile of a whole node under the standard mix had put Luau's allocator at about a quarter of the time,
  mostly in cache misses. In this benchmark, where everything stays in cache, reuse gained only 3 to 8%.

## One VM or many

The last phase of Luau's marking cannot be divided, and it walks every coroutine that ran during the cycle. The `crowd`
run of the same example keeps 100,000 purchases suspended, and a million times starts one and ends a random other. The
one-VM rows are the same code with `VM_HELD_BYTES` raised to 4 GiB.

| VMs | Scripts | Mean step | p99.99 | Longest | Largest heap |
|---|---|---|---|---|---|
| One | 1 | 17 µs | 1.0 ms | 26 ms | 268 MB |
| One | 20,000 | 23 µs | 0.8 ms | 16 ms | 408 MB |
| 4 MiB each | 1 | 24 µs | 1.0 ms | 9.8 ms | 382 MB |
| 4 MiB each | 20,000 | 38 µs | 1.1 ms | 2.5 ms | 529 MB |

Many VMs cost 35 to 70% more time and 30 to 40% more memory in that state, because scripts are loaded again as their
VMs fill. We chose them, because nothing may hold a node for 20 ms and one VM's pause grows with its heap. An earlier run
with one VM peaked at 10 ms, so the pause depends on luck as well. A node with few suspended handlers has one VM
either way.

The first version reached 565 MB with one script. A VM whose handlers are ending allocates almost nothing, so it was
never collected. Ended handlers now count towards the next cycle.

A step in that state costs ten times a warm purchase. The profile points to cache misses, in marking and at the first
touch of each coroutine.

## Module variables

One loaded copy of a script serves all its objects, and a new owner loads its own, so module variables cannot change.
Running the top-level code for each event needs no checks, but the spike measured 0.6 to 2.6 µs an event for it. Instead,
deploy runs that code once and freezes all that it can reach. It then refuses any function that outlived the load and
assigns an outer variable or plainly writes to an outer table. Helpers that only build constants are gone by then, so they pass.

Deploys compile in one long-lived child process: 20,000 scripts took 2.7 to 5.7 s.
