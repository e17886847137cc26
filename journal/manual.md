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
