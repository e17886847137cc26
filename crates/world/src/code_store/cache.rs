//! The scripts that a node has in memory. All but the smallest are folded, since the engine keeps what it has loaded.
//!
//! Shards refer to them weakly, so an event costs no search here and leaves no mark. To learn whether a script is still in use,
//! `trim` breaks those references. One that has been made again by its next visit gives the script a second chance.

use crate::ledger::code_bytes;
use lanternfall_model::{MS, Map, Micros};
use lanternfall_script::{CodeKey, Script, Sealed};
use std::{collections::VecDeque, sync::Arc};

/// However full the cache is, the work that has waited for a script has this long to begin.
const LEAST_STAY: Micros = 100 * MS;
const VISITS_PER_STEP: usize = 1_000;

/// Folding a smaller script would save next to nothing.
const FOLDED_BYTES_MIN: usize = 512;

/// The form in which the cache keeps a script. `None` if it is damaged.
pub fn open(sealed: &Sealed) -> Option<Script> {
    let script = Sealed::open(sealed.bytes())?;
    Some(if code_bytes(&script) < FOLDED_BYTES_MIN { script } else { script.folded(sealed) })
}

#[derive(Default)]
pub struct Cache {
    scripts: Map<CodeKey, Arc<Script>>,
    /// Each with the time of its last visit.
    ring: VecDeque<(Micros, CodeKey)>,
    bytes: usize,
}

impl Cache {
    pub fn get(&self, key: CodeKey) -> Option<&Arc<Script>> {
        self.scripts.get(&key)
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn insert(&mut self, key: CodeKey, script: Script, now: Micros) {
        self.scripts.entry(key).or_insert_with(|| {
            self.bytes += code_bytes(&script);
            self.ring.push_back((now, key));
            Arc::new(script)
        });
    }

    pub fn trim(&mut self, most_bytes: usize, now: Micros) {
        for _ in 0..VISITS_PER_STEP {
            let is_due = |(visited, _): &mut (Micros, CodeKey)| self.bytes > most_bytes && now >= *visited + LEAST_STAY;
            let Some((_, key)) = self.ring.pop_front_if(is_due) else { return };
            let script = self.scripts.remove(&key).expect("the ring has each script once");
            if Arc::weak_count(&script) == 0 {
                self.bytes -= code_bytes(&script);
            } else {
                self.scripts.insert(key, Arc::try_unwrap(script).map_or_else(|running| running, Arc::new));
                self.ring.push_back((now, key));
            }
        }
    }
}
