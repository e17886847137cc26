//! The handlers of one loaded script that may begin with a trade.

use crate::Script;
use crate::bytecode::Chunk;
use crate::bytecode::prelude::Prelude;
use crate::luau::{Ref, Stack};
use crate::module::Part;
use lanternfall_model::{Map, Name};

/// Of reading one byte of code, in the engine's units.
pub const BYTE_COST: u64 = 10;

pub struct Preludes {
    /// In order of name, each with its place in `found`. Many names may share a function.
    handlers: Box<[(Name, usize)]>,
    found: Box<[Prelude]>,
}

impl Preludes {
    #[cold]
    pub fn find(script: &Script, stack: Stack, table: &Ref) -> Preludes {
        let parts = Part::split(script.code());
        let chunks: Vec<_> = parts.iter().map(|part| Chunk::read(&part.bytecode)).collect();
        let (mut handlers, mut found, mut places) = (Vec::new(), Vec::new(), Map::default());
        stack.push_ref(table);
        for name in &script.handlers {
            stack.get_field(name.as_bytes());
            let place = stack.function().and_then(|function| {
                let part = parts.iter().position(|part| part.module == function.module.as_deref())?;
                *places.entry((part, function.number)).or_insert_with(|| {
                    let chunk = chunks[part].as_ref()?;
                    found.push(Prelude::of(chunk, &chunk.functions[function.number])?);
                    Some(found.len() - 1)
                })
            });
            handlers.extend(place.map(|place| (name.clone(), place)));
            stack.pop(1);
        }
        stack.pop(1);
        handlers.sort_unstable();
        Preludes { handlers: handlers.into(), found: found.into() }
    }

    #[inline]
    pub fn of(&mut self, handler: &Name) -> Option<&mut Prelude> {
        let at = self.handlers.binary_search_by_key(&handler, |(name, _)| name).ok()?;
        Some(&mut self.found[self.handlers[at].1])
    }
}
