# What release 62b93f0 promises

The list against which [each check of the promises](runs/promise-checks.md) is judged. An independent review took it from the README and
`docs/` of that release, without the source, and a second one compared it with them again and added P89 to P103 and L23 to L29.
Later documents may promise more, and never less.

"Design" is the five promises that the project was built to:

1. An acknowledged write is logged on the owner and two other servers, survives any single crash, and applies once even if resent.
2. An object's writes apply in one order. A script sees its own writes, and no reader sees a version go back.
3. A replica read is never older than the script's bound. Otherwise it fails visibly.
4. A transfer is all or nothing. Under a partition it may be refused.
5. A paused or cut-off server delays only the scripts that need its objects, and they get timeouts, not hangs. The one exception
   is a handler that clashes with another's claim, which needs whatever that one needs.

The other sources are pages of `docs/`. The last column names the checks of the *history check*, a black-box recorder that is kept outside
this repository. A *scene* is one of its checks that plays a single race. "Not recorded" means that it has none, and names what else
covers the promise: the [fault harness](../docs/testing.md#real-processes), the simulator (sim) or the tests.

## The five promises

| | Promise | Source | Check |
|---|---|---|---|
| P1 | An acknowledged write is logged on the owner and two other servers. | Design 1 | Scene `saved-on-three`. Syncs are not recorded: sim `saved` |
| P2 | It survives any single crash, and any number of crashes at once. | Design 1; promises | `exactly-once`, `answers-tell-the-truth` |
| P3 | It applies exactly once, even if resent to any node. | Design 1 | `exactly-once`, `early-answers-once`, `answers-tell-the-truth` |
| P4 | A resend gets the same outcome, a handler's refusal included. | promises; http-api | `one-outcome`, `keys-give-one-outcome` |
| P5 | A refused request never applies. `overloaded`, `refused` and `stale` mean that nothing was done, and `partial` that something was. | promises; script-api | `exactly-once`, `answers-tell-the-truth` |
| P6 | A request that timed out applies at most once. | promises | `exactly-once`, `answers-tell-the-truth` |
| P7 | No reply, emit or replica shows anything that is not saved. | promises | `single-order`, `reruns-are-atomic`, `client-views` |
| P8 | An object's changes apply in one order, which agrees with real time. Writes, events and fresh reads are linearizable. | Design 2; promises | `single-order`, `client-views`, `shops-never-oversell` |
| P9 | One client's requests to an object start in the order sent. One avatar's events take effect in order. | promises; rust-client | `client-order`, `early-answers-once` |
| P10 | A script sees its own changes, and its finished writes, calls and trades. | Design 2; script-api | `read-your-writes`, `own-writes-after-early-answers`, `purchases-are-seen`, `scripts-see-what-they-destroy`, scene `reads-its-own-state` |
| P11 | No version goes back for a script or its watch. | Design 2 | `versions-for-scripts`, `scripts-never-go-back`, `versions-for-streams`, `watches-keep-order` |
| P12 | No version goes back for an HTTP reader or stream, on any node. | Design 2; http-api | `versions-with-min-version`, `versions-for-any-http-reader`, `versions-for-streams` |
| P13 | The Rust client's `get`, `peek` and `follow` never show a version older than one that they have shown. | Design 2; rust-client | `client-never-goes-back` |
| P14 | No version goes back when an id is deleted and made again. | promises | `client-never-goes-back`, `scripts-never-go-back` |
| P15 | A Rust `get` or `peek` holds every change that this client had seen acknowledged. | rust-client | `client-never-goes-back`, `peeks-hold-own-purchases` |
| P16 | A view holds all that was acknowledged or seen more than `age_ms` before, and `age_ms` is within the bound (250 ms by default). Otherwise the read fails. | Design 3; promises | `bounded-age`, `bounded-age-of-counts`, `client-views`, `watches-keep-order`, scene `age-in-restarted-watch` |
| P17 | A fresh read holds every change seen before the call, also in a turn that runs again. | promises; script-api | `bounded-age`, scenes `fresh-reads-in-a-second-run`, `fresh-read-after-a-trade` |
| P18 | A transfer is all or nothing. Under a partition it may be refused. | Design 4 | `transfers-all-or-nothing`, `goods-add-up`, `background-load-is-right` |
| P19 | A script's trade that raises, even `timeout`, has moved nothing and never will. | promises; script-api | `transfers-all-or-nothing`, `goods-add-up` |
| P20 | Once either side shows a transfer, a later fresh read of the other shows it too. | promises | `transfers-never-seen-in-half`, `scripts-see-no-half-transfer`, `purchases-are-seen` |
| P21 | A paused or cut-off server delays only the scripts that need its objects. | Design 5 | `bystanders-get-no-error`, `bystanders-are-not-delayed`, `load-bystanders-get-no-error`, `peeks-are-not-disturbed`, `isolation-of-sends-and-watches`, scenes `isolation-*` |
| P22 | That covers a follower, a hop, the directory, a script's home and a former owner. Only a claim is an exception. | Design; rust-client, "Separate fates" | The same, with the faults `kill-director` and `pause-director`; scenes `isolation-from-*` |
| P23 | Those scripts get timeouts, not hangs. Every call ends by its deadline. | Design 5; rust-client | `timeouts-not-hangs` |
| P24 | A healed cluster finishes all that was under way. | promises | `sends-and-handlers-once`, `nothing-is-left`, `healed-cluster-serves`, `no-object-is-stuck` |
| P25 | A shard serves while three of its four members can reach each other. | promises | `carries-on` |
| P26 | A member with an old, empty or corrupt disk catches up before it votes or answers. One bad disk at a time loses nothing. | Design; promises; disk-format | Scene `returning-member-catches-up`; all checks under the faults `old-disk`, `empty-disk`, `every-disk`, `rot`, `corrupt-disk` |
| P27 | With a full disk nothing unsaved is acknowledged, and the node hands its shards over. | disk-format | All checks under the fault `full-disk` |

## Handlers

| | Promise | Source | Check |
|---|---|---|---|
| P28 | An object's handlers act as if they ran one at a time, unless they sleep or take a lock. "Check, call, record" needs no lock. | script-api | `shops-never-oversell`, `banks-never-overdraw`, `reruns-are-atomic`, `offers-respect-claims`, `spawns-and-pickups` |
| P29 | A call back runs inside the handler that caused it, also while that tries again under its key. | script-api | `calls-back-run-inside`, `calls-back-record-for-their-cause` |
| P30 | A script's write or call that is tried again under `opts.key` applies once. | script-api | `exactly-once`, `calls-back-run-inside` |
| P31 | A turn that fails leaves no change, trade, send, timer or emit. | promises | `reruns-are-atomic`, `answers-tell-the-truth`, `goods-add-up` |
| P32 | A handler that has had an effect runs to its end exactly once, on the code that it began with. | promises | `sends-and-handlers-once`, `two-trades-and-offers`, `locks-and-sleeps` |
| P33 | A second trade ends the turn. An error after it leaves the first standing. | script-api | `two-trades-and-offers` |
| P34 | An offer covers one trade, by the handler that got it, within its terms. | promises; script-api | `two-trades-and-offers` |
| P35 | After `math.random`, an offer with `want` covers no trade. | script-api | `two-trades-and-offers` |
| P36 | A lock has one holder, until its handler ends. | promises | `locks-and-sleeps` |
| P37 | No update is silently lost across a sleep or a lock: the handler starts again or raises `conflict`. | promises; script-api | `locks-and-sleeps` |
| P38 | A wait for a claim ends, in `conflict` at worst, and such a call never applies. | script-api | `answers-tell-the-truth`, `nothing-is-left` |
| P39 | A store follows the rules of the state, key by key, and loses no `set` or edit. | script-api | `stores-keep-every-set`, `banks-never-overdraw` |
| P40 | Sends arrive once, in order for each pair of objects. | promises | `sends-and-handlers-once`, `failed-deliveries` |
| P41 | A send, timer or watch that fails with no effect, for a cause that may pass, runs again until it has succeeded once. Later sends wait. | promises; script-api | `failed-deliveries` |
| P42 | Any other failure goes on the object's list, which survives crashes and backups. A retry runs it once. | script-api | `failed-deliveries` |
| P43 | A timer fires once and not early, unless it is replaced or cancelled. A repeating one goes on. | promises | `timers-fire-once`, `failed-deliveries` |
| P44 | A watch keeps its bound, runs one at a time, never goes back, and ends on the newest version. Each run gets a newer view. | promises; script-api | `watches-keep-order`, `watches-do-not-repeat` |
| P45 | A follower gets an object's emits in order, or is told that it missed some. It ends with the newest view. | promises; rust-client | `client-follows`, `new-followers-miss-nothing` |
| P46 | A spawn makes one object, whose `_init` succeeds once, before any event. | promises | `spawns-and-pickups`, `upgrades-run-once`, `no-old-code-on-new-state` |
| P47 | Each `_upgrade` succeeds once, and repeats no saved turn. | promises; script-api | `upgrades-run-once`, `no-old-code-on-new-state` |
| P48 | No old code runs on new state. | script-api | `no-old-code-on-new-state` |
| P49 | A module's code is fixed at deploy. | script-api | `upgrades-run-once` |
| P50 | A rollback does not lower an object's version. A newer object answers `conflict`. | script-api | Not recorded: sim `init` |
| P51 | `if_version` is honoured. | script-api; http-api | `client-views` |
| P52 | Work that has had no effect is dropped at its deadline, and never applies. | promises | Not recorded |
| P53 | `world.destroy` and `DELETE` refuse an object that holds items. | script-api; http-api | `spawns-and-pickups`, for `world.destroy` |
| P54 | Values are kept exactly: no silent rounding, zero keeps its sign, untouched data never changes. | script-api | Not recorded: harness `values` |
| P55 | `set-script` keeps state, stores and items, and runs `_init` only as documented. | http-api | The second load swaps scripts under all its checks. `--init`: the project's HTTP tests |

## Keys

| | Promise | Source | Check |
|---|---|---|---|
| P56 | A caller's key is remembered for 24 hours, through failovers, moves and splits. | http-api | `one-outcome`, `keys-give-one-outcome`, for minutes only |
| P57 | A key is the same over HTTP and the Rust client, and belongs to one holder and one object. | http-api; rust-client | `keys-give-one-outcome`, for the first half |
| P58 | A key that is used again with another request is `invalid`. | http-api | Not recorded: the project's HTTP tests |
| P59 | A key that a node made gives its outcome for two minutes, then `expired`, and never applies twice. | promises | `exactly-once` and `keys-give-one-outcome`, for seconds only; harness `keys` |
| P60 | A key stays free after `overloaded`, or a refusal before the handler began. | http-api | `one-outcome`, `keys-give-one-outcome` |
| P61 | The Rust client and the command line resend by themselves, for ten minutes, and nothing applies twice. | rust-client; cli | `answers-tell-the-truth`, `early-answers-once`. Not for ten minutes: sim |
| P62 | The Python client's `refused`, `overloaded` or `stale` means that no attempt made the change. | python-client | Not recorded: its own tests |
| P63 | A keyed bulk load can be sent again, and creates only what is missing. | http-api | Not recorded: the project's HTTP tests |
| P64 | A change from the console applies once. | cli | Not recorded: the console's tests |

## Backups and operations

| | Promise | Source | Check |
|---|---|---|---|
| P65 | A backup holds all that was acknowledged before it began, with no transfer in half and no send lost or repeated. | operations | `backups-are-whole`, `restore-is-whole`, `restore-keeps-the-rules` |
| P66 | A restored world keeps the rules. Handlers finish with their locks and claims, and timers, watches and retries go on. | operations | `restore-is-whole`, `restore-keeps-the-rules` |
| P67 | Keys give their outcomes after a restore. | operations | `restore-keeps-the-rules` |
| P68 | A restore retires the old tokens, unless it has `--keep-tokens`. | operations | Not recorded: the project's tests |
| P69 | A backup that cannot take everything fails and writes nothing. `restore` checks the whole file first. | operations | Not recorded: the project's tests |
| P70 | SIGTERM hands shards over and ends the node with 0 within 3 s. A rolling restart loses nothing. | operations | All checks under the fault `rolling`; `processes-stay-up` |
| P71 | A node can join, and a live or dead one can be drained, under load. | operations | All checks under the faults `join-drain`, `drain-dead` |
| P72 | A node that is silent for 30 s is rebuilt, and gets a share back. A slow machine lends shards. | operations | All checks under the faults `outage` and `slow-machine`. The speed of relief: none |
| P73 | Events and failover never wait for the directory. | architecture | `bystanders-*` and `carries-on` under `kill-director` |
| P74 | A node that has started becomes ready, and none dies by itself. | operations | `processes-stay-up`, and the wait after every fault |
| P75 | A node refuses another node's folder, or a later format. Folders of every release open. | disk-format | Not recorded: `--test upgrade` |
| P76 | Under overload the only error is `overloaded`, no answer is wrong, and a busy owner keeps its shards. | promises; Design | `answers-tell-the-truth` under `flood` and `surge`. Rates and depositions: harness `overload` |

## Roles, tokens and limits

| | Promise | Source | Check |
|---|---|---|---|
| P77 | Each role may do only what the table of roles allows, over HTTP and the binary protocol alike. | http-api; security | `roles-are-kept` |
| P78 | A name that starts with `_` reaches only its script, its creator and operators, at any depth. | security | `private-fields-stay-private` |
| P79 | Only the object itself can raise a handler whose name starts with `_`. | script-api | `roles-are-kept` |
| P80 | Scripts cannot make items, take without an offer, or write to another creator's object. | security | `goods-add-up`, `two-trades-and-offers`, `roles-are-kept` |
| P81 | A node that has heard of a revoked token refuses it, and keeps the list. | security | `revoked-tokens-stay-dead` |
| P82 | The directory lists every live token. Revoking one ends those that it made. | security | `revoked-tokens-stay-dead`, for the list. Descendants: the project's tests |
| P83 | Nodes refuse to listen beyond loopback without TLS. Secrets and data are readable only by their owner. | security | Not recorded: the project's tests |
| P84 | Whatever passes a limit on size, count, CPU or memory is refused with `limit` or `overloaded`, and harms no node. | limits | Not recorded: the project's tests and fuzzers |
| P85 | Creators take equal turns, so one within its quota cannot shut out another. | security; limits | Not recorded: `workloads/hostile`, harness `fair-shares` |
| P86 | What a node or switch holds for a stalled or hostile client is bounded. | limits; security | Not recorded |
| P87 | Ages and leases hold with clocks that drift by 1%, and wall clocks that jump. | promises | Not recorded: sim |
| P88 | A line at one object is bounded by time. It refuses at once what it would not reach in time. | promises | Scene `an-avatars-line-recovers`. Other lines: none |

## Added by a second reading

| | Promise | Source | Check |
|---|---|---|---|
| P89 | Disks and machines can be replaced one at a time, each once every `/readyz` answers 200, however long each is away. | operations | Harness, under `replace-disks` and `replace-disks-and-boot` |
| P90 | A shard's four copies are on four machines, so a cluster of four machines survives the loss of one. | operations | The same; `carries-on` under `kill-machine` |
| P91 | A node is not ready while it lags, or while a shard counts on a copy that it has lost. | operations | The wait after every fault |
| P92 | Every file that `backup` writes can be restored, with each value, script version and transfer as it was. | operations | `restore-is-whole`, for ordinary values. Harness `values` with `--restores` |
| P93 | A cluster whose restore has not finished cannot be backed up. | operations | Not recorded |
| P94 | A later try of `_init` or `_upgrade` repeats no saved turn, and no write or call that timed out. Tries go on until one succeeds. | script-api | Harness `starts` |
| P95 | An operator may delete any object or script. No creator can stop another's scripts, or a backup. | security; http-api | Harness `fair-shares` |
| P96 | A script reaches the world only through `world`, and cannot forge `event.avatar` or `event.from`. | security | Not recorded: the project's tests |
| P97 | A handler that a release suspended ends in every later version, under the rules that it began with. | disk-format | Not recorded: `--test upgrade` |
| P98 | `_watch_lost` runs when a watched object is gone, or cannot be followed within the bound. | script-api | Not recorded: sim `watches` |
| P99 | An HTTP stream carries on through an owner's failure, and one that is silent for seconds can be taken for dead. | http-api | `versions-for-streams`, for the versions only |
| P100 | A command exits with 0 only if it is done, with 3 if a change may still apply, and otherwise with 1 or 2. | cli | Not recorded: the project's tests |
| P101 | `load` checks the whole file first, and `--skip-existing` finishes a load that stopped. | cli | Not recorded: the project's tests |
| P102 | A deploy or rollback with `replaces` changes only that version. The console never replaces code that it has not shown. | http-api; cli | Not recorded: the HTTP and console tests |
| P103 | Every new call with a revoked token gets `denied`, as does each of its streams. | rust-client | `revoked-tokens-stay-dead`, for new calls |

## Where the documents promise less than the design

The design says that they may not, so each of these is a bug unless its "Against" says otherwise.

| | The documents allow | Source | Against | Check |
|---|---|---|---|---|
| L1 | A purchase whose stall fails holds up counts of the buyer's items, also if it was sent 100 ms after the failure. | promises, "Limits on isolation" | Design 5 | Scenes `isolation-of-held-items`, `isolation-of-other-items` |
| L2 | A burn or delete waits for a trade with a failed node, and so do its client's later requests to that object. | The same | Design 5 | Scene `isolation-behind-a-burn` |
| L3 | Events wait for their avatar's earlier event, and sends for their pair's earlier send, whatever that one needs. | The same | Design 5 | Scene `isolation-behind-an-avatar` |
| L4 | 200,000 answers or 64 MiB behind one waiting request hold up all of that client's requests to the shard. | The same | Design 5 | None |
| L5 | `_upgrade` waits a minute for older handlers, and the object's events wait for it, unless those need a failed server. | The same | Design 5 | Scene `isolation-behind-an-upgrade` |
| L6 | A trade for scarce items can lose to rivals until its deadline. | The same; script-api | Design 5 | None |
| L7 | A backup holds up trades, scripts' messages and reads of traded items for 1 s a try, so it spreads one server's pause to all. | The same; operations | Design 5 | Scene `isolation-during-backup` |
| L8 | One quota of 32 MiB covers a creator's undelivered sends to all shards. | limits | Design 5 | Scene `isolation-behind-sends` |
| L9 | A creator's sends to one shard keep their order, so an `_init` that never ends holds up the rest. | security, "What is not protected" | Design 5 | None |
| L10 | A machine that fails or turns slow may get thousands of requests refused. A rolling restart of a large fleet is unproven. | README | Design 5 | `bystanders-get-no-error`, `load-bystanders-get-no-error`, on one host only |
| L11 | A client's requests can lose their order in six ways before they have had an effect. A failover may run an unanswered request again after later ones. | promises, "Limits on a client's order" | Design 2, if "order" means the client's | `client-order` judges only what is outside those ways |
| L12 | A clock that is over 1% off, or a hidden pause, lets a deposed owner answer, or makes an age too small. | promises, "Beyond the assumptions" | Design 2 and 3 | None |
| L13 | Two old disks in one shard can lose acknowledged changes. Two empty or corrupt ones leave it with no owner for good. | The same | Within design 1, which asks for a single crash | Harness, under `two-old-disks` and `two-empty-disks` |
| L14 | Exactly once lasts 24 hours for a caller's key, after which it is a new key. | limits | Design 1 | None |
| L15 | A key that the node makes is lost if the connection breaks, so that resend applies twice. | http-api | Design 1 | None |
| L16 | A backup's shards are captured moments apart. A client's two changes may be kept in either order, and a script may have read what the backup lacks. | operations | Design 2, after a restore | `restore-keeps-the-rules` judges only trades and messages across shards. Harness `one-moment` |
| L17 | A backup fails if owners change more often than it takes. | operations | P65 | Not judged. The run prints how many succeeded |
| L18 | `_watch_lost` may come 4 s late for a creator with many watches. | limits | Design 3, "fails visibly" | None |
| L19 | About one simulated run in 7,000 fails a checker, and some may be wrong answers. | README; promises | Design 1 to 4 | Not recorded: sim |
| L20 | Several creators within their quotas can exhaust a node's memory. Old code that a handler pins is outside the quota. | security, "What is not protected" | Design 5 | None |
| L21 | A node that is cut off accepts a revoked token until it is back. One bad node, or a memory error in Luau, compromises all. | security | Nothing in the design | None |
| L22 | Damage to a log's last frame passes for a torn write. Nothing checks files in the background. | disk-format | Within design 1 | The fault `rot` spares the ends of the log |
| L23 | A `timeout` is raised in the handler's next turn, which may first wait for a rival or a call back, with no bound. | script-api | Design 5 | `timeouts-not-hangs`, for clients only |
| L24 | Two handlers that need each other's keys or last goods end in `conflict`, also after an effect. | script-api, "Rivals" | P28 | None. `serial` accepts it |
| L25 | Some second looks lift the guard against lost updates, though the first value decided the write. | limits, "A second look" | P37 | None |
| L26 | A start that fails on an error other than its own call's timeout makes that call again. One that raises a caught error again fails until a deploy. | script-api | P24, P94 | Harness `starts` |
| L27 | A list of failures drops its oldest past 1,000 entries, so a saved send can be lost. | limits | P40, P42 | None |
| L28 | A draw that another object makes for a handler is not seen, so losing rolls can be free. | script-api | P35 | None |
| L29 | Four founders that are started on empty folders found their shard afresh, even if it has moved. | disk-format | Design 1 | Harness, under `replace-disks-and-boot`, for one disk at a time |

## The last check of 0.4.0

Someone who wrote none of the product ran these on one host of 32 cores, whose load was mostly between 60 and 100. The history check, the harness and the rolls kept their data in memory.
Today's list is [the history check's](../tests/history/README.md), and [earlier results](runs/promise-checks.md) have a page of their own.

### The history check

All 14 parts ran on bd867d9c with seed 47301, four at a time on six shared cores each. **Eleven passed.** No change was lost or doubled, no answer was wrong, no bystander got an error, and every check caught its doctored record.
Three parts broke `bystanders-are-not-delayed`, and nothing else.

| Part | Slow | Likely cause |
|---|---|---|
| `near` | 41 of 10,532, at up to 817 ms | The host. Forty began within about a second, over 2 s after a kill, while the recorder itself kept stalling. With the same seed on eight cores of its own, nothing stalled and the part passed. |
| `rivals-far` | One of 3,048, at 468 ms against 221 | Perhaps the host. It was not traced. |
| `far` | Three `compare`s of 10,686 requests, at 1.3 to 1.6 s against 0.9 | The product. A fresh `compare` [waits for each transfer that it meets](provisional-views.md), and `far` shows that on quiet cores too. No push timed out. |

Two later commits, b02eee1f and d816023b, changed a draft's patience.

### Seeds

| Commit | New seeds | Failed |
|---|---|---|
| 685fb724 | 1,640 | 47001139, which was [bug 10601](bugs/10601-a-follower-keeps-an-old-count.md) |
| The fixes of 10600 and 10601, up to c8f08a96 | 880 | None |
| With the switch's and the beat's changes, near c650aae1 | 1,000 | 47003336, a [blind spot of the check](changed-tests.md#the-relief-of-a-hot-node) |
| 8e6b8bd5 | 240 | None |
| bd867d9c | 1,920 | None |

Seed 41000037, from another sweep of 685fb724, was [bug 10600](bugs/10600-a-cursor-covers-a-lost-delete.md). That is far short of the 50,000 that were wanted on one commit, which would take about 27 core-hours.
A profile of 24 seeds offers no shortcut. No function has over 6% of the time, the invariants have 8%, and the checkers under 1%. The rest is the product's own code, the simulated cluster and the allocator.

### Earlier bugs' inputs, on 685fb724

Of 170 small programs that each once showed a bug on real processes, 152 were right as they stood. None of the other 18 shows a regression.

| Inputs | Why they did not pass | Then |
|---|---|---|
| `full-sensors-stop-every-backup`, `restored-init-keeps-a-passing-error`, `retried-timer-passes-a-later-one`, `sensor-reports-left-before-entered`, `sensing-anew-enters-twice`, `failover-reverses-a-frames-events`, `late-frame-puts-positions-back`, `sensor-blind-long-after-restart` | A frame now needs `Frame-Time` | Right with that header. The second missed its race once, and was run again. |
| `offer-lets-ended-stay-change-attachment`, `offer-at-attachment-cannot-be-withdrawn`, `emits-for-stalled-region-stop-bystanders` | A creator may no longer make an attachment | Right when the operator makes it |
| `feed-numbers-repeat-after-a-restore`, `restore-posts-a-sale-twice` | A cursor that a restore has undone gets `conflict` | That is the cure. No reader of the first skips a sale in silence. |
| `upgrade-fails-a-paid-handler`, `reworded-error-ends-a-sleeping-handler`, `stored-script-loses-updates` | They need a build of 7cc21189 | Right with one |
| `upgrade-status-offers-a-way-back-that-is-gone` | The status now offers a way back to 0.3.0 alone | Right from 0.3.0 |
| `rolling-restart-refuses-requests` | One request was refused, on three busy cores | Right on cores of its own, at twice the rate |

### Releases, and the roll under the city

`cargo test -p lanternfall --test upgrade` opens the folders, backups and suspended handlers of all six releases on real processes. It passed with the quick builds of 685fb724 and bd867d9c.

`scripts/check-rolling` from 0.3.0 passed under the frozen city, with eight nodes, four switches and the driver on eight cores of their own. One machine went back before the finish, and 0.3.0 restored a backup that the newer build had taken. Each row is one run.

| To | Objects | Requests a second | Errors, and wrong answers | p99 and longest, in ms |
|---|---|---|---|---|
| 685fb724 | 80,000 | 4,000 | None | 68 and 257 |
| bd867d9c | 200,000 | 8,000 | None | 199 and 1,417 |

The city's full size is 800,000 objects at 40,000 a second, and was not tried here.

### Attacks

| Aim | Method | Result |
|---|---|---|
| The fix of bug 9101 | 18 ways for an avatar's later event to start a handler, each also after a failover, beside 0.3.0 | Six ways overtook the earlier event, which was [bug 10001](bugs/10001-an-avatars-later-event-starts-a-handler-early.md) |
| The fix of bug 9450 | 40 random runs of timers that are set anew, cancelled and kept waiting, with crashes and deploys | No tick was early, stale or doubled, and none stopped |
| The gate's changes | 1,250 random sets of handlers, whose overlapping events must give each avatar what they give one at a time | Six differed. In each, a handler's last call read what a later handler had written, which the manual allows. |
| [Provisional views](provisional-views.md) | 39 runs of readers that fail, spin, send, write or trade if they see an impossible order | None saw one. With the comparison of versions taken out, two did, but seeds 1 to 30 all passed. |
| Helpers that the walk skips | 21 helpers that do more with some arguments than with others | Each gave what it gives one at a time |
| Couriers and tickets | The fault harness on 16 machines, all linked and as a grid of 4 by 4 | Every promise that it judged held. With a forwarded route's ticket kept after a bundle had gone another way, 10 of 30 seeds failed. |
| Closed restores | A backup of 0.3.0, restored by each version's command into the other's cluster | Both worked |

The attacks on handlers and timers ran in `lanternfall test`, which uses the simulator's cluster, and not on real processes.

### Seeds on b2565f92

Of 4,860 new seeds, two failed, and both fail on 685fb724 too. Seed 48002712 was a wrong answer, [bug 10700](bugs/10700-a-paused-reach-keeps-an-old-offer.md), which is fixed. Seed 48002014 seems to be [bug 2004](bugs/2004-no-owner-under-long-stalls.md).
