# 2303: five orders that were listed as bugs

**No bug.** A review of the manual's exceptions had listed them. Each was held against the promises.

| Order | Verdict |
|---|---|
| A write or call passes sends that wait for a start | It does not occur. `letters-behind-a-start.test.luau` tries sends that are parked or logged, `_init` and `_upgrade`, and a crash. |
| A write or call passes a failed send's retries | Only sends are promised in order. A call that waited for a day of retries would time out, and may be what mends the send. |
| A send or count lands behind a later handler's write | The object's own state is as if the handlers had run one at a time, and its sends keep their order. Only a third object can [tell that they overlapped](../../docs/promises.md#where-overlap-shows). |
| A write that timed out applies after a later one, if its batch left before a split ([337](337-sends-swap-after-a-split.md)) | It has had no answer, so any later moment is a right one for it. It has [since been stopped](11434-a-late-write-passes-a-later-one.md) all the same. |
| A caller that waits for the gate is passed by its client's later requests ([800](800-an-answered-caller-passes-the-line.md)) | It has had no effect, and its own avatar's events stay behind it. Keeping the others back would make them wait for a failed server that they do not need. |

All but the first verdict are by reading.
