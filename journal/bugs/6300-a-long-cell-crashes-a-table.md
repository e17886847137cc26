# Bug 6300: a long cell crashed every command that prints a table

**Fixed.** A script sent 7,000 numbers to an object that did not exist, and `lanternfall failed` then panicked and listed nothing.

**Cause.** A column was as wide as its longest cell, and Rust's formatting panics at a width over 65,535. A value's JSON can be several times as long as the value. Short of that, one long cell padded every row to its width.

**Fix.** In every table, a cell of over 160 characters no longer counts towards its column's width. It is still printed whole, since a cut id or error would send the reader to `--json`.

**Test.** `a_huge_cell_is_whole_and_widens_no_other_row`, in `crates/cli/src/terminal.rs`.
