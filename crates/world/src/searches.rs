//! Finds the barred handlers of old scripts away from the core, once for each script.
//!
//! A script that version 0.2.0 could have deployed has not passed today's check, so a node repeats that check before it runs
//! one. That can take seconds. Meanwhile the script counts as not loaded (`owner/code/loads.rs`).

use crate::context::Link;
use crate::{DiskJob, Output};
use lanternfall_log::Lane;
use lanternfall_model::Map;
use lanternfall_script::{Barred, Engine, Finding, Script};
use std::sync::Arc;

/// By the script's hash.
#[derive(Default)]
pub struct Searches(Map<u128, Search>);

enum Search {
    Running,
    /// With the first reason for which a handler is barred.
    Ended(Option<Box<Finding>>),
}

pub struct Searched {
    hash: u128,
    barred: Barred,
}

impl Searches {
    pub fn is_needed(&self, script: &Script) -> bool {
        !script.keeps_tables()
            && !script.handlers.is_empty()
            && !matches!(self.0.get(&script.hash), Some(Search::Ended(_)))
    }

    /// For a script that needs no more search.
    pub fn first_finding(&self, script: &Script) -> Option<&Finding> {
        if let Search::Ended(finding) = self.0.get(&script.hash)? { finding.as_deref() } else { None }
    }

    /// Does nothing if it has begun already.
    pub fn begin(&mut self, script: Arc<Script>, link: &mut Link) {
        self.0.entry(script.hash).or_insert_with(|| {
            let search = DiskJob::errand(Lane::Plans, move |_| {
                Box::new(Searched { hash: script.hash, barred: Barred::of(&script) })
            });
            link.outputs.push_back(Output::Disk(search));
            Search::Running
        });
    }

    pub fn end(&mut self, Searched { hash, barred }: Searched, engine: &mut Engine) {
        self.0.insert(hash, Search::Ended(barred.first().cloned().map(Box::new)));
        engine.note_barred(hash, barred);
    }
}
