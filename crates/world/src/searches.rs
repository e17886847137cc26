//! Finds the barred handlers of old scripts away from the core, once for each script.
//!
//! A script that version 0.2.0 could have deployed has not passed today's check, so a node repeats that check before it runs
//! one. That can take seconds. Meanwhile the script counts as not loaded (`owner/code/loads.rs`).

use crate::context::Link;
use crate::{DiskJob, Output};
use lanternfall_log::Lane;
use lanternfall_model::Map;
use lanternfall_script::{Barred, Engine, Script};
use std::sync::Arc;

/// Whether the search has ended, by the script's hash.
#[derive(Default)]
pub struct Searches(Map<u128, bool>);

pub struct Searched {
    hash: u128,
    barred: Barred,
}

impl Searches {
    pub fn is_needed(&self, script: &Script) -> bool {
        !script.keeps_tables() && !script.handlers.is_empty() && self.0.get(&script.hash) != Some(&true)
    }

    /// Does nothing if it has begun already.
    pub fn begin(&mut self, script: Arc<Script>, link: &mut Link) {
        self.0.entry(script.hash).or_insert_with(|| {
            let search = DiskJob::errand(Lane::Plans, move |_| {
                Box::new(Searched { hash: script.hash, barred: Barred::of(&script) })
            });
            link.outputs.push_back(Output::Disk(search));
            false
        });
    }

    pub fn end(&mut self, Searched { hash, barred }: Searched, engine: &mut Engine) {
        self.0.insert(hash, true);
        engine.note_barred(hash, barred);
    }
}
