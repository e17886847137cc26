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
