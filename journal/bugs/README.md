# Bugs

Up to 94 they are the bugs of 62b93f0, ranked within their kinds. Those from 100 were found later.

| Bug | What happened | State |
|---|---|---|
| [1](01-odd-value-spoils-backup.md) | One odd value made a whole backup impossible to restore | Fixed |
| [2](02-quota-spoils-backup.md) | A script near its limit, or a full quota of keys, made a backup impossible to restore | Fixed |
| [3](03-shard-founded-again.md) | A shard that had moved was founded again, and acknowledged writes vanished | Fixed |
| [4](04-earlier-worlds-folder.md) | One folder from before a restore deleted the healthy nodes' copies | Fixed |
| [5](05-ready-with-doubled-copies.md) | Replacing disks one machine at a time lost shards | Fixed |
| [6](06-half-restored-world-is-backed-up.md) | A half-restored world was backed up, over the whole backup | Fixed |
| [7](07-restore-mixes-two-files.md) | `restore` mixed two backups, and spoiled the cluster when it read a pipe | Fixed |
| [8](08-failed-sends-dropped.md) | Saved sends that failed were dropped past 1,000 | Fixed |
| [9](09-dead-disk-stays-ready.md) | A node whose disk took no writes stayed ready, and was never replaced | Fixed |
| [10](10-two-empty-disks.md) | Two empty disks ended a shard that had lost nothing | Fixed |
| [11](11-two-old-disks.md) | Two old disks lost changes that a third still had | Fixed |
| [12](12-restore-forgets-clock.md) | After a restore an expired key applied again, and a version went back | Fixed |
| [13](13-restore-retires-live-session.md) | After a restore, one lost frame ended a creator's letters for good | Fixed |
| [14](14-large-restore-times-calls-out.md) | A large restore made calls time out | Fixed |
| [15](15-restore-lists-event-as-timer.md) | A restore turned a client's event into a failed timer | Fixed |
| [16](16-backups-are-kept-from-being-taken.md) | One creator, or two interrupted backups, kept backups from being taken | Fixed |
| [17](17-slow-lines.md) | On a slow line a rebuild drowned in its resends, and a large answer never arrived | What is left is a limit, stated in the manual |
| [18](18-rebuilds-wait-for-dead-shards.md) | Shards that had no quorum kept others from being rebuilt | Fixed |
| [19](19-call-back-oversells.md) | A check whose record was made by a call back oversold | Fixed |
| [20](20-destroy-cuts-handler-short.md) | A rival's `world.destroy` ended a handler between its debit and its credit | Fixed |
| [21](21-offer-is-no-use.md) | An offer was no use of items | Fixed |
| [22](22-record-is-not-foreseen.md) | The search for the code ahead missed a record | Fixed |
| [23](23-late-call-back.md) | A call back that outlasted its call ran between a check and its record | Fixed |
| [24](24-paid-then-conflict.md) | A buyer got `conflict` after paying | Fixed |
| [25](25-rival-takes-deposit.md) | A rival took a deposit when an outer caller gave up | Fixed |
| [26](26-lost-updates.md) | Updates were silently lost across a sleep, against a plain write, and between branches | [Refused at deploy](../check-of-sleeps.md) |
| [27](27-start-repeats-a-call.md) | A failed `_init` or `_upgrade` applied one write or call twice | Fixed |
| [28](28-replay-fails-after-payment.md) | A handler's replay failed after it had taken payment | Fixed |
| [29](29-watch-repeats-a-view.md) | A watch's handler ran again on the same version after a failover | Fixed |
| [30](30-destroyed-object-is-read.md) | A script read an object that its own call had destroyed | Fixed |
| [31](31-caught-conflict-fails-after-upgrade.md) | A handler that 76422ca suspended was ended half-way | Fixed |
| [32](32-trace-meets-limits.md) | A rival's change made a handler fail with `limit` after its trade | [Fixed](../check-of-sleeps.md) |
| [33](33-watch-falls-silent.md) | After a failover a watch stopped for up to a minute, and said nothing | Fixed |
| [34](34-hidden-pause.md) | A pause that the clock did not show gave an old fresh read, and too small an age | What is left is an assumption of the promises |
| [35](35-trade-misses-own-spawn.md) | A handler could not trade with what it had just spawned | Fixed |
| [36](36-losing-rolls-are-free.md) | Losing rolls were free if another object drew the prize | Fixed |
| [37](37-folded-field.md) | The compiler folded a field that a metamethod had changed | Fixed |
| [38](38-script-reaches-other-creators.md) | A creator read and changed other creators' private state | Fixed |
| [39](39-game-token-spends-any-object.md) | A game token spent any object's items | Fixed |
| [40](40-revoked-token-at-new-node.md) | A revoked token minted coins through a node that had just started | Fixed |
| [41](41-open-load-outlives-token.md) | A revoked token went on minting through an open bulk load | Fixed |
| [42](42-health-checks-depose-owner.md) | Health checks with no token deposed an owner | Fixed |
| [43](43-oversized-request-stalls-http.md) | One oversized request stalled other holders' HTTP | Fixed |
| [44](44-game-token-erases-private-fields.md) | A game token erased nested private fields | Fixed |
| [45](45-errors-show-private-fields.md) | Error messages showed private fields to game servers | Fixed |
| [46](46-new-creator-reads-old-transfers.md) | A new creator of an id read the old object's transfers | Fixed |
| [47](47-restore-spares-revoked-root.md) | A restore could leave a revoked root token working | Fixed |
| [48](48-idle-connections-take-descriptors.md) | Idle connections with no token used up the log's descriptors | Fixed |
| [49](49-caught-error-aborts-nodes.md) | One caught error aborted a node and its heir | Fixed |
| [50](50-unmetered-work.md) | Unmetered work for one script hung most of a cluster | Fixed |
| [51](51-oversized-entry.md) | A log entry of over 64 MiB took a shard down | Fixed |
| [52](52-claims-grow-without-limit.md) | A claim grew without limit | Fixed |
| [53](53-takeovers-never-end.md) | Takeovers of a large shard never ended | Fixed |
| [54](54-one-object-stops-a-channel.md) | One object whose `_init` waited stopped another creator's calls, and could not be deleted | Fixed |
| [55](55-avatar-times-out-for-good.md) | After one slow event or failover, all of an avatar's purchases timed out for good | Fixed |
| [56](56-stranger-freezes-an-avatar.md) | Any creator could make any avatar unreadable | Fixed |
| [57](57-runaway-timers.md) | No one could stop runaway timers | Fixed |
| [58](58-deleted-sleepers.md) | A deleted object's sleepers blocked their creator for 30 days | Fixed |
| [59](59-throttle-never-lifts.md) | A throttle never lifted after the network had become slower | Fixed |
| [60](60-start-never-succeeds.md) | An `_init` or `_upgrade` never succeeded after its fault had healed, or could not be given up | Fixed |
| [61](61-upgrade-never-comes.md) | An upgrade never reached a busy object, and one sleeper stopped its events | A rule |
| [62](62-count-never-returns.md) | `world.count` neither returned nor timed out | Fixed |
| [63](63-large-results-lock-out-keys.md) | Large results locked a game server out of keyed writes for a day | Fixed |
| [64](64-split-stops-letters.md) | After a split, one slow call stopped a creator's other letters | Fixed |
| [65](65-branches-hold-the-core.md) | Sleeping branches held the core | Fixed |
| [66](66-one-buyer-collapses.md) | One buyer in many trades collapsed, and a large trade starved | Fixed |
| [67](67-crowd-of-clients.md) | A few thousand quiet clients timed out on small machines | Fixed |
| [68](68-lost-output-exits-0.md) | Commands exited with 0, half done, when they could not print | Fixed |
| [69](69-refused-but-applied.md) | `token` said `refused`, and Python said `denied`, of a change that applied | Fixed |
| [70](70-brief-key-on-command-line.md) | A brief key applied twice through the command line | Fixed |
| [71](71-stream-freezes-on-cut-off-node.md) | A stream on a cut-off node looked alive, and never changed | Fixed |
| [72](72-peek-lacks-own-purchase.md) | A `peek` lacked the client's own purchase | Fixed |
| [73](73-follower-misses-an-emit.md) | A follower missed an emit, and was not told | Fixed |
| [74](74-console-repeats-changes.md) | The console bought twice, or showed an old answer as a new success | Fixed |
| [75](75-console-loses-scripts.md) | The console rolled back to rejected code, and lost or hid scripts | Fixed |
| [76](76-commands-stick-to-cut-off-node.md) | Commands stuck to a cut-off node, and blamed the healthy ones | Fixed |
| [77](77-load-never-finishes.md) | `load` never finished an ordinary file | Fixed |
| [78](78-keyed-load-cannot-be-finished.md) | A keyed bulk load could not be finished after a refusal | Fixed |
| [79](79-creator-follow-limit-hangs.md) | A creator's 1,001st follow hung the client | Fixed |
| [80](80-python-old-connections.md) | The Python client timed out on its own old connections | Fixed |
| [81](81-http-deploy-skips-check.md) | A deploy over HTTP accepted what `check` refuses | Fixed |
| [82](82-resent-deploy-is-called-invalid.md) | A keyed deploy that had applied was called `invalid` when it was resent | Fixed |
| [83](83-client-stays-behind-partition.md) | A client stayed with two cut-off machines, and lost the whole world | Fixed |
| [84](84-waiting-work-uses-up-quotas.md) | Work that waited for a failed node used up the quotas of work that did not | Fixed |
| [85](85-one-request-pins-the-rest.md) | One waiting request stopped its client's others, and other callers' over HTTP | Fixed |
| [86](86-upgrade-spreads-a-pause.md) | After a deploy, all of an object's events waited for a failed server | Fixed |
| [87](87-paths-meet.md) | With uneven rows, a paused machine stalled those who only passed through it | Fixed |
| [88](88-count-waits-for-other-item.md) | A count of one item waited for a hold on another | Fixed |
| [89](89-peeks-wait-for-paused-home.md) | Every peek of a client waited for one paused node | Fixed, but for the time that it takes to notice |
| [90](90-burn-line-spreads-pause.md) | A client's events waited behind its burn | Fixed |
| [91](91-offer-holds-coins-for-failed-stall.md) | A purchase that was sent after its stall had failed held the buyer's coins | Fixed |
| [92](92-first-use-waits-for-script-home.md) | A script's first use waited for the node that keeps it | Fixed |
| [93](93-backup-spreads-pause.md) | A backup spread one node's pause to all trades and calls | Fixed |
| [94](94-waits-forced-by-order.md) | A promised order makes some requests wait for a failed server | A rule |
| [110](110-backup-crosses-order.md) | A backup could hold a later change and lack an earlier one | Fixed |
| [111](111-refused-send-of-destroyed-sender.md) | A refused send was kept nowhere if its sender had been destroyed | Fixed |
| [112](112-split-stops-restore.md) | A split stopped a restore, and a backup replaced its link | Fixed |
| [120](120-a-callers-place-is-lost.md) | A client's later request passed its "count, call, return" | Fixed |
| [130](130-length-of-table-with-gaps.md) | `#` of a table with gaps could differ in a replay | What is left has no cure, and is in the changelog |
| [131](131-call-stacks-were-not-counted.md) | Call stacks counted against no budget | Fixed |
| [132](132-poison-spreads.md) | A script that crashed or hung one node took its heirs too | Fixed |
| [140](140-callees-gift-escapes-its-caller.md) | An item that a callee gave its caller landed outside the caller's order | Fixed |
| [141](141-slow-creator-blocks-a-channel.md) | Sends that another creator was slow to take held up their creator's writes and calls | Fixed |
| [150](150-data-in-transit-has-no-budget.md) | Data in transit was in no memory budget | Fixed |
| [160](160-load-behind-first-fetch.md) | A load that arrived before its script held the core for seconds | Fixed |
| [170](170-read-all-is-stale-with-no-fault.md) | `world.read_all` raised `stale` with no fault | Fixed |
| [171](171-event-times-out-after-healing.md) | An event timed out long after the cluster had healed | Fixed |
| [172](172-joiner-is-ready-on-an-empty-disk.md) | Nodes that had joined were ready at once on empty disks | Fixed |
| [173](173-conflict-after-letting-go.md) | A handler got `conflict` after it had let a rival in | Fixed |
| [174](174-bystander-waits.md) | A handler waits for the gate, though it shares nothing with the holder | A rule |
| [175](175-hot-objects-time-out-when-far-apart.md) | With 40 ms between nodes, a hot object's requests timed out | Fixed |
| [200](200-avatar-stays-refused.md) | After one slow event, a part of an avatar's purchases was refused for good | Fixed |
| [201](201-reworded-error-ends-old-handler.md) | A handler that 5364db3 suspended was ended half-way if it had caught an error | Fixed |
| [205](205-another-event-drops-the-key.md) | The console bought twice if another event came before the resend | Fixed |
| [206](206-a-rotated-token-drops-the-key.md) | The console bought twice if the token was rotated before the resend | Fixed |
| [300](300-letting-go-lets-everyone-in.md) | A holder that parted a circle let in every rival | Fixed |
| [301](301-wrong-guess-refuses-a-call-back.md) | A wrong guess about a callee refused its call back | Fixed |
| [302](302-new-owner-parts-no-circle.md) | A new owner could not part a circle | Fixed |
| [303](303-views-lift-the-guard.md) | A view of `self` hid a lost update | Fixed |
| [304](304-empty-queue-refuses-its-worker.md) | A worker that had seen an empty queue could not take its head | [Refused at deploy](../check-of-sleeps.md) |
| [305](305-waiting-call-back-is-refused.md) | A call back that had to wait was refused, though an order fitted | Fixed |
| [310](310-small-trades-wait-behind-a-large-one.md) | Small trades wait behind a large one that needs a failed server | Fixed |
| [311](311-upgrade-holds-events-for-a-failed-server.md) | An object that drains for an upgrade holds events for a failed server | Fixed |
| [312](312-held-events-outlast-a-closed-object.md) | Events that were held for an upgrade hung when a deploy closed their object | Fixed |
| [320](320-hidden-pause-looks-like-strain.md) | After a pause that its clock hid, a node seemed strained for minutes | Fixed |
| [321](321-peeks-of-a-lost-shard-fill-the-pools.md) | Peeks that waited for a lost shard got all other peeks refused | Fixed |
| [322](322-pools-that-a-lost-shard-can-fill.md) | Work for a lost shard could still fill three pools | Fixed |
| [323](323-restarted-followers-miss-a-hidden-pause.md) | Followers that had restarted let a hidden pause pass | Fixed |
| [324](324-a-returning-follower-misses-a-hidden-pause.md) | A follower that had long been silent let a hidden pause pass | Fixed |
| [325](325-an-ended-trade-keeps-others-back.md) | A trade that had given up kept others from scarce items | Fixed |
| [330](330-forecast-answers-for-a-callee.md) | A start heard of changes that its callee never made | Fixed |
| [331](331-stalled-callee-loses-its-offer.md) | A start's callee lost its offer with a turn that was undone | Fixed |
| [332](332-strangers-start-holds-a-shop.md) | A stranger's `_init` kept a shop from its customers | Fixed |
| [333](333-upgrade-holds-sends-for-hours.md) | One long sleep held an object's sends for hours | Fixed |
| [334](334-destroyed-senders-lists-cannot-be-emptied.md) | The lists that destroyed objects left could not be found, and emptying one was called a failure | Fixed |
| [335](335-late-call-back-never-reaches-a-start.md) | A late call back never reached a start that had caught its timeout | Fixed |
| [336](336-writes-swap-after-a-split.md) | After a split, two handlers' writes to one object applied in reverse | Fixed |
| [337](337-sends-swap-after-a-split.md) | After a split, one object's sends applied out of order | Fixed |
| [338](338-vote-given-back-never-lapses.md) | A vote that a long turn had taken and given back never lapsed | Fixed |
| [339](339-fresh-read-outlives-its-deadline.md) | A fresh read got a new timeout whenever its turn ran again | Fixed |
| [340](340-burst-deposes-an-owner.md) | A burst on a quiet cluster deposed an owner | Fixed |
| [341](341-late-queue-admits-a-request.md) | A queue that timers had long filled admitted a request | Fixed |
| [342](342-one-holder-fills-the-keys-reserve.md) | One holder's keys got all others' keyed requests refused | Fixed |
| [343](343-first-keys-are-not-the-operators.md) | A game server's first keys were not counted as the operators' | Fixed |
| [344](344-two-codes-under-one-hash.md) | Two different codes had one hash | Fixed |
| [350](350-large-shards-fail-over-late.md) | Shards that were over their budget failed over seconds late | Fixed |
| [351](351-copies-wait-for-routine-snapshots.md) | A returning node's copies waited for other members' snapshots | Fixed |
| [352](352-a-start-holds-every-log.md) | A starting node held all its logs in memory | Fixed |
| [353](353-a-key-forgets-its-outcome.md) | A key forgot an outcome that its caller had been given | Fixed |
| [354](354-operators-keys-fill-the-reserve.md) | The operators' keys got all keyed requests to creators' objects refused | Fixed |
| [355](355-large-values-take-the-cores.md) | Creators' large values take the cores from other creators | Fixed |
| [356](356-old-sleepers-meet-the-budget.md) | A release's sleepers ended half-way under the new budget | Fixed |
| [357](357-handlers-outgrow-the-reserve.md) | Handlers that have had effects can outgrow the reserve | A rule |
| [358](358-the-cache-counts-half.md) | The cache of scripts held twice its bound | Fixed |
| [360](360-refilled-node-is-never-replaced.md) | A node that died while its new disk was being filled was never replaced | Fixed |
| [361](361-client-keeps-drained-ways.md) | A client was cut off when both of its machines were drained and switched off | Fixed |
| [362](362-blackout-waits-for-the-directory.md) | After a blackout, every token waits for an absent member of the directory | Fixed |
| [363](363-emptied-joiners-wait-for-the-directory.md) | Joiners on empty folders could not start while the directory waited for them | Fixed |
| [364](364-two-earlier-folders-spread-their-map.md) | Two folders of an earlier world proved their map to each other | Fixed |
| [365](365-drain-puts-both-ways-in-one-row.md) | A drain put both of a client's ways in one row | Fixed |
| [366](366-two-machines-with-different-maps.md) | Two machines with different maps give none to emptied joiners | Fixed |
| [367](367-two-earlier-folders-rescue-a-shard.md) | Two folders of an earlier world rebuilt shards over the later world's copies | Fixed |
| [370](370-avatar-changes-a-calls-key.md) | A script's keyed call was `invalid` when another handler repeated it | Fixed |
| [371](371-key-of-a-whole-list.md) | `failed --key` called its own rerun `invalid` | Fixed |
| [372](372-log-stream-skips-in-silence.md) | A stream of logs skipped lines in silence | Fixed |
| [373](373-false-avatar-by-send-or-watch.md) | A game token turned a script's sends and watches on a creator's object | Fixed |
| [374](374-log-stream-hides-a-silent-node.md) | A stream of logs did not say that a node had stopped answering | Fixed |
| [380](380-question-delays-its-client.md) | A question to a failed callee delays its client's later requests | **Partly fixed** |
| [381](381-plain-writes-starve-a-turn.md) | Plain writes can keep a turn from ending | Fixed |
| [390](390-first-link-fails.md) | What a client sent on its only link waited 100 ms if that machine failed | Fixed |
| [391](391-newer-trades-pass-a-crowd.md) | Newer trades passed all but the oldest that waited for scarce items | Fixed |
| [392](392-calls-to-oneself-taken-for-a-circle.md) | Two calls to one's own object were taken for a circle | Fixed |
| [393](393-a-slow-callee-taken-for-a-circle.md) | A caller lets rivals in for a circle that is not there | Fixed |
| [394](394-a-destroy-deadlocks-with-one-that-let-go.md) | A handler that had let go deadlocks with a rival's `world.destroy` | Fixed |
| [395](395-old-replica-during-a-split.md) | A follower that had stood still and one that had restarted let a hidden pause pass | Fixed |
| [396](396-event-waits-at-an-idle-object.md) | An event timed out though its object was often idle | Fixed |
| [400](400-one-rival-times-out-a-read.md) | One rival made a fresh read of a healthy owner time out | Fixed |
| [410](410-restore-misplaces-a-source-kept-twice.md) | A restore put a source that was kept twice at its older place | Fixed |
| [420](420-later-seats-hide-a-strange-disk.md) | Two earlier folders still rebuilt shards if the later world's seats were ahead | Fixed |
| [421](421-a-view-passes-for-a-second-check.md) | A view of `self` passed for a second check of a field | Fixed |
| [422](422-lock-and-gate-wait-for-each-other.md) | A lock's holder and the gate's holder wait for each other | Fixed |
| [423](423-read-beside-a-trade-times-out.md) | One rival made a fresh read beside a trade time out | Fixed |
| [424](424-earlier-folders-where-a-disk-was-replaced.md) | Two earlier folders still rebuilt shards if one of their nodes had had a new disk | Fixed |
| [430](430-a-strangers-map-splits-a-shard.md) | A node on an earlier world's folder split a shard by that world's map | Fixed |
| [460](460-a-peek-is-refused-for-its-own-copy.md) | Peeks were refused for the room that their own copies took | Fixed |
| [461](461-one-hasty-event-closes-an-avatars-line.md) | One hasty event made an avatar's line refuse all others | Fixed |
| [462](462-a-view-is-held-across-an-effect.md) | A view that is held across an effect overwrites a newer one | Fixed |
| [500](500-one-offer-pays-twice.md) | One offer paid for two trades | Fixed |
| [501](501-older-view-overwrites-newer.md) | A paused turn wrote an older view over a newer one | Fixed |
| [502](502-deleted-script-skips-init.md) | An object whose script was deleted for a moment never ran `_init` | Fixed |
| [503](503-a-cancelled-timer-is-retried.md) | A timer that was cancelled or put off during a try was tried again | Fixed |
| [504](504-a-send-passes-a-retry.md) | A later send passed one that was being retried, if its handler took a lock | Fixed |
| [505](505-spawned-view-has-version-0.md) | A view of an object that the turn had spawned had version 0 | Fixed |
| [506](506-if-version-passes-a-purchase.md) | `if_version` matched a version that an answered purchase had ended | Fixed |
| [507](507-keyed-call-closes-an-object.md) | A start's keyed call kept its error, and closed the object for a day | Fixed |
| [508](508-set-script-gets-anothers-error.md) | A `set-script` got another one's `not_found` | Fixed |
| [509](509-a-restore-shuffles-handlers.md) | A restore shuffled the handlers that waited for a lock | Fixed |
| [510](510-restore-merges-quotas.md) | A restore into fewer nodes ended handlers half-way at a quota | Fixed |
| [511](511-takeover-fails-held-send.md) | A takeover failed a send that waited for new code | Fixed |
| [512](512-new-follow-skips-emits.md) | A new follow skipped emits, and did not say so | Fixed |
| [513](513-missed-marks-the-wrong-place.md) | `missed` came before the emits that were kept, and the gap after them had no mark | Fixed |
| [514](514-console-buys-twice-at-another-node.md) | The console bought twice after it had said that a resend was safe | Fixed |
| [515](515-logs-follow-skips-lines.md) | `logs --follow` skipped lines when it changed nodes, and did not say so | Fixed |
| [516](516-a-second-run-sees-half-a-transfer.md) | A turn that ran again saw half a transfer | Fixed |
| [517](517-resumed-watch-is-silent.md) | A resumed watch said nothing while the owner was out of reach | Fixed |
| [518](518-watch-never-shows-a-deletion.md) | A watch that changed nodes never showed a deletion | Fixed |
| [519](519-token-key-after-rotation.md) | A keyed change to the tokens is `invalid` under its holder's next token | A right refusal, stated in the manual |
| [520](520-a-client-outlives-its-world.md) | A Rust client that outlived a restore never reached the restored world | Fixed |
| [521](521-restore-changes-fallback.md) | After a restore, a script's `fallback` was a version that had been rolled back from | Fixed |
| [522](522-host-fails-on-a-drained-founder.md) | `host` could not start on a new disk if one of its founders had been drained | Fixed |
| [523](523-removal-cuts-a-handler-in-half.md) | Three kinds of removal ended a handler between its debit and its credit | Fixed |
| [524](524-new-object-is-upgraded.md) | An object that was made after a deploy was upgraded from the version before | Fixed |
| [525](525-a-busy-view-starves-a-stall.md) | A stall that read a busy object refused most buyers | A rule |
| [526](526-outranked-caller-times-out.md) | A caller waited for its callee's unrelated call, and timed out | A rule |
| [527](527-lock-has-two-holders.md) | Two handlers were inside one lock | Fixed |
| [528](528-a-second-run-keeps-old-answers.md) | A second run kept a refusal or a fresh read that was older than what it had seen | Fixed |
| [530](530-turned-away-caller-outlives-its-deadline.md) | A caller that was turned away applied after its deadline | Fixed |
| [532](532-room-waiters-deadlock.md) | Handlers that waited for room filled the shard themselves | Fixed |
| [533](533-loops-and-computed-keys.md) | A loop over a view passed for a second check, and a computed key did not | [Refused at deploy](../check-of-sleeps.md) |
| [534](534-old-keys-are-invalid.md) | Some keys of older releases were `invalid` after an upgrade | A right refusal, stated in the manual |
| [535](535-a-vanished-view-reruns-for-ever.md) | A handler ran again for ever if an object that it had missed came and went | Fixed |
| [536](536-a-door-serves-one-at-a-time.md) | A door served one visitor at a time | A rule |
| [537](537-poor-buyers-time-out.md) | A stall with a stock timed out buyers who could not pay | Fixed |
| [539](539-call-misses-a-new-handler.md) | A call to a newly deployed handler got `not_found` | Fixed |
| [540](540-event-that-never-ran-is-partial.md) | An event that never ran got `partial`, and its key kept that | Fixed |
| [541](541-delete-after-a-verdict-skips-its-wait.md) | A delete that had waited for a verdict did not wait for the handler | Fixed |
| [542](542-failover-times-out-a-held-back-branch.md) | A failover timed out a branch that was held back by a wait for room | Fixed |
| [543](543-destroy-first-loses-a-send.md) | A handler that destroyed itself, called and then sent lost the send | Fixed |
| [544](544-own-writes-starve-a-stall.md) | An object's own writes to a board starve its stall | A rule |
| [545](545-keys-from-branches-pass-for-each-other.md) | Keys that branches make passed for each other, and an update was lost | [Refused at deploy](../check-of-sleeps.md) |
| [546](546-late-beats-put-off-an-election.md) | A deposed owner's late messages put off the election | Fixed |
| [547](547-conflicts-with-no-known-cause.md) | Two conflicts with no cause that the checkers know | Fixed |
| [548](548-unwritable-node-keeps-its-shards.md) | A node whose disk took no writes kept its shards | Fixed |
| [549](549-slow-bystanders-in-two-seeds.md) | Events that needed no failed node were slow, in two seeds | Fixed |
| [550](550-a-child-reads-half-a-turn.md) | A spawned object's read of its parent lacked the turn that made it | Fixed |
| [551](551-two-fresh-reads-miss-each-other.md) | Two objects each set a flag, and their fresh reads both missed the other's | Fixed |
| [552](552-a-late-bid-passes-the-close.md) | A paused turn kept an old time, so a paid bid landed after the close | Fixed |
| [553](553-count-changes-inside-a-turn.md) | An object's own items changed in the middle of a long turn | Fixed |
| [554](554-a-loss-is-told-after-its-watch.md) | `_watch_lost` ran after its watch had ended | Fixed |
| [555](555-waiting-send-vanishes.md) | A send that waited while its object went was on no list | Fixed |
| [556](556-settling-call-says-refused.md) | The call that settles a `timeout` said `refused` of a change that applied | Fixed |
| [557](557-new-watch-waits-for-a-trade.md) | A new HTTP watch stood still behind an undecided trade, and did not say so | Fixed |
| [558](558-old-handlers-end-half-way.md) | Three kinds of a release's suspended handler ended half-way after the upgrade | Fixed |
| [559](559-restore-closes-old-objects.md) | A restore closed the objects of a 0.1.0 script that has its own `state_version` | Fixed |
| [560](560-timer-set-after-its-cancel.md) | A handler lets its rivals in while it has a timer to set | Fixed |
| [561](561-timers-are-in-no-claim.md) | A timer that a waiting handler has set is in no claim | Fixed |
| [562](562-large-follow-never-catches-up.md) | A follower of over 64 MiB of objects never caught up | Fixed |
| [563](563-refused-follow-stays-silent.md) | An object that a `Following` had been refused could not be added again | Fixed |
| [564](564-python-guesses-the-last-word.md) | The Python client guessed which errors were final | Fixed |
| [565](565-python-loads-key.md) | A Python load's key means something else over HTTP | Fixed |
| [566](566-python-watch-outlives-a-restore.md) | A Python watch that outlived a restore kept showing the old world | Fixed |
| [567](567-sleeper-is-lost-in-a-handover.md) | An event that has only slept is lost when its owner changes | Fixed |
| [568](568-restore-merges-counted-quotas.md) | A restore into fewer shards ended handlers at the quotas that bug 510 had left | Fixed |
| [569](569-retried-write-lands-late.md) | A write that was made again landed after a later one | Fixed |
| [570](570-peek-after-not-found.md) | A peek showed an object alive after another read had said `not_found` | Fixed |
| [571](571-read-shows-a-write-without-its-trade.md) | A read that waits for a verdict can show a write without the trade that came before it | Fixed |
| [572](572-fresh-reads-take-a-commit-each.md) | Handlers that read a neighbour fresh took a commit each | Fixed |
| [575](575-busy-object-is-never-deleted.md) | An object whose handlers keep overlapping could never be deleted | Fixed |
| [577](577-a-second-run-turns-the-clock-back.md) | A second run held a time from before its own object's state | Fixed |
| [578](578-follow-never-starts-after-a-split.md) | After a split, new follows in the old shard never started | Fixed |
| [579](579-a-sharer-learns-a-newer-price.md) | A handler that shared a field recorded a newer price, and lost it | Fixed |
| [580](580-follow-asked-again-at-the-limit.md) | A client at its limit of follows was refused when it asked for one again | Fixed |
| [581](581-lock-waiter-outlives-its-object.md) | A handler that waits for a destroyed object's lock times out | Fixed |
| [582](582-circle-stands-still.md) | Two objects that call each other in mid-work stand still until a timeout | Fixed |
| [630](630-a-new-reign-releases-an-old-peek.md) | After a hidden pause, a new reign's check released a peek with too small an age | Fixed |
| [640](640-leaves-that-read-their-callers-conflict.md) | Leaves that read their callers by a stored id meet in a circle | Fixed |
| [641](641-buyers-refuse-a-holders-destroy.md) | Buyers' trades refuse a holder's destroy | Fixed |
| [700](700-waiting-drafts-keep-scarce-items.md) | Drafts that wait keep scarce items from other trades | Fixed |
| [701](701-a-call-gets-another-calls-timeout.md) | After a wait in the line, a call got another call's timeout | Fixed |
| [702](702-a-success-is-listed.md) | An event that succeeded is on its object's list of failures | Fixed |
| [800](800-an-answered-caller-passes-the-line.md) | A caller whose question was answered passed its client's earlier events | Fixed |
| [802](802-a-write-passes-a-send-at-a-closed-object.md) | A script's write passed its earlier send at an object that was starting or being restored | Fixed |
| [860](860-a-reply-views-an-older-target.md) | A reply's handler viewed its target from before the send | Fixed |
| [861](861-a-fresh-view-older-than-a-burn.md) | A fresh view was older than what a burn had found | Fixed |
| [801](801-store-scan-blames-a-builtin.md) | A scan of a store fails with a builtin's limit | Fixed |
| [810](810-restore-shuffles-overdue-timers.md) | A restore fired overdue timers in the order of their setting | Fixed |
| [847](847-full-outbox-drops-emit-for-avatar.md) | A full outbox drops an emit for one avatar, and its stream is not told | Fixed |
| [830](830-an-avatar-named-like-a-region.md) | A region's stream and listing mistake an avatar of the same name | Fixed |
| [1000](1000-heir-elected-by-old-voters.md) | Cuts during a move elected an owner by voters who had left | Fixed |
| [1001](1001-stale-members-revive-a-shard.md) | Stale members rescued a shard that had long moved on | Fixed |
| [1002](1002-woken-twin-votes.md) | A process that had been replaced woke, and voted with its old log | Fixed |
| [1003](1003-repeated-split.md) | A shard that had gone back split again, and its child had two owners | Fixed |
| [1004](1004-refused-drain-partly-happens.md) | A refused drain had partly happened, for good | Fixed |
| [1005](1005-bars-take-a-third-copy.md) | Declaring disks lost took a shard's third copy, or gave it two owners | Fixed |
| [1006](1006-voter-leaves-the-map.md) | A voter left the map, and its shard waited for ever | Fixed |
| [1007](1007-directory-behind-the-map.md) | After a bar, the directory fell behind the nodes' map | Fixed |
| [1008](1008-bar-answered-before-saved.md) | A bar was answered before any disk had it | Fixed |
| [1009](1009-lost-disk-is-not-barred.md) | A disk whose copies had been rebuilt elsewhere was not barred | Fixed |
| [1010](1010-joiner-on-a-neighbours-folder.md) | A joiner started on its neighbour's folder | Fixed |
| [1011](1011-emptied-founder-never-rejoins.md) | The last founder never rejoined on an empty folder | Fixed |
| [1012](1012-stuck-snapshot.md) | A snapshot that hung went unnoticed | Fixed |
| [1013](1013-status-misses-a-moving-shard.md) | A shard that stopped in mid-move was missing from `status` | Fixed |
| [1014](1014-lone-owner-forgets-the-time.md) | A stop was not made up if the owner had run alone before it | Fixed |
| [1015](1015-one-fast-clock-delays-timers.md) | One fast wall clock delayed timers after a stop | Fixed |
| [1016](1016-guest-set-back-with-its-memory.md) | A guest that is set back with its memory votes with an old log | Fixed where the hypervisor has a generation counter. The rest is an assumption of the promises. |
| [1017](1017-woken-twin-of-four.md) | A woken process is still a witness beside voters that never met its twin | Fixed |
| [1018](1018-woken-process-is-shut-out.md) | A woken process is ignored by peers that have restarted since | Fixed |
| [1019](1019-unsaved-bar-outlives-its-claim.md) | A bar that timed out can later take a shard's third copy | Fixed |
| [2000](2000-status-advises-a-refused-word.md) | `status` advised a `--lost` that would be refused | Fixed |
| [2001](2001-drain-of-one-lost-node-hangs.md) | `drain --lost` of one of two lost nodes never ended | Fixed |
| [2002](2002-hung-read-goes-unnoticed.md) | A hung read of a snapshot, or write of the map, went unnoticed | Fixed |
| [2003](2003-late-list-revives-a-token.md) | A list that had waited through a pause revived a token | Fixed |
| [2004](2004-no-owner-under-long-stalls.md) | Shards have no owner while every link stalls for seconds | Open |
| [2005](2005-revoked-token-beyond-a-cut.md) | Machines that are cut off together take a revoked token | Fixed |
| [2006](2006-lapses-stop-a-bare-quorum.md) | The guard against twins can stop a shard that has three members up | Partly fixed |
| [2007](2007-woken-process-vouches-for-its-list.md) | A woken process and an old disk revived a revoked token | Fixed |
| [2008](2008-two-running-processes.md) | Two processes that run on as one node can lose changes | Fixed |
| [1300](1300-a-write-during-a-start-is-lost.md) | An acknowledged write during an `_init` or `_upgrade` was lost | Fixed |
| [1301](1301-a-handover-times-out-an-answered-wait.md) | A new owner timed out a call or read that had been answered | Fixed |
| [1302](1302-a-slow-leaf-times-out-another-call.md) | A rival's slow call used up the timeout of a call to an idle object | Fixed |
| [1303](1303-a-retried-timer-passes-a-later-one.md) | A timer that was tried again took effect after a later one | Fixed |
| [1304](1304-a-retried-send-passes-a-later-one.md) | A send that failed after a lock was tried again after the next one | Fixed |
| [1305](1305-an-emit-with-an-underscore-is-lost.md) | A kept or addressed emit whose name began with `_` was lost | Fixed |
| [1306](1306-listed-timers-vanish.md) | A listed timer vanished when it was retried, or when a later tick failed | Fixed |
| [1307](1307-set-script-drops-timers.md) | `set-script` just after a deploy dropped timers that the new code has handlers for | Fixed |
| [1308](1308-a-lost-write-is-called-an-effect.md) | An event's only write was called an effect, and neither landed nor was listed | Fixed |
| [1309](1309-drafts-hold-the-gate-for-a-failed-shard.md) | Handlers with no effect held a healthy object while they waited for a failed shard | Fixed |
| [1310](1310-starts-that-never-end.md) | Three kinds of start kept their object closed for good | Fixed |
| [1311](1311-retries-stop-or-spin.md) | A refused write ended the retries of a send, and a failing `_missed` was tried with no pause | Fixed |
| [1312](1312-listening-or-sensing-anew.md) | A listen or sensor that one turn ended and set again lost its place | Fixed |
| [1313](1313-a-suspension-fails-a-paid-handler.md) | A suspension timed out a paid handler's call to an object that had to start first | Fixed |
| [1200](1200-a-restart-erases-a-sleep.md) | A sleeper that started again skipped its sleep | Fixed |
| [1201](1201-the-check-of-sleeps-misses-updates.md) | The check of sleeps accepted handlers that lose updates | Fixed |
| [1202](1202-stored-scripts-lose-updates.md) | A stored script lost updates that a deploy would have refused | Fixed |
| [1203](1203-the-check-of-sleeps-crashes-a-node.md) | One step of the check of sleeps could exhaust a node | Fixed |
| [1204](1204-a-false-leaf-refuses-every-call.md) | A callee that was wrongly taken for a leaf refused every call | Fixed |
| [1205](1205-a-replay-skips-a-stores-top.md) | A replay skipped the note of a store's top | Fixed |
| [1206](1206-a-small-ulimit-refuses-every-deploy.md) | Under a small `ulimit -d`, every deploy was refused | Fixed |
| [1207](1207-a-seed-does-not-repeat-a-test.md) | A seed did not repeat a test's own random numbers | Fixed |
| [1100](1100-a-failover-forgets-a-handlers-terms.md) | A failover, split or restore forgot a handler's stay, deadline and tries | Fixed |
| [1101](1101-an-upgrade-drops-an-events-client.md) | An event that waited for an upgrade had no `event.client` | Fixed |
| [1102](1102-one-creator-stops-every-backup.md) | One creator's sensors or inventory stopped every backup | Fixed |
| [1103](1103-a-good-backup-restores-in-part.md) | A backup exited with 0, and its restore set a handler aside | Fixed |
| [1104](1104-a-backup-drops-orphans.md) | A backup turned a handler that had outlived its object into `not_found` | Fixed |
| [1105](1105-a-restore-reuses-numbers.md) | A restored world gave out versions and stays again | Fixed |
| [1106](1106-a-restore-posts-sales-twice.md) | `feed --post` posted sales again after a restore | Fixed |
| [1107](1107-a-restored-handler-changes-its-script.md) | A restored handler passed for its object's new script | Fixed |
| [1108](1108-a-restore-delivers-a-refused-send.md) | A restore delivered a refused send after later ones | Fixed |
| [1109](1109-a-cut-holds-both-halves.md) | A cut just after a split held both halves' objects | Fixed |
| [1400](1400-login-token-mints-coins.md) | A login token minted coins | Fixed |
| [1401](1401-taken-goods-overfill.md) | Taken goods overfilled an inventory | Fixed |
| [1402](1402-one-item-in-two-legs.md) | Two legs of a trade could name one unique item | Fixed |
| [1403](1403-replies-exhaust-memory.md) | The results of replies exhausted a node's memory | Fixed |
| [1404](1404-ended-listens-exhaust-memory.md) | Ended listens and watches exhausted a node's memory | Fixed |
| [1405](1405-waiting-calls-starve-others.md) | One creator's waiting calls left others no room | Fixed |
| [1406](1406-gifts-and-the-budget.md) | Gifts filled a creator's share, and stopped too soon for avatars | Fixed |
| [1407](1407-strangers-arguments-fill-a-share.md) | A stranger's arguments filled a creator's share | Fixed |
| [1408](1408-others-watches-use-my-limit.md) | Others' watches used up a creator's limit | Fixed |
| [1409](1409-creator-keeps-every-connection.md) | One creator kept all of a node's HTTP connections | Fixed |
| [1410](1410-node-serves-a-suspended-creator.md) | A node served a suspended creator | Fixed |
| [1411](1411-joiners-get-too-large-a-budget.md) | Nodes that joined got too large a budget | Fixed |
| [1412](1412-trades-refused-wrongly.md) | Three trades were refused that should have passed | Fixed |
| [1420](1420-revoked-token-after-two-old-disks.md) | Two old disks revived a revoked token | Fixed |
| [1413](1413-servers-spoke-for-any-avatar.md) | A game server acted for avatars that it did not have | Fixed |
| [1414](1414-offer-spent-anothers-coins.md) | An offer spent the coins of a later avatar of the same name | Fixed |
| [1415](1415-full-queue-ends-a-paid-handler.md) | A full queue ended a handler that had been paid | Fixed |
| [1416](1416-refused-calls-of-a-crowd.md) | Calls that a full shard had refused ended their handlers | Fixed |
| [1417](1417-burns-and-trades.md) | A burn or an offer saw a trade as no order of handlers would | Fixed |
| [2401](2401-calls-offer-binds-a-later-object.md) | A call's offer spent the items of a later object of its caller's name | Fixed |
| [2402](2402-revoking-a-rotator-ends-others-tokens.md) | Revoking a token that had rotated another ended tokens that it had never seen | Fixed |
| [2403](2403-transfer-names-a-later-version.md) | A transfer's answer named a later write's version | Fixed |
| [2404](2404-quotas-and-lines-end-a-paid-handler.md) | A full quota, or a full line at its callee, ended a handler that had been paid | Fixed |
| [2405](2405-failover-binds-a-sleeper-to-its-stay.md) | A failover bound a sleeper to a stay that it had not named | Fixed |
| [2406](2406-calls-time-out-in-a-surge.md) | In a surge, paid handlers' calls timed out while they waited their turn | Fixed |
| [2407](2407-one-object-fills-a-channel.md) | One object that answered no write stopped its creator's letters to its whole shard | Fixed |
| [2408](2408-restored-calls-fill-the-keys.md) | Restored calls used up their creator's room for keys | Fixed |
| [2409](2409-bounds-too-large-for-a-small-node.md) | Two bounds on what a creator can pin did not shrink with the node | Fixed |
| [2400](2400-refused-call-is-passed.md) | A refused call is given up if a later letter lands first | Fixed |
| [2410](2410-paid-handlers-that-cannot-wait.md) | Some paid handlers cannot wait for room | Fixed |
| [2411](2411-restored-transfer-names-too-low-a-version.md) | A restored transfer's answer can name too low a version | Fixed |
| [2412](2412-a-line-puts-off-other-calls-timeouts.md) | One object's line puts off the timeouts of calls to its neighbours | Fixed |
| [2413](2413-calls-time-out-in-some-lines.md) | Paid handlers' calls still time out in a lock's line, or in a slow one | Fixed |
| [3400](3400-a-starts-callee-waits-for-a-tight-bound.md) | A start's callee held its object for a bound that could not be met | Fixed |
| [3401](3401-a-long-turn-fails-past-pcall.md) | A long turn failed at its end, where no `pcall` could catch that | Fixed |
| [3402](3402-patient-letters-wait-too-widely.md) | Too many letters were kept for room, and two lines got no word | Fixed |
| [3403](3403-waiting-replies-close-the-way.md) | Replies that waited for room held back the results of calls | Fixed |
| [1418](1418-results-fill-the-callees-shard.md) | Large results filled the shard that made them | Fixed |
| [1419](1419-emits-feeds-and-failures.md) | Emits, a feed or one object's failures crowded out the rest | Fixed |
| [1421](1421-refused-call-and-a-failover.md) | A call that a full shard had refused was not made again after a failover | Fixed |
| [1110](1110-a-failover-begins-a-sleep-again.md) | A sleeper that had started again slept once more after a failover | Fixed |
| [1422](1422-rotation-shields-tokens.md) | A rotation shielded tokens from a revocation | Fixed |
| [2200](2200-a-send-to-itself-oversells.md) | A sleeper oversold by a send or a timer to its own object | Fixed |
| [2201](2201-the-check-misses-tests.md) | The check of sleeps missed tests that were no plain condition | Fixed |
| [2202](2202-a-stored-script-misses-its-own-change.md) | A script stored by 0.2.0 still missed its own changes without a word | Fixed |
| [2203](2203-twin-scripts-swap-their-rules.md) | Two creators' copies of one script swapped their rules for tables | Fixed |
| [2204](2204-an-upgrade-ends-a-bounded-loop.md) | A stored loop that 0.2.0 allowed ended half-way at any change of a rival | Fixed |
| [2205](2205-a-call-back-passes-for-a-rival.md) | A stored handler was stopped for its own call back's change | Fixed |
| [2206](2206-a-dropped-version-closes-an-object.md) | Eight higher versions closed an object that had a sleeper | Fixed |
| [2207](2207-the-sentry-needs-memory.md) | The sentry could not record a script that had used up the memory | Fixed |
| [2208](2208-a-wide-state-stalls-the-core.md) | The guard of sleeps did quadratic work that no one paid for | Fixed |
| [2209](2209-two-slips-of-the-creators-tools.md) | `sim.feed` could lack the last emit, and `check` missed a sensor's misspelt handler | Fixed |
| [2210](2210-a-handlers-code-is-not-kept.md) | A node crashed on a handler whose code its shard had forgotten | Fixed |
| [2211](2211-an-error-is-no-test.md) | The check of sleeps did not take an uncaught error for a test | Fixed |
| [2212](2212-an-unchecked-sleeper-misses-an-edit.md) | A kept table hid a rival's edit where no deploy had checked that | Fixed |
| [2213](2213-any-flag-excuses-a-later-handler.md) | Any tested flag let a sleeper oversell by a send or timer | Fixed |
| [2214](2214-another-search-passes-for-a-repeat.md) | A loop that counted, or sought something else, passed for a repeated search | Fixed |
| [2215](2215-a-right-stored-sleeper-is-stopped.md) | The guard ended some right sleepers that 0.2.0 stored | Fixed |
| [2216](2216-a-shown-value-is-a-doubt.md) | An accepted sleeper that read the clock could sleep 33 times, and then fail | Fixed |
| [2217](2217-a-failover-revives-a-replaced-script.md) | After a failover, a sleeper from before an upgrade revived its replaced script | Fixed |
| [3203](3203-a-releases-sleeper-is-stopped-late.md) | A release's sleeper was stopped for a step that it had behind it | Fixed |
| [3202](3202-the-retest-excuses-too-much.md) | The retest of stored sleepers let some oversell | Fixed |
| [3201](3201-an-old-file-changes-its-rule.md) | A stored version that was deployed again got the new rule for tables | Fixed |
| [3200](3200-an-own-call-passes-for-a-rival.md) | A stored sleeper took its own call's change for a rival's | Fixed |
| [1208](1208-an-old-name-hides-changes.md) | A name for a table hid later changes, even the handler's own | Fixed |
| [1209](1209-a-replaced-state-empties-its-old-name.md) | Replacing `self.state` emptied its old name | Fixed |
| [1210](1210-a-cleared-list-keeps-nulls.md) | A cleared list kept its length in nulls | Fixed |
| [1211](1211-an-upgrade-revives-replaced-code.md) | Code that a deploy had replaced served again while an upgrade waited | Fixed |
| [1212](1212-set-script-skips-an-init.md) | `set-script` opened an object without its `_init` | Fixed |
| [1213](1213-a-higher-version-cannot-mend-an-upgrade.md) | A higher `state_version` could not mend a failed upgrade | Fixed |
| [1214](1214-an-upgrade-begins-a-sleep-again.md) | An upgrade began a sleep again | Fixed |
| [1215](1215-a-deleted-script-hides-the-operators.md) | A creator's deleted script hid the operator's of that name | Fixed |
| [1111](1111-an-upgrade-refuses-another-entry.md) | A paid handler of 7cc21189 got `conflict` for an entry that no one had changed | Fixed |
| [1112](1112-a-reworded-error-ends-a-sleeper.md) | A longer list of options in an error ended a sleeper of 7cc21189 | Fixed |
| [1600](1600-mistyped-revocation-succeeds.md) | A mistyped revocation reported success | Fixed |
| [1601](1601-mistyped-suspension-succeeds.md) | A mistyped suspension reported success | Fixed |
| [1602](1602-live-token-is-overwritten.md) | Commands overwrote the live operator token | Fixed |
| [1603](1603-demo-spends-real-coins.md) | `demo` spent a real avatar's coins | Fixed |
| [1604](1604-full-log-stops-a-restore.md) | A full log stopped a restore half-way | Fixed |
| [1605](1605-load-takes-a-repeated-field.md) | `load` dropped a repeated field | Fixed |
| [1606](1606-follow-drops-lines-after-a-clock-is-mended.md) | `logs --follow` dropped lines after a clock was put back | Fixed |
| [1607](1607-console-misleads.md) | The console refused good tokens, showed old data as fresh, and lost edits | Fixed |
| [1608](1608-console-small-faults.md) | Smaller faults of the console | Fixed |
| [1609](1609-top-blames-idle-objects.md) | `top` counts reads of transfers as time in Luau | Fixed |
| [1113](1113-a-sleep-under-a-lock-begins-again.md) | A stored handler that had started again under a lock slept again after a failover | Fixed |
| [1114](1114-an-upgrade-refuses-another-element.md) | A paid handler of 7cc21189 got `conflict` for a rival's change elsewhere in a list or a stored table | Fixed |
| [1216](1216-an-inherited-init-is-skipped.md) | An inherited `_init` was skipped without a word | Fixed |
| [1500](1500-checker-expects-an-unsaved-sword.md) | The fault test failed now and then on a sword that no backup held | Fixed |
| [1501](1501-repeated-first-try-applies.md) | A request applied after it had been answered otherwise | Fixed |
| [1502](1502-applied-change-is-called-refused.md) | A change that had applied was called refused or denied | Fixed |
| [1503](1503-new-watch-drops-emits.md) | A new stream dropped emits without a word | Fixed |
| [1504](1504-watch-repeats-emits.md) | A stream that moved to a lagging node repeated emits | Fixed |
| [1505](1505-frames-events-change-places.md) | One avatar's events in a frame changed places | Fixed |
| [1506](1506-typescript-saves-another-value.md) | TypeScript saved another value than it was given | Fixed |
| [1507](1507-routes-ignore-their-body.md) | Routes ignored a body or a query name, so a conditional delete deleted | Fixed |
| [1508](1508-deploy-skips-a-refused-script.md) | The command `deploy` skipped a file and exited with 0 | Fixed |
| [1509](1509-calls-and-their-timeouts.md) | Calls outlasted their timeout or gave up early, and streams ended for good | Fixed |
| [1510](1510-untrue-advice-on-upgrades-and-installs.md) | The status of an upgrade offered a way back that was gone, and the install from git failed | Fixed |
| [1511](1511-browsing-uses-up-the-keys.md) | Events that changed nothing used up a token's room for results | Fixed |
| [1700](1700-get-runs-after-later-writes.md) | After a failover, a get ran after its client's later changes | Fixed |
| [1702](1702-stream-shows-a-state-that-never-was.md) | A stream shows a write without the purchase before it, or two of a unique item | Fixed |
| [1704](1704-remade-object-comes-as-a-view.md) | An object that is made again while a region's stream reconnects comes as a view | Fixed |
| [1705](1705-clients-see-part-of-the-failures.md) | Python and TypeScript list 1,000 failures and retry 10,000, with no sign of more | Fixed |
| [1706](1706-stream-omits-avatars-after-a-crowd.md) | An avatar that found a stream full is left out after the crowd has gone | Fixed |
| [1707](1707-dead-nodes-streams-still-count.md) | A dead node's streams count against their creator for longer than clients wait | Fixed |
| [1708](1708-deploy-key-differs-on-the-command-line.md) | The command line cannot repeat a deploy over HTTP of a script with modules | Fixed |
| [2503](2503-an-event-over-http-passes-its-avatars-purchase.md) | Over HTTP, an event passed its avatar's earlier one | Fixed |
| [2504](2504-a-cut-off-node-denies-a-resumed-creator.md) | A node that was cut off denied a creator who had been resumed | Fixed |
| [2505](2505-commands-and-watches-miss-their-timeouts.md) | Commands gave up at once or took four timeouts, and a watch outlasted its own | Fixed |
| [2506](2506-a-forked-child-reads-its-parents-stream.md) | A child that was forked at a reconnection read its parent's stream | Fixed |
| [1314](1314-a-trade-with-a-spawn-ends-its-turn.md) | A turn stood though its first trade failed, if it had spawned one of the parties | Fixed |
| [1701](1701-addressed-emit-is-passed.md) | A stream shows an emit for one avatar after its object's later public one | Fixed |
| [1703](1703-late-frame-is-taken-for-new.md) | A late frame is taken for a new one, and a new one for late | Fixed |
| [2500](2500-a-slow-reader-has-its-region-listed-again.md) | A slow reader made the owner list its region again and again | Fixed |
| [2501](2501-a-cut-off-node-is-slow-to-refuse.md) | A node that was cut off kept each request for half of its timeout | Fixed |
| [2502](2502-python-merges-two-keys.md) | Python saved `{1: "a", "1": "b"}` as one field | Fixed |
| [1315](1315-emits-for-a-stalled-region-fill-a-channel.md) | Emits for a stalled region stopped a creator's calls in a healthy shard | Fixed |
| [1316](1316-waits-that-no-order-needs.md) | Events waited behind a stranded upgrade, and writes behind a line of readers | Fixed |
| [1317](1317-a-retry-by-hand-repeats-or-reorders.md) | `failed --retry` repeated a watch's paid run, and gave a listener an old emit | Fixed |
| [1318](1318-half-full-lists-drop-a-timer.md) | A failed timer was not listed once its creator's lists were half full | Fixed |
| [1319](1319-a-failover-lets-a-send-pass-a-reader.md) | After a failover, a handler that started again was passed by the next of its lane | Fixed |
| [1320](1320-a-second-takeover-reorders-timers.md) | Two changes of owner in quick succession reordered timers that were waiting | Fixed |
| [1321](1321-a-takeover-moves-a-tick-past-a-timer.md) | A change of owner took a tick past a timer that was due before it | Fixed |
| [1322](1322-missed-sleeps-delay-later-ones.md) | After a stop, each missed sleep delayed later ones by a millisecond | Fixed |
| [1323](1323-a-call-waits-for-itself-under-its-key.md) | A call joined the handler that had caused it, and an `_init` never ended | Fixed |
| [2300](2300-a-removal-drops-failed-sends.md) | Removing an object dropped other objects' failed sends | Fixed |
| [2301](2301-a-fired-timer-outlives-set-script.md) | A timer that had fired ran after `set-script --init` | Fixed |
| [2302](2302-a-receipt-goes-to-the-wrong-half.md) | After a split, a call's receipt went to the wrong half | Fixed |
| [2303](2303-orders-that-break-no-promise.md) | Five orders that were listed as bugs | No bug |
| [2304](2304-a-start-repeats-a-lost-write.md) | A start that had changed something repeated a lost `if_version` for ever | Partly fixed |
| [2305](2305-a-key-keeps-a-retry-failing.md) | A call's key kept a send failing for a day | Fixed |
| [2306](2306-a-send-with-a-reply-passes-a-retry.md) | A send with a reply passed one that was tried again | Fixed |
| [2307](2307-a-tick-waits-for-itself.md) | A slow timer's next tick stopped all of its object's timers | Fixed |
| [2308](2308-an-upgrade-reorders-and-drops-waiters.md) | An upgrade reordered the handlers that it started again, and could drop a timer | Fixed |
| [2309](2309-writes-wait-for-starts-in-a-circle.md) | Writes that waited for starts closed objects for good | Fixed |
| [2310](2310-askers-slow-a-healthy-line.md) | Handlers that needed a failed shard got healthy events refused, or kept them back | Fixed |
| [2311](2311-a-shortage-loses-its-cause.md) | A paid handler ended half-way if its callee was refused for room in turn | Fixed |
| [2312](2312-a-backlog-of-sends-is-quadratic.md) | A backlog of sends took quadratic work | Fixed |
| [1217](1217-a-kept-table-hides-a-rivals-edit.md) | A table that a sleeper had kept did not show a rival's edit | Fixed |
| [1218](1218-a-sleeper-starts-again-without-end.md) | A sleeper could start again without end | Fixed |
| [1220](1220-set-script-closes-an-object-with-a-sleeper.md) | After `set-script` to a higher `state_version`, a sleeper closed its object | Fixed |
| [1512](1512-two-fixes-went-too-far.md) | A deploy refused a market that the release took, and `status` trusted an owner with no quorum | Fixed |
| [2700](2700-history-check-is-blind-while-a-shard-is-down.md) | The history check never judged bystanders while a shard stayed down | Fixed |
| [2100](2100-an-older-cluster-takes-a-newer-backup.md) | A cluster of the older format took a newer backup | Fixed |
| [2101](2101-a-backup-tears-a-resume.md) | A backup held half of a resumption | Fixed |
| [2600](2600-commands-overwrite-an-operators-files.md) | Commands overwrote the live token and the cluster's secret | Fixed |
| [2601](2601-a-half-done-load-says-refused.md) | The command `load` called a half-done load refused | Fixed |
| [2602](2602-names-are-not-checked.md) | Commands took a mistyped name, or refused a right one | Fixed |
| [2102](2102-a-restore-reorders-timers-and-replies.md) | A restore reordered tied timers, and large replies | Fixed |
| [2103](2103-a-sleepers-sale-is-posted-twice.md) | A sale that a backup held was posted from both worlds | Fixed |
| [2104](2104-a-backup-forgets-freed-names-and-wards.md) | A backup forgot freed names and wards | Fixed |
| [2105](2105-the-read-back-compiles-nothing.md) | A backup's read-back compiled no script | Fixed |
| [2106](2106-a-restore-closes-a-leased-object.md) | A restore closed an object whose sleeper's version had been dropped | Fixed |
| [2603](2603-more-slips-of-commands.md) | More commands overwrote files, or did other than they said | Fixed |
| [2604](2604-the-console-shows-an-old-object-unmarked.md) | The console showed an old object with no mark | Fixed |
| [2605](2605-a-feed-takes-another-worlds-cursor.md) | `feed` took the cursor of another world | Fixed |
| [2606](2606-a-barred-folder-keeps-its-neighbours-down.md) | One barred folder kept all of `up`'s nodes down | Fixed |
| [2701](2701-a-beat-slips-for-good.md) | A repeating timer lost its beat for good | Fixed |
| [3000](3000-a-member-waits-for-its-own-seat.md) | A member waited for its own earlier seat | Fixed |
| [3001](3001-gaps-in-the-roll.md) | The first draft of the roll lost writes, and kept members out | Fixed |
| [3002](3002-a-process-gives-way-for-no-reason.md) | A process exited after twins that had ended, or began anew for a peer's clock | Fixed |
| [4000](4000-a-deposed-owner-ends-a-lapse.md) | An owner that was deposed unawares ended a lapse, and writes were lost | Fixed |
| [4001](4001-a-doubted-map-stops-a-child.md) | A pause or cut during a split left the child with no owner | Fixed |
| [4002](4002-a-pause-beside-a-rebuild.md) | Among five, an owner's pause beside a rebuild stopped its shard | Fixed |
| [4003](4003-a-woken-process-denies-a-deploy.md) | A process that woke after its twin vouched for old scripts | Partly fixed |
| [4004](4004-late-word-of-a-twin.md) | A process heard of its twin long after it had caught up, and a shard waited | Fixed |
| [4005](4005-a-missed-split-is-no-proof.md) | Members that had missed a split had no proof in the child | Partly fixed |
| [5000](5000-a-voter-lapses-with-no-gap.md) | A new owner missed its voter's lapse, and writes were lost | Fixed |
| [5001](5001-a-backlog-is-thrown-away.md) | A restarted member behind a narrow line threw its backlog away | Fixed |
| [5002](5002-a-late-newcomer-is-never-seated.md) | A newcomer that always answered a little late was never seated | Fixed |
| [5003](5003-a-drain-waits-for-its-leaver.md) | A drain waited for its own node to refill | Fixed |
| [5004](5004-a-woken-owner-sends-pieces.md) | An owner that woke sent pieces before it had asked for news | Fixed |
| [5005](5005-a-shard-that-cannot-shrink-is-stranded.md) | A shard that cannot shrink is never planned again | Fixed |
| [3100](3100-old-command-mislabels-a-backup.md) | A backup by the old command passed the guard of formats | Fixed |
| [3700](3700-first-use-needs-a-scripts-home.md) | A script's first use failed while two members of its home were down | Fixed |
| [3701](3701-a-send-with-no-one-to-hear-vanishes.md) | A failed send vanished if its sender had gone before the reply | Fixed |
| [3500](3500-an-empty-or-partial-answer-is-a-success.md) | `logs`, `top` and `trace` succeeded with nodes missing, or a mistyped name | Fixed |
| [3501](3501-a-second-cluster-file-loses-its-token.md) | `--client-file` overwrote a second file with an operator's token | Fixed |
| [3300](3300-a-loop-of-retries-holds-its-object.md) | A loop of retries held its object, though it used nothing of it | Fixed |
| [3702](3702-a-cause-outlives-its-handler.md) | An error's cause passed to later handlers | Fixed |
| [3301](3301-a-count-waits-for-its-own-waiters-vote.md) | A holder's count waited for the vote of a handler that waited for it | Fixed |
| [3302](3302-a-reader-has-a-write-time-out.md) | A reader that changes nothing could have a write time out | Partly fixed |
| [3303](3303-a-reader-holds-for-a-failed-target.md) | A handler that waited behind letters to a failed shard kept others out | Fixed |
| [3502](3502-a-balancers-copy-applies-a-refused-change.md) | A balancer's copy applied a change that its client had called refused | Fixed |
| [3503](3503-an-ended-watch-counts-as-retried.md) | `failed --retry` counted the run of a watch that had ended | Fixed |
| [3504](3504-a-kept-emit-takes-a-nil-addressee.md) | A kept emit takes a `to` that is nil | A limit |
| [3505](3505-a-quiet-stream-outlasts-a-cut.md) | A cut-off node's quiet stream ended a second late | Fixed |
| [3703](3703-calls-wait-for-room-in-a-circle.md) | Calls that waited for room held each other up | Fixed |
| [4300](4300-later-kinds-are-overlooked.md) | Objects that were made after a script's delete were overlooked | Fixed |
| [3506](3506-a-frames-event-passes-an-asker.md) | In an HTTP frame, an event passes one that asks about its callee | Fixed |
| [4500](4500-commands-give-up-after-one-round.md) | Commands gave up after one round of refusals | Fixed |
| [4501](4501-an-upgraded-connector-posts-twice.md) | An upgraded connector posted its last page again, under other keys | Fixed |
| [5502](5502-new-keys-expire-after-a-restore.md) | A client's new changes got `expired` for a minute after a restore | Fixed |
| [5503](5503-a-cleared-list-is-called-unfinished.md) | A list that had been cleared was called unfinished | Fixed |
| [5504](5504-an-item-with-no-count-is-left-out.md) | TypeScript left out an item whose count was undefined | Fixed |
| [5505](5505-a-restored-feed-takes-anothers-cursor.md) | A restored world took the cursor of another creator's feed | Fixed |
| [5501](5501-a-balancers-copy-meets-a-refused-token.md) | A change that applied is called `denied` if a balancer's copy meets a refused token | Fixed |
| [5500](5500-a-resumed-load-gets-a-false-exists.md) | A load that was resumed through a node of 0.2.0 got a false `exists` | Fixed |
| [4700](4700-two-restores-write-to-one-cluster.md) | Two restores wrote to one cluster | Fixed |
| [4701](4701-a-restore-hides-an-unsaved-token.md) | A restore that could not save the new token exited with 0 | Fixed |
| [4200](4200-an-unknown-test-stops-a-right-sleeper.md) | A right stored sleeper is stopped if a node cannot work out its test | Fixed |
| [4502](4502-a-refused-load-applies-late.md) | A late copy of a refused load made its objects | Fixed |
| [4503](4503-a-late-frame-passes-its-resent-event.md) | A late frame's event passed the resend of the one before it | Fixed |
| [4504](4504-four-slips-of-deploy-and-the-libraries.md) | Four slips of `deploy` and the libraries | Fixed |
| [4702](4702-a-timer-fires-early-on-a-busy-core.md) | A timer fired some milliseconds early on a busy core | Fixed |
| [4400](4400-branch-without-room.md) | A branch of `world.all` with no room ended its handler half-way | Fixed |
| [4401](4401-listed-failure-ends-a-paid-handler.md) | One listed failure ended a paid handler in a full shard | Fixed |
| [4402](4402-start-without-room-elsewhere.md) | A paid call failed if its callee's start had found no room elsewhere | Fixed |
| [4201](4201-a-restore-mixes-the-ages-of-history.md) | After a restore, new transfers pushed out recent rows of history before old ones | Fixed |
| [4301](4301-a-paid-call-times-out-at-its-knock.md) | A paid handler's call timed out in a line that moved | Fixed |
| [4703](4703-a-foreign-token-ends-this-clusters.md) | Revoking another cluster's root token ended this cluster's | Fixed |
| [4302](4302-refused-buyers-outdate-each-other.md) | Buyers who were refused ran again until they got `conflict` | Fixed |
| [4704](4704-a-beat-is-lost-after-a-freeze.md) | A repeating timer lost its beat at a takeover after a freeze | Fixed |
| [4705](4705-a-rotation-strips-the-clusters-file.md) | `token rotate --client-file` stripped the cluster's own file | Fixed |
| [5700](5700-a-restart-loses-its-ports.md) | A restarted cluster lost its ports to another | Fixed |
| [5701](5701-a-deleted-script-uses-up-a-creators-names.md) | Naming a deleted script of the operator's used up a creator's names | Fixed |
| [4202](4202-a-restore-leaves-an-empty-roster.md) | A restore left an empty roster behind | Fixed |
| [4403](4403-lock-behind-a-wait-for-room.md) | A paid handler ended half-way behind a lock whose holder waited for room | Fixed |
| [5400](5400-slow-callee-lacks-room.md) | A paid call timed out if its callee was slow to find that it had no room | Fixed |
| [5401](5401-two-callees-hand-a-gate-back-and-forth.md) | Two callees handed a gate back and forth, and their circle was never parted | Fixed |
| [4303](4303-a-restored-reader-hears-of-its-guess.md) | After a restore, a reader can get `conflict` for a call that it should only make again | Fixed |
| [5200](5200-an-old-command-hangs-on-a-restored-world.md) | 0.2.0's `backup` waited a minute on a restored world, and blamed a shard | Fixed |
| [5201](5201-large-tokens-stop-a-restore.md) | Tokens with many regions stopped `restore --keep-tokens` | Fixed |
| [5402](5402-a-destroyed-objects-last-call.md) | The last call of a handler that destroyed its object did not wait | Fixed |
| [5403](5403-starts-did-not-wait.md) | A start and its callees waited neither for room nor for their turn | Partly fixed |
| [5202](5202-a-restore-revokes-its-own-token.md) | `restore --keep-tokens` revoked the token that it ran with | Fixed |
| [4706](4706-timers-slip-after-a-hidden-pause.md) | A timer can be early, or off its beat, after a hidden pause | Fixed |
| [4707](4707-bystanders-are-refused-beside-a-dead-shard.md) | Healthy requests are refused while a shard stays down | Fixed |
| [4708](4708-two-waits-with-no-known-cause.md) | Two waits that no rule explains | The checkers were wrong |
| [4709](4709-first-uses-are-slower-beside-a-paused-node.md) | First uses of scripts are slower while a node is paused | Open |
| [5300](5300-phase-misses-a-timer-in-retry.md) | `phase` judged a tick that waited for another timer's retry | The checker was wrong |
| [5301](5301-a-reader-holds-for-a-known-outage.md) | A reader kept its object's gate for a shard that was known to be down | Fixed |
| [5302](5302-a-line-behind-a-slow-leaf-stops-refusing.md) | A line behind a slow but healthy leaf stopped refusing early | Fixed |
| [6000](6000-labels-renumber-the-nodes.md) | An edit of the hosts file gave a machine another's node | Fixed, for a machine that has its folder |
| [6001](6001-one-zone-spelt-two-ways.md) | A misspelt zone took away the world's safety | Fixed |
| [6002](6002-a-renewal-drops-names.md) | A renewal dropped the certificate's names, and stopped the world | Fixed |
| [6003](6003-an-old-seat-has-the-longest-log.md) | A shard with two bad disks can stall in mid-change | Fixed |
| [6300](6300-a-long-cell-crashes-a-table.md) | A long cell crashed every command that prints a table | Fixed |
| [6301](6301-one-bad-event-refuses-its-frame.md) | One player's bad event had its whole frame refused | Fixed |
| [6100](6100-records-end-with-their-object.md) | The records of half-done handlers ended with their object | Fixed |
| [6101](6101-own-goods-cannot-come-back.md) | A player could not take back her own goods | Fixed |
| [6302](6302-feed-numbers-repeat-after-two-restores.md) | A feed's numbers repeated after two restores | Fixed |
| [6500](6500-a-quoted-key-pays-twice.md) | A key in quotes was another key, and `If-Match` was ignored | Fixed |
| [6501](6501-a-base-urls-path-is-dropped.md) | Python and the console dropped the path of a base URL, and wrote to another world | Fixed |
| [6502](6502-undefined-names-an-avatar.md) | TypeScript turned `undefined` into an id | Fixed |
| [6102](6102-anothers-full-share-ends-a-paid-handler.md) | Another creator's full share ended a paid handler | Partly fixed |
| [6400](6400-one-pause-stops-a-world-of-watches.md) | One pause stopped a world of many watches | Fixed |
| [6401](6401-a-stand-in-answers-late.md) | A member that stood in answered only when it was next asked | Fixed |
| [6200](6200-a-spawn-stays-on-a-deleted-script.md) | A spawn stayed on its creator's deleted script | Fixed |
| [6201](6201-a-restored-handlers-spawn-skips-an-upgrade.md) | A restored handler's spawn skipped its `_upgrade` | Fixed |
| [6202](6202-a-new-avatar-inherits-attachments.md) | A new avatar got a deleted namesake's attachments | Fixed |
| [6203](6203-a-deploy-brings-back-an-old-module.md) | A deploy over HTTP brought back an old module | Fixed |
| [6204](6204-an-ambiguous-module-is-guessed.md) | A `require` with two meanings took the first | Fixed |
| [6205](6205-an-init-file-is-taken-for-a-plain-one.md) | A script's `init` file was taken for a plain file | Fixed |
| [6206](6206-a-computed-sleep-never-ends.md) | A sleep whose length came from the state never ended | Fixed |
| [6207](6207-a-read-of-a-spawn-keeps-a-failed-turn.md) | A read of a spawn kept the changes of a turn that then failed | Fixed, for spawns with no `_init` |
| [6503](6503-proxies-and-browsers-defaults.md) | nginx held every stream back, and a browser could not send a frame | Fixed |
| [6504](6504-clients-know-only-the-founders.md) | Clients lost the world once its founders were drained | Fixed |
| [6505](6505-one-node-stops-a-client.md) | One node's certificate stopped the Python client | Fixed |
| [7300](7300-a-spawns-view-fails-a-later-write.md) | A write with the version of a spawn's view got `conflict` with no rival | Fixed |
| [7400](7400-a-batch-turns-round-in-an-outage.md) | A batch's calls ran in reverse after a second with no owner | Fixed |
| [7401](7401-anothers-resend-reorders-overlapping-calls.md) | The resend of one call can reorder a client's other calls | Fixed |
| [7500](7500-transfers-put-off-stale.md) | Transfers put off the `stale` of a read whose bound could not be met | Fixed |
| [7501](7501-a-cut-off-node-repeats-its-window.md) | A node that is cut off repeats its window of subscriptions at every reset | Fixed |
| [7800](7800-a-frozen-node-reads-its-own-lost-shard.md) | A node whose clock had stood still gave a view with too low an age | Fixed |
| [8400](8400-a-line-is-left-after-a-preempted-turn.md) | A destroyed object's line stood still after a preempted turn | Fixed |
| [8401](8401-a-cut-frame-names-format-255.md) | A damaged frame could stop a node | Fixed |
| [8500](8500-an-old-scripts-home-stops-an-object.md) | An object stopped serving while its former script's home was down | Fixed |
| [8501](8501-an-upgrade-needs-its-scripts-home.md) | Under a new owner, a waiting upgrade needs its script's home | Open |
| [8502](8502-a-sleeper-pays-for-compressed-code.md) | A sleeper was charged for its code's compressed size | Fixed |
| [8700](8700-a-restore-serves-an-erased-player.md) | A restored world served an erased player's data | Fixed |
| [8701](8701-a-half-restored-world-serves-replicas.md) | A half-restored world answered reads of replicas, and streams | Fixed |
| [9300](9300-a-restore-across-the-finish-changes-keys.md) | A restore across the finish of an upgrade gave a timer's kept emits new keys | Fixed |
| [8402](8402-roll-calls-without-end.md) | Roll calls multiplied without end | Fixed |
| [9000](9000-a-closing-view-passes-an-older-write.md) | A closing view passed an older handler's last write | Fixed |
| [8900](8900-a-narrow-shard-has-no-address.md) | A backup or a listing never ended if a shard had one slot | Fixed |
| [8901](8901-a-new-home-refuses-every-waiting-handler.md) | A failed node's shards stopped all waiting handlers at their new homes | Fixed |
| [8902](8902-an-heir-is-dealt-too-much-data.md) | An heir was dealt more data than it can hold | Fixed |
| [8903](8903-a-new-director-undoes-moves.md) | A new director moved shards back to hot nodes | Fixed |
| [8904](8904-nothing-is-lent-at-the-bound.md) | Nothing was lent once every node had 64 shards | Fixed |
| [8905](8905-a-split-by-hand-before-the-finish.md) | A shard could be split by hand before an upgrade's finish | Fixed |
| [8701](8701-a-half-restored-world-serves-replicas.md) | A half-restored world answered reads of replicas, and streams | Fixed, but for a node that owns no shard |
| [9201](9201-an-unexplained-wait-behind-overdue-writes.md) | An event waited behind overdue writes, and the checker could not say why | No fault found; the checker lacks a span |
| [9202](9202-a-split-blinds-the-director.md) | A split of the director's own shard made it forget every report | Fixed |
| [9203](9203-a-quiet-client-leaves-by-chance.md) | A quiet client left a healthy machine by chance | Fixed |
| [9100](9100-an-upgrade-calls-back-into-a-reach.md) | A callee's new `_upgrade` cannot call back into a handler that overlaps others | Partly fixed |
| [9450](9450-a-marked-tick-leaves-its-alarm.md) | A tick under a mark left its alarm behind, which crashed the node or ran an extra tick | Fixed |
| [9101](9101-an-avatars-send-passes-its-earlier-writes.md) | An avatar's later event can send before its earlier event has written | Fixed |
| [9900](9900-a-call-behind-a-reader-is-passed.md) | A client's event with no avatar is passed by its later ones, while a reader keeps its call back | Fixed |
| [10000](10000-a-call-sees-a-clients-events-out-of-order.md) | Another object's call saw a client's later event without its earlier one | Fixed |
| [10001](10001-an-avatars-later-event-starts-a-handler-early.md) | An avatar's later event started another handler before its earlier event had written | Fixed |
| [11200](11200-one-run-prunes-a-years-archive.md) | One run without `--keep-days` cut a year's archive to 30 days | Fixed |
| [11201](11201-the-archivers-clock-prunes-and-dates.md) | The archiver's own clock pruned the archive, and dated its backups | Fixed |
| [11202](11202-a-second-archive-makes-a-gap.md) | A second archive took the first one's history | Fixed |
| [11203](11203-nothing-can-be-restored-and-no-alert-fires.md) | An archive with no backup raised no alert | Fixed |
| [11204](11204-a-vanished-folder-looks-fresh.md) | An archiver whose folder had gone saved backups that nothing could read | Fixed |
| [11205](11205-followers-hang-after-a-renewal.md) | The archiver and `feed --follow` stopped for good at a renewal of the certificates | Fixed |
| [11206](11206-a-full-archive-never-prunes.md) | An archive on a full disk never pruned | Fixed |
| [11207](11207-minutes-are-read-as-an-offset.md) | `--at 2027-01-10T08-15` meant 23:00 | Fixed |
| [11208](11208-audit-succeeds-without-some-rows.md) | `audit` exited with 0 although rows were missing, and refused a live copy | Fixed |
| [11209](11209-audit-loses-a-repainted-item.md) | `audit` lost an item that had been packed before | Fixed |
| [11210](11210-an-increment-rests-on-a-damaged-backup.md) | `archive` reported an increment that could not be restored | Fixed |
| [11211](11211-an-erasure-hits-another-world-or-life.md) | An erasure hit another world's player, and one who had come back | Fixed |
| [11212](11212-a-restore-brings-back-an-erased-players-data.md) | A restore brought back an erased player's handler, failures and things | Fixed |
| [11213](11213-erase-reports-what-it-has-not-done.md) | `erase` left failures, took a display name for a player, and could not pass a sleeping handler | Fixed |
| [11214](11214-a-part-succeeds-in-a-closed-world.md) | A restore's part succeeded although the world never opened | Fixed |
| [11215](11215-a-restore-in-parts-lifts-a-suspension.md) | A restore in parts with `--keep-tokens` lifted a suspension | Fixed |
| [11216](11216-a-new-world-replaces-the-only-backup.md) | A backup of a new, empty world replaced the lost world's only backup | Fixed |
| [11217](11217-zeros-crash-a-restore.md) | A backup that ended in zeros made `restore` and `export` abort | Fixed |
| [11218](11218-ordinary-folders-and-files-are-refused.md) | A share without modes, and a cursor with a byte order mark, were refused | Fixed |
| [11219](11219-a-killed-revert-leaves-a-new-object-half-made.md) | A killed `revert` leaves an object that it was making again without its stores | Open |
| [10500](10500-a-half-restored-world-serves.md) | A world that was half restored from a file served clients | Fixed |
| [10501](10501-ten-faults-of-the-console.md) | The console lost its reader's place, hid saved failures, and refused unclearly | Fixed |
| [10400](10400-a-full-queue-at-one-object-passes-for-heat.md) | A full queue at one object made a lightly loaded node lend a shard | Fixed |
| [10401](10401-loans-swamp-their-borrowers.md) | A slow machine's loans swamped their borrowers, while it stood idle | Fixed |
| [10600](10600-a-cursor-covers-a-lost-delete.md) | A stream's cursor covered an object that it had never shown | Fixed |
| [10601](10601-a-follower-keeps-an-old-count.md) | A follower kept an old count of items after an upgrade's finish | Fixed |
| [10502](10502-a-large-world-cannot-finish-its-upgrade.md) | `upgrade finish` could not check a large world's scripts | Fixed |
| [11100](11100-a-dead-nodes-backlog-crashes-the-others.md) | The log's backlogs for a dead node crashed the others | Fixed |
| [11101](11101-small-nodes-overrate-their-memory.md) | A small node believed that it had 480 MiB of usable memory | Fixed |
| [11102](11102-watches-take-four-times-their-count.md) | Watches within their quota crashed the cluster | Fixed |
| [11400](11400-refused-handshake-is-called-final.md) | A refused handshake was called a request's final outcome | Fixed |
| [11401](11401-cancelled-change-is-called-refused.md) | Python called a cancelled change refused | Fixed |
| [11402](11402-frame-is-resent-with-other-args.md) | Python resent a frame's event with other arguments | Fixed |
| [11403](11403-client-writes-to-another-world.md) | A client wrote to a rehearsal's world | Fixed |
| [11404](11404-batch-runs-a-write-after-later-ones.md) | A batch ran a write after later ones | Fixed |
| [11405](11405-overlapping-calls-change-places.md) | Overlapping calls changed places in Python and TypeScript | Fixed |
| [11406](11406-late-frame-swaps-events.md) | A late frame swapped an avatar's events | Fixed |
| [11407](11407-watched-thing-loses-its-owner.md) | A watched thing lost its owner | Fixed |
| [11408](11408-field-named-like-a-vector-breaks-a-watch.md) | A field named `$vector` broke a watch | Fixed |
| [11409](11409-second-watch-begins-with-an-old-view.md) | A second watch began with an old view | Fixed |
| [11410](11410-dispose-drops-the-last-saves.md) | `Dispose` dropped the last saves | Fixed |
| [11411](11411-long-quoted-key-pays-twice.md) | A long key paid twice, with and without quotes | Fixed |
| [11412](11412-slow-call-sends-all-to-a-dead-node.md) | One slow call sent all others to a dead node | Fixed |
| [11413](11413-late-emit-passes-after-a-split.md) | A late emit was passed with no warning after a split | Fixed |
| [11414](11414-sleeping-handlers-get-frames-refused.md) | Sleeping handlers got frames refused | Fixed |
| [11415](11415-dead-shards-refuse-bystanders-in-c.md) | Dead shards made the C library refuse bystanders | Fixed |
| [11416](11416-log-reader-misses-lines.md) | A reader of logs missed lines after a clock was mended | Fixed |
| [11417](11417-crowded-stream-omits-avatars.md) | A crowded region's stream had room, and left avatars out | Fixed |
| [11418](11418-restarted-game-server-has-frames-refused.md) | A restarted game server had its frames refused | Fixed |
| [11419](11419-each-caller-checks-the-format.md) | Each caller checked the format, and each got it wrong | Fixed |
| [11420](11420-c-library-takes-the-games-float-settings.md) | The C library took its game's settings for floating point | Fixed |
| [11421](11421-large-number-refuses-a-batch.md) | One large number refused a whole batch | Fixed |
| [11422](11422-edit-brings-back-an-undone-module.md) | An edit after a rollback brought the bad module back | Fixed |
| [11423](11423-forked-child-hangs.md) | A forked child hung in `lf_poll` | Fixed |
| [11424](11424-a-load-cannot-go-on-without-its-bad-object.md) | A load cannot go on without its bad object | Open |
| [11425](11425-console-clears-another-entry.md) | The console cleared another failure than was aimed at | Fixed |
| [11426](11426-console-faults-of-0.4.0.md) | Ten smaller faults of the console | Fixed |
| [11427](11427-new-changes-expire-after-a-restore.md) | New changes expired after a restore | Fixed |
| [11428](11428-two-paused-machines-stall-a-client.md) | Two paused machines stalled all of a client's requests | Fixed |
| [11430](11430-leads-of-the-clients.md) | Three leads of the clients' tester | Fixed |
| [11431](11431-gateways-calls-have-no-order-at-the-owner.md) | A batch's later call passed one that waited at the owner | Fixed |
| [11432](11432-creators-sleepers-time-out-others.md) | One creator's sleeping calls timed out a game server's | Fixed |
| [11433](11433-proxy-reads-another-store-key.md) | A proxy's path read another key of a store | Partly fixed |
| [11434](11434-a-late-write-passes-a-later-one.md) | A write that had timed out undid a later one | Fixed |
| [11435](11435-python-ends-a-watch-at-a-passing-error.md) | Python ended a watch at an error that would have passed | Fixed |
| [11436](11436-a-later-call-passes-at-the-second-try.md) | A later call passes one that waits for over 2 s | Open |
| [11103](11103-a-slow-reader-crashes-a-node.md) | A slow reader of batches or streams crashed a node | Fixed |
| [11104](11104-one-creator-locks-out-new-players.md) | One creator filled the reserve, and no player could be made | Fixed |
| [11105](11105-a-full-node-loads-the-world-after-a-restart.md) | After a restart of all, a full node loaded most of the world, and aborted | Fixed |
| [11106](11106-a-bad-bit-and-a-split-stop-all-snapshots.md) | A bad bit and a split stopped all of a node's snapshots | Fixed |
| [11107](11107-one-creator-stops-all-deploys.md) | One creator's deploys kept everyone else from the compiler | Fixed |
| [11108](11108-a-late-deploy-undoes-a-rollback.md) | A deploy applied after its deadline, and undid a rollback | Fixed |
| [11109](11109-an-old-script-holds-the-core.md) | An old script held the core for a second at each load | Fixed |
| [11110](11110-redeploys-fill-the-shards.md) | Redeploys filled shards with code that was no one's | Fixed |
| [11111](11111-a-small-node-under-every-pressure-aborts.md) | A node under a `ulimit -d` of 512 MiB can still abort when every kind of load meets a failover | Open |
| [11112](11112-backups-of-full-nodes-under-faults-abort-them.md) | Full nodes abort when backups meet faults | Open |
| [10700](10700-a-paused-reach-keeps-an-old-offer.md) | A handler with a reach kept an offer or a time from before an earlier handler | Fixed |
| [10701](10701-a-reach-chases-a-changing-price.md) | A trade after a write waits while the field in its terms keeps changing | Fixed |
| [10702](10702-a-short-pot-ends-a-paid-handler.md) | Trades that lacked items together ended their handler | Fixed |
| [11000](11000-a-wrong-walk-ends-a-paid-handler.md) | Ordinary Luau ended with `conflict` after it had paid | Fixed |
| [11001](11001-a-send-passes-its-own-cause.md) | A send passed the handler that had caused it, and was overwritten | Partly fixed |
| [11002](11002-a-look-at-a-sum-sees-half-a-handler.md) | A look at a sum saw half of a later handler | Fixed |
| [11003](11003-timers-fire-against-their-handlers-order.md) | Timers fired against their handlers' order | Fixed |
| [11004](11004-an-offer-passes-a-paused-turn.md) | A bid passed a turn that had found no bid | Fixed |
| [11005](11005-a-deploy-ends-paid-callers.md) | A deploy to a callee ended its paid callers | Partly fixed |
| [11006](11006-guilds-lose-a-paid-gift.md) | Two guilds that paid each other lost half of their gifts | Fixed |
| [11007](11007-a-raffle-hangs-the-nodes.md) | A legal handler hung or killed nodes, in the walk of reaches | Fixed |
| [11008](11008-a-delete-ends-a-bystander.md) | A delete ended other paid handlers than the runaway | Fixed |
| [11600](11600-a-put-off-timer-fires-late.md) | A timer that was put off fired after a later one | Fixed |
| [11601](11601-a-watch-after-a-count-never-runs.md) | A watch that began just after a count never ran | Fixed |
| [11602](11602-a-strangers-watches-blind-mine.md) | A creator's excess of watches blinded another's only watch | Fixed |
| [11603](11603-a-lost-watch-stays-lost.md) | A watch stayed lost after its object had shrunk | Fixed |
| [11604](11604-a-cut-off-node-takes-a-revoked-token.md) | A cut-off node took a revoked token, and a woken owner ran a suspended creator's timers | Fixed |
| [11605](11605-a-move-or-a-twin-hides-a-revocation.md) | A revocation was answered while a shard served beyond a cut, during a move or beside a twin | Fixed |
| [11606](11606-a-node-runs-under-anothers-id.md) | A node ran under another's id | Fixed |
| [11607](11607-status-calls-a-stopped-world-healthy.md) | `status` called a stopped world healthy, and a live node down | Fixed |
| [11608](11608-two-twins-run-old-code.md) | A first use ran old code after an acknowledged deploy, beside two twins | Open |
| [11609](11609-a-start-keeps-out-the-write-that-it-waits-for.md) | A start kept out the write that it was waiting for | Fixed |
| [11610](11610-a-renewal-drops-names-or-nodes.md) | A renewal ignored new names, and its advice put back drained founders | Fixed |
| [11611](11611-old-founders-take-a-revoked-token.md) | All four drained founders, started on old images, take a revoked token | No cure is known inside the nodes |
| [11612](11612-short-losses-of-time-add-up.md) | Each change of owner makes timers a little later, for good | Open |
| [11009](11009-a-count-times-out-beside-own-sales.md) | A count timed out beside its own object's sales | Fixed |
| [11700](11700-a-packing-ends-a-start-half-way.md) | A packing saved half of an `_init` | Fixed |
| [11701](11701-a-packing-skips-an-upgrade.md) | Packing and placing skipped an `_upgrade` | Fixed |
| [11702](11702-a-shop-refuses-a-withdrawal.md) | A shop had a withdrawal refused, and took the offer | Fixed |
| [11703](11703-a-thing-turns-gifts-into-wanted-items.md) | Any creator could fill a thing, and through it its owner | Fixed for the thing |
| [11704](11704-a-busy-maker-keeps-a-packing-out.md) | A busy maker kept a player from taking a thing off | Fixed |
| [11705](11705-retried-sends-keep-a-removal-out.md) | Sends that were being tried kept a packing or a delete spinning | Fixed |
| [11706](11706-a-packing-applies-after-its-deadline.md) | A packing applied after its deadline | Fixed |
| [11707](11707-a-failed-packing-ends-a-paid-handler.md) | A packing that failed had ended a paid handler | Fixed |
| [11750](11750-a-packing-burned-a-players-goods.md) | A stranger could make a packing burn a player's goods | Fixed |
| [11751](11751-a-packing-kept-a-reverts-mark.md) | A packing during a revert ruined its item | Fixed |
| [11752](11752-a-forced-packing-upgraded-twice.md) | A packing that ended an `_upgrade` made it run twice | Fixed |
| [11753](11753-a-thing-paid-and-could-not-take-delivery.md) | A thing paid, and could not take delivery | Fixed |
| [11754](11754-an-old-upgrade-closed-placed-things.md) | An `_upgrade` in the manual's style closed placed things | Fixed |
| [11755](11755-a-things-goods-fill-its-owner.md) | A creator can fill a player's inventory through a thing | Open |
| [11756](11756-a-failed-upgrade-of-a-placed-item-is-skipped.md) | A placed item's `_upgrade` is skipped if it fails at once | Open |
| [11757](11757-a-failover-restarts-a-packings-minute.md) | A failover restarts the minute after which a packing ends handlers | Open |
| [11758](11758-a-half-upgraded-thing-could-not-be-reverted.md) | A half-upgraded thing could not be reverted | Fixed |
| [11759](11759-a-strangers-gifts-keep-a-packing-out.md) | Two gifts from a stranger keep a thing from being packed | Open |
| [10800](10800-a-final-timeout-is-resent-for-ever.md) | The advice for a timeout that its key keeps was to resend it, which looped for ever | Fixed |
| [10200](10200-a-shift-by-two-to-the-31.md) | A shift by 2^31 bits left its value as it was | Fixed |
| [11300](11300-a-shared-limit-of-the-engine-ended-paid-handlers.md) | A limit that handlers share in the engine ended paid ones | Fixed |
| [11301](11301-our-own-queue-timed-calls-out.md) | A wait in our own queue counted towards a call's timeout | Fixed |
| [11302](11302-a-wait-for-a-rival-timed-out-another-branch.md) | A wait for a rival timed out another branch's trade | Fixed |
| [11303](11303-a-suspension-timed-out-a-paid-handler.md) | A suspension timed out a paid handler's write or call | Fixed |
| [11304](11304-a-long-start-timed-out-its-callers.md) | An `_upgrade` of over 2 s, or any slow handler, timed out the paid callers behind it | Fixed |
| [11305](11305-a-payday-stopped-at-its-own-state.md) | A payday stopped at a limit that no page named | Fixed |
| [11306](11306-a-deploy-accepted-an-edit-that-must-fail.md) | A deploy accepted an edit that had to fail after its payment | Fixed |
| [11307](11307-a-shop-took-payments-while-its-keys-were-full.md) | A shop took payments while the keys of its calls were full | Fixed |
| [11308](11308-a-replay-gave-another-shift.md) | A handler that 0.3.0 had suspended got another result from a shift | Fixed |
| [11309](11309-a-rollback-closed-objects-with-no-warning.md) | A rollback closed objects or revived barred handlers, with no warning | Fixed |
| [11310](11310-a-suspension-denied-a-call-back.md) | A suspension denied a call back to a paid handler | Fixed |
| [11311](11311-a-revert-ended-paid-callers.md) | A revert ended the paid callers of the object that it had closed | Fixed |
| [11312](11312-slow-trades-timed-out-a-paid-count.md) | A stream of slow trades timed out a paid count | Fixed |
| [11500](11500-a-command-changes-a-newer-object.md) | `revert` and `evict` changed a newer object of the same id | Fixed |
| [11501](11501-revert-over-an-unfinished-start.md) | `revert` succeeded over an unfinished `_init` or `_upgrade` | Fixed |
| [11502](11502-a-left-object-is-half-reverted.md) | `revert` said "left" of an object that it had half rewritten | Fixed |
| [11503](11503-commands-succeed-without-their-work.md) | `evict` and `export` succeeded without having done their work | Fixed |
| [11504](11504-a-feeds-first-run-forgets-where-it-began.md) | A feed's first run forgot where it had begun | Fixed |
| [11505](11505-a-restore-fails-a-handlers-if-version.md) | A restore fails a suspended handler's `if_version` | Open |
| [11506](11506-a-large-script-no-longer-deployed.md) | A large script no longer deployed | Fixed |
| [11507](11507-a-deploy-refused-right-edits.md) | A deploy refused right edits | Partly fixed |
| [11508](11508-a-timers-call-times-out-behind-a-holder.md) | A timer's call times out behind a holder that it does not clash with | Open |
| [11509](11509-a-forced-packing-dropped-saved.md) | A packing after a killed `revert` dropped what the thing had saved | Fixed |
| [11510](11510-an-erasure-misses-an-earlier-life.md) | An erasure misses the backups of an avatar that `revert` has overwritten | Open |
| [11511](11511-a-forced-packing-paid-an-upgrade-twice.md) | A packing that ended an `_upgrade` had it pay twice | Fixed |
