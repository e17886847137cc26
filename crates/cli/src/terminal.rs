//! Printing. Ids, state, log lines and error messages can hold a stranger's text, so nothing reaches the terminal with
//! its control characters.

use std::fmt::Display;
use std::io::Write;

/// Prints a line that is already safe to show. A reader that has gone, as `head` does, ends the program quietly.
pub fn say(line: impl Display) {
    if writeln!(std::io::stdout(), "{line}").is_err() {
        std::process::exit(0);
    }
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
    let rows: Vec<_> = rows.into_iter().map(|row| row.map(|cell| escaped(&cell))).collect();
    let widths: [usize; N] = std::array::from_fn(|column| {
        rows.iter().map(|row| row[column].chars().count()).fold(heading[column].len(), usize::max)
    });
    let align = |cells: [&str; N]| {
        let padded = cells.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  "));
        padded.collect::<String>().trim_end().to_owned()
    };
    say(console::style(align(heading)).dim());
    rows.iter().for_each(|row| say(align(row.each_ref().map(String::as_str))));
}

/// A moment in UTC, to the millisecond.
pub fn time(unix_ms: u64) -> String {
    format!("{:.3}", jiff::Timestamp::from_millisecond(unix_ms as i64).unwrap_or_default())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn escaped_json_has_no_controls_and_keeps_its_value() {
        let text = "é\u{1b}[2J\u{9b}31m\u{7f}\r\n\u{202e}";
        let shown = json(&text);
        assert_eq!(shown, r#""é\u001b[2J\u009b31m\u007f\r\n\u202e""#);
        assert_eq!(serde_json::from_str::<String>(&shown).unwrap(), text);
    }
}
