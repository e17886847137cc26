//! Tells the host which fields each `world.read` of a script can see, so that changes to others need not outdate its turn.

use crate::ViewedFields;
use crate::bytecode::viewed;
use crate::luau::{Site, Stack};
use lanternfall_model::{Map, Name};

/// These bound the searches, and the memory that no budget counts. A read beyond them counts as seeing everything.
const SITES_MAX: usize = 256;
const FIELDS_MAX: usize = 8;
const NAME_BYTES_MAX: usize = 64;
const STEP_COST: usize = 40;

/// What has been found for one loaded script.
#[derive(Default)]
pub struct ViewedBySite(Map<Site, ViewedFields>);

impl ViewedBySite {
    /// For the read that is running.
    #[inline]
    pub fn here(&mut self, stack: Stack) -> ViewedFields {
        let [site, ..] = stack.sites();
        match self.0.get(&site) {
            Some(fields) => fields.clone(),
            None if self.0.len() == SITES_MAX => None,
            None => self.0.entry(site).or_insert(search(site, stack)).clone(),
        }
    }
}

#[cold]
fn search(site: Site, stack: Stack) -> ViewedFields {
    let keys = site.constant_keys().filter_map(|(position, key)| Some((position, key.text()?)));
    let mut steps = 0;
    let fields = viewed::fields(site.code()?, keys, &mut steps);
    stack.meter().charge(STEP_COST * steps);
    let name = |key: &[u8]| str::from_utf8(key).ok().filter(|it| it.len() <= NAME_BYTES_MAX).map(Name::new);
    fields.filter(|fields| fields.len() <= FIELDS_MAX)?.into_iter().map(name).collect()
}
