//! Printing. Ids, state, log lines and error messages can hold a stranger's text, so nothing reaches the terminal with
//! its control characters.

use std::fmt::Display;
use std::io::{self, ErrorKind, Write};
use std::process::ExitCode;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};

/// The exit code of a command that did all its work but could not print. With 1, a caller might repeat the work.
const OUTPUT_LOST: u8 = 4;
/// A longer cell is printed whole, and shifts only the rest of its own row.
const WIDEST_COLUMN: usize = 160;

static FIRST_FAILURE: OnceLock<io::Error> = OnceLock::new();
static ONLY_READS: AtomicBool = AtomicBool::new(false);

/// Prints a line that is already safe to show. If that fails, the command goes on, and [`exit_code`] tells.
pub fn say(line: impl Display) {
    if !is_output_lost()
        && let Err(error) = writeln!(io::stdout(), "{line}")
    {
        _ = FIRST_FAILURE.set(error);
    }
}

/// Prints to standard error, and never stops the command.
pub fn warn(line: impl Display) {
    _ = writeln!(io::stderr(), "{line}");
}

/// For a file that could not be written after the command's change had applied. [`exit_code`] tells.
pub fn note_lost_file(failure: &anyhow::Error) {
    _ = FIRST_FAILURE.set(io::Error::other(format!("{failure:#}")));
}

pub fn is_output_lost() -> bool {
    FIRST_FAILURE.get().is_some()
}

/// Says that the command changes nothing, so that its reader may leave early, as `head` does.
pub fn note_only_reads() {
    ONLY_READS.store(true, Ordering::Relaxed);
}

/// What to exit with, given how the command itself ended.
pub fn exit_code(own: ExitCode) -> ExitCode {
    let is_harmless = |error: &&io::Error| error.kind() == ErrorKind::BrokenPipe && ONLY_READS.load(Ordering::Relaxed);
    let Some(error) = FIRST_FAILURE.get().filter(|error| !is_harmless(error)) else { return own };
    warn(format_args!("error: the output could not be written: {error}"));
    if own == ExitCode::SUCCESS { OUTPUT_LOST.into() } else { own }
}

/// Prints one line of JSON, which is as safe as `say` needs and still parses to the same value.
pub fn say_json(value: &impl serde::Serialize) {
    say(json(value));
}

pub fn json(value: &impl serde::Serialize) -> String {
    escaped(&serde_json::to_string(value).expect("answers have a JSON form"))
}

/// Writes control characters, and those that reorder text, as JSON does.
pub fn escaped(text: &str) -> String {
    let mut safe = String::with_capacity(text.len());
    for letter in text.chars() {
        match letter {
            '\n' => safe.push_str("\\n"),
            '\t' => safe.push_str("\\t"),
            _ if letter.is_control() || matches!(letter, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}') => {
                safe.push_str(&format!("\\u{:04x}", letter as u32));
            }
            _ => safe.push(letter),
        }
    }
    safe
}

/// Prints rows in aligned columns, under a dim heading.
pub fn say_table<const N: usize>(heading: [&str; N], rows: impl IntoIterator<Item = [String; N]>) {
    let lines = table(heading, rows);
    say(console::style(&lines[0]).dim());
    lines[1..].iter().for_each(say);
}

/// The heading's line comes first.
fn table<const N: usize>(heading: [&str; N], rows: impl IntoIterator<Item = [String; N]>) -> Vec<String> {
    let rows = rows.into_iter().map(|row| row.map(|cell| escaped(&cell)));
    let rows = Vec::from_iter(std::iter::once(heading.map(String::from)).chain(rows));
    let widths: [usize; N] = std::array::from_fn(|column| {
        let lengths = rows.iter().map(|row| row[column].chars().count());
        lengths.filter(|length| *length <= WIDEST_COLUMN).max().unwrap_or(0)
    });
    let align = |cells: &[String; N]| {
        let padded = cells.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  "));
        padded.collect::<String>().trim_end().to_owned()
    };
    rows.iter().map(align).collect()
}

/// A moment in UTC, to the millisecond.
pub fn time(unix_ms: u64) -> String {
    format!("{:.3}", jiff::Timestamp::from_millisecond(unix_ms as i64).unwrap_or_default())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_huge_cell_is_whole_and_widens_no_other_row() {
        let huge = "7".repeat(70_000);
        let rows = [["bo", &huge, "late"], ["ada", "[1]", "gone"]].map(|row| row.map(String::from));
        let expected = ["TO   ARGS  ERROR", &format!("bo   {huge}  late"), "ada  [1]   gone"];
        assert!(table(["TO", "ARGS", "ERROR"], rows) == expected);
    }

    #[test]
    fn escaped_json_has_no_controls_and_keeps_its_value() {
        let text = "é\u{1b}[2J\u{9b}31m\u{7f}\r\n\u{202e}";
        let shown = json(&text);
        assert_eq!(shown, r#""é\u001b[2J\u009b31m\u007f\r\n\u202e""#);
        assert_eq!(serde_json::from_str::<String>(&shown).unwrap(), text);
    }
}
