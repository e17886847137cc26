//! One checker for each promise. They know the public rules and the harness's own scripts, and nothing of the runtime.
//!
//! A checker accuses only on proof. Where a request's fate is unknown it allows both endings, and where a moment is
//! known only to lie within a call it takes the end that is kinder to the cluster. Each also counts the claims that it
//! tested, so that a run which exercised nothing cannot pass for a clean one.

/// Counts one claim, and reports it if it is false.
macro_rules! claim {
    ($findings:expr, $holds:expr, $($evidence:tt)+) => {{
        $findings.claims += 1;
        if !$holds {
            $findings.violations.push(format!($($evidence)+));
        }
    }};
}

mod backups;
mod books;
mod extras;
mod goods;
mod handlers;
mod history;
mod linearizable;
mod liveness;
mod reads;
mod serial;
#[cfg(test)]
mod tests;
mod trades;

use crate::record::Entry;
pub use history::{Fate, History, Request, is_expired, is_final};
pub use liveness::GRACE;
use std::fmt;

#[derive(Default)]
pub struct Findings {
    pub claims: u64,
    pub violations: Vec<String>,
}

type Checker = fn(&History, &mut Findings);

const CHECKERS: [(&str, Checker); 27] = [
    ("saved-once", books::saved_once),
    ("one-outcome", books::one_outcome),
    ("keys", books::keys),
    ("one-order", books::one_order),
    ("linearizable", linearizable::registers),
    ("versions", reads::versions),
    ("own-writes", reads::own_writes),
    ("ages", reads::ages),
    ("only-saved-shown", reads::only_saved_shown),
    ("all-or-nothing", trades::all_or_nothing),
    ("never-in-half", trades::never_in_half),
    ("conserved", trades::conserved),
    ("offers", trades::offers),
    ("turns", books::turns),
    ("serial", serial::one_at_a_time),
    ("no-lost-update", handlers::no_lost_update),
    ("handlers-finish", handlers::finish_once),
    ("sends", books::sends),
    ("emits", books::emits),
    ("spawns", handlers::spawns),
    ("timers", handlers::timers),
    ("watches", handlers::watches),
    ("backups", backups::whole),
    ("one-moment", backups::one_moment),
    ("no-hangs", liveness::no_hangs),
    ("carries-on", liveness::carries_on),
    ("progress", liveness::progress),
];

/// A report names one of these only if the run had its load.
const EXTRA_CHECKERS: [(&str, Checker); 4] = [
    ("goods", goods::minted_once),
    ("values", extras::values),
    ("starts", extras::starts),
    ("fair-shares", extras::fair_shares),
];

pub struct Report(pub Vec<(&'static str, Findings)>);

pub fn check(entries: &[Entry]) -> Report {
    let history = History::of(entries);
    let run = |(name, checker): (&'static str, Checker)| {
        let mut findings = Findings::default();
        checker(&history, &mut findings);
        (name, findings)
    };
    let extras = EXTRA_CHECKERS.into_iter().map(run).filter(|(_, findings)| findings.claims > 0);
    Report(CHECKERS.into_iter().map(run).chain(extras).collect())
}

impl Report {
    /// Adds other reports, as the findings of one more checker.
    pub fn add(&mut self, name: &'static str, reports: Vec<(String, Report)>) {
        let mut all = Findings::default();
        for (label, report) in reports {
            for (checker, Findings { claims, violations }) in report.0 {
                all.claims += claims;
                all.violations.extend(violations.iter().map(|violation| format!("{label}, {checker}: {violation}")));
            }
        }
        self.0.push((name, all));
    }

    pub fn broken(&self) -> Vec<&'static str> {
        self.0.iter().filter(|(_, findings)| !findings.violations.is_empty()).map(|(name, _)| *name).collect()
    }

    pub fn untested(&self) -> Vec<&'static str> {
        self.0.iter().filter(|(_, findings)| findings.claims == 0).map(|(name, _)| *name).collect()
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, Findings { claims, violations }) in &self.0 {
            let verdict = match (claims, violations.len()) {
                (0, _) => "untested".to_string(),
                (_, 0) => "held".to_string(),
                (_, count) => format!("BROKEN {count} times"),
            };
            writeln!(f, "{name:<17} {claims:>9} claims  {verdict}")?;
            violations.iter().take(3).try_for_each(|violation| writeln!(f, "    {violation}"))?;
        }
        Ok(())
    }
}
