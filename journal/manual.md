# The manual's shape

At release 7cc21189 the manual had 55,000 words and about 50 coined terms, and known issues were three quarters of the README. Each fix had added a sentence to several pages,
so the exceptions stood before the rules. "Turns" and its subsections had 1,730 words, and the performance page had figures of a dozen commits.

| Option | Why not, or what it gave |
|---|---|
| Trim each page in place | The sentences were already short. The length came from what they covered: internal bounds, old figures and single bugs. |
| Delete what a newcomer does not need | It would lose reasons and limits that still hold. |
| **Write each page again for one reader, and move the rest** | Under half the words. |

| What left the manual | Where it went |
|---|---|
| Figures of earlier commits | [runs/figures-to-62b93f0.md](runs/figures-to-62b93f0.md) |
| Bounds that no user can act on | Beside their constants, and [as one list](bounds.md) |
| The changelog's single fixes | [releases.md](releases.md) |
| What each checker requires | The opening of its file |
| The fields of rare HTTP answers | The OpenAPI file |

A test now follows every link and anchor in the manual, since a rewrite breaks those first.

## Short was the wrong aim

That rewrite had a budget of words, and later changes kept to it. By 685fb724 the reference pages were short and could not be read without their author: private words with no introduction, pronouns with no subject, and tables whose cells held three cases each, parted by semicolons.
For example: "After an effect, or in a callee or a start, a write or call has its time anew whenever its line at the target moves, and while that waits for room."

| Option | Why not, or what it gave |
|---|---|
| A glossary for creators | It keeps the private words, and makes each reader learn them |
| Cut the exceptions | Most are limits or conditions of promises, which someone will meet |
| **Give each topic a page that opens with the usual case, and write the exceptions as whole sentences below it** | More words in all, but far fewer before a reader's first answer |

| Page | Became |
|---|---|
| The script API | The calls and the five rules; errors; handlers that overlap; testing scripts |
| Operations | Setting up and everyday work; failures; backups; capacity |
| Limits | What a creator meets. An operator's budgets of memory went to capacity. |
| Testing | Testing; benchmarks |
| The changelog | Steps and features by reader. The lists of fixes are in [releases.md](releases.md). |

| The code says | The users' pages say |
|---|---|
| room, line, circle | memory or space, queue, deadlock |
| start, letter, rival | `_init` or `_upgrade`; write, call or send; another handler |
| guest, set back, verdict | virtual machine, reverted, a trade's outcome |

Two questions had no answer in one place: what a `timeout` means, and how to replace a dead machine. The first was spread over five pages, and the second was one cell of a table. Each now has a section.

The operators' commands had placeholders, and no test ran them. Most are now `console` blocks against the demo world. A test also takes the `sh` blocks that found, mend and resize a cluster from the pages, and runs them on loopback.
Internal bounds still stand beside their constants, mostly in `crates/model/src/limits.rs` and `crates/script/src/budget.rs`.

## A trial by a newcomer

A model that had seen neither the code nor the old manual was given the new manual, the examples, the clients and the program of 685fb724. It is one reader, and no person has made the trial.

| Task | Result |
|---|---|
| Build a shop with a cooldown | Its own shop passed its four tests at the first try, and sold |
| Connect a game server | It did so in Python. One printed command failed, and no page said how a player gets her first coin. |
| Replace a dead machine | It did so at the old address and at a new one. The printed last check failed at the new one. |
| Say what a `timeout` means | It could, but only from three pages, and it showed that the main page's advice could loop for ever |

It did not try the other languages, the console, `drain --lost`, containers or backups. It listed 19 stumbles, and 15 passages that it could not follow. The mended pages have not been read by a second newcomer.

| Kind of stumble | What changed |
|---|---|
| A final timeout | [Bug 10800](bugs/10800-a-final-timeout-is-resent-for-ever.md). The page on errors now says for each client how to tell one, and how long keys last. |
| `status` never said that the world was serving, so the reader judged by an absence | Its second line says whether any shard waits, and whether every node is ready. The page on failures shows that output. |
| A joined machine is not in the certificate | See below |
| Each page was tested in a new world, but a reader keeps one, so two pages made the same avatar | Each page has its own names, and a test keeps it so |
| Steps with no command, such as a logout or the first coins; files with no place, such as the logs | Each is printed |
| Words before their meaning | The README introduces them in three sentences |
| Rules with no picture, such as the check of sleeps | Most have an example now. Those of the check of sleeps and of closing keys were run, and the others follow the code or its journal. |

The certificate had three possible cures:

| Option | Why not, or what it gave |
|---|---|
| Keep the authority's key, so that a joiner signs its own address | Every machine could then sign any name for a browser that trusts the authority. And no existing cluster has that key. |
| Renew at each join | It takes three rolling restarts, for a name that nodes, commands and client libraries never check |
| **Warn at the join, and check without the name** | `status` is now the last check, and `curl --connect-to` reaches any node under the name `localhost`. A browser still needs a renewal. |

A search for sentences that nearly repeat another page's found few, most of them a term's definition or a warning that two kinds of reader need. Those that helped no reader were cut, as were passages about old releases, which the changelog has.
The simulator's odds went to [its page](simulator.md#what-seeds-draw), and the bits of old records to [the releases' page](releases.md#records-that-grew-with-no-format-number). The new examples and steps took more words than all that saved.
