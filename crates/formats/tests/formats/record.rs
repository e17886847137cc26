//! Facts by their subjects. In a file, each is a line `SUBJECT = FACT`.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

pub type Facts = BTreeSet<String>;

#[derive(Default)]
pub struct Record(BTreeMap<String, Facts>);

pub fn digest(bytes: impl AsRef<[u8]>) -> String {
    format!("{:016x}", xxhash_rust::xxh3::xxh3_64(bytes.as_ref()))
}

impl Record {
    pub fn parse(text: &str) -> Record {
        let mut record = Record::default();
        for line in text.lines().filter(|line| !line.is_empty() && !line.starts_with('#')) {
            // A line that a merge has left becomes a subject, and so shows as a difference.
            let (subject, fact) = line.split_once(" = ").unwrap_or((line, ""));
            record.add(subject, fact);
        }
        record
    }

    pub fn add(&mut self, subject: impl Into<String>, fact: impl ToString) {
        self.0.entry(subject.into()).or_default().insert(fact.to_string());
    }

    pub fn facts(&self, subject: &str) -> Facts {
        self.0.get(subject).cloned().unwrap_or_default()
    }

    /// The subjects that have other facts in `later`.
    pub fn changes_to<'a>(&'a self, later: &'a Record) -> BTreeSet<&'a str> {
        let subjects = self.subjects().chain(later.subjects());
        subjects.filter(|subject| self.facts(subject) != later.facts(subject)).collect()
    }

    pub fn subjects(&self) -> impl Iterator<Item = &str> {
        self.0.keys().map(String::as_str)
    }

    pub fn describe_changes_to(&self, later: &Record) -> String {
        let mut text = String::new();
        for subject in self.changes_to(later) {
            let (old, new) = (self.facts(subject), later.facts(subject));
            text.extend(old.difference(&new).map(|fact| format!("- {subject} = {fact}\n")));
            text.extend(new.difference(&old).map(|fact| format!("+ {subject} = {fact}\n")));
        }
        text
    }
}

impl fmt::Display for Record {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "# scripts/record-formats writes this file.")?;
        self.0
            .iter()
            .try_for_each(|(subject, facts)| facts.iter().try_for_each(|fact| writeln!(f, "{subject} = {fact}")))
    }
}
