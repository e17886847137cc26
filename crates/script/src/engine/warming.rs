//! Loads the code of handlers that are about to start into the processor's cache.
//!
//! With thousands of scripts in use, a handler finds neither its script nor its VM in the cache, and would meet about a hundred
//! misses one after another. Each loop here asks for what the last one's memory points to, for many handlers at once.

use super::Engine;
use crate::Script;
use lanternfall_model::{Name, prefetch};
use smallvec::SmallVec;

/// Fewer scripts stay in the cache by themselves.
const MANY_SCRIPTS: usize = 64;

impl Engine {
    /// Whether `warm` is worth its cost.
    #[inline]
    pub fn has_many_scripts(&self) -> bool {
        self.store.modules.len() >= MANY_SCRIPTS
    }

    /// Takes each script with its event's name, if that is known. It loads no script, and changes no result or cost.
    pub fn warm<'a>(&mut self, starts: impl Iterator<Item = (&'a Script, Option<&'a Name>)>) {
        let store = &mut self.store;
        let starts = starts.filter_map(|(script, name)| Some((store.begin_to_warm(script)?, name)));
        let starts = SmallVec::<[_; 32]>::from_iter(starts);
        let mut heaps = SmallVec::<[_; 32]>::new();
        for (module, _) in &starts {
            let module = &store.modules[*module];
            module.entries.warm_list();
            if !heaps.contains(&module.heap) {
                prefetch(&store.heaps[module.heap]);
                heaps.push(module.heap);
            }
        }
        for (module, name) in &starts {
            let module = &mut store.modules[*module];
            if let Some(lines) = module.entries.lines_of(&store.heaps[module.heap].vm, *name) {
                lines.warm_list();
            }
        }
        heaps.iter().for_each(|heap| store.heaps[*heap].warm());
        for (module, name) in &starts {
            let module = &mut store.modules[*module];
            if let Some(lines) = module.entries.lines_of(&store.heaps[module.heap].vm, *name) {
                lines.warm();
            }
        }
        heaps.iter().for_each(|heap| store.heaps[*heap].warm_deeper());
    }
}
