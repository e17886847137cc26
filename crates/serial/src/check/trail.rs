//! Reads what handlers wrote of themselves. A report is `<RUN START LENGTH:EVENTS>`, where `START` says how much of the
//! trail came before. An event is its line's number, and then `?N;`, `=N;`, `!LENGTH:CODE MESSAGE` or `>LENGTH:REPORT`.

use lanternfall_model::{Code, Error};

#[derive(Clone, Copy)]
pub struct Report<'a> {
    pub run: &'a str,
    pub start: usize,
    pub events: &'a str,
}

#[derive(Clone, Debug)]
pub struct Event {
    pub line: usize,
    pub what: What,
    /// The length of the trail with it.
    pub end: usize,
}

#[derive(Clone, Debug)]
pub enum What {
    /// The line is about to wait. A trade gives its price.
    Began(i64),
    /// The value that it saw or left.
    Got(i64),
    Failed(Error),
    /// The report of the handler that it called.
    Heard(String),
}

/// Splits `LENGTH:TEXT` off the front.
fn counted(text: &str) -> Option<(&str, &str)> {
    let (length, rest) = text.split_once(':')?;
    rest.split_at_checked(length.parse().ok()?)
}

/// The reports that follow each other from the first `<` on.
pub fn reports(mut text: &str) -> impl Iterator<Item = Report<'_>> {
    std::iter::from_fn(move || {
        let (run, rest) = text.split_once('<')?.1.split_once(' ')?;
        let (start, rest) = rest.split_once(' ')?;
        let (events, rest) = counted(rest)?;
        text = rest;
        Some(Report { run, start: start.parse().ok()?, events })
    })
}

pub fn events(trail: &str) -> Option<Vec<Event>> {
    let (mut events, mut rest) = (Vec::new(), trail);
    while !rest.is_empty() {
        let (line, marked) = rest.split_at(rest.find(['?', '=', '!', '>'])?);
        let (mark, body) = marked.split_at(1);
        let value;
        (value, rest) = if matches!(mark, "?" | "=") { body.split_once(';')? } else { counted(body)? };
        let what = match mark {
            "?" => What::Began(value.parse().ok()?),
            "=" => What::Got(value.parse().ok()?),
            "!" => {
                value.split_once(' ').and_then(|(code, text)| Some(What::Failed(Code::parse(code)?.because(text))))?
            }
            _ => What::Heard(value.into()),
        };
        events.push(Event { line: line.parse().ok()?, what, end: trail.len() - rest.len() });
    }
    Some(events)
}
