//! Dealing a workload's objects and scripts out to creators, for `--creators`.
//!
//! The world keeps its objects and its scripts, and only their owners change. With at least as many scripts as
//! creators, each creator gets some scripts and all their objects. With fewer, the objects are dealt out one by one,
//! and go on sharing the operator's scripts.

use crate::workload::{Place, Scripts, Workload};
use anyhow::{Context, Result};
use lanternfall_client::Call;
use lanternfall_model::protocol::{Create, Extra, Op};
use lanternfall_model::source::tidy;
use lanternfall_model::{Map, Name, OPERATOR, Principal, Role, region_of, script_object_id};

/// What these calls do depends on their object's creator: a write needs its target to have the same creator, and
/// goods bear their creator's name. So a script that has one keeps its creator.
const BOUND_TO_CREATOR: [&str; 3] = ["world.write", "world.mint", "world.burn"];

#[derive(Default)]
pub struct Creators {
    count: u64,
    /// The scripts whose objects may change hands, numbered from 0 in the order of their names.
    free: Map<Name, u64>,
}

impl Creators {
    /// With no count, every object and script stays as the workload made it.
    pub fn new(count: Option<u64>, scripts: &Scripts) -> Creators {
        let Some(count) = count else { return Creators::default() };
        let free = scripts.iter().filter(|(_, source)| !BOUND_TO_CREATOR.iter().any(|call| source.contains(call)));
        Creators { count, free: free.map(|(name, _)| Name::new(name)).zip(0..).collect() }
    }

    pub fn count(&self) -> Option<u64> {
        (self.count > 0).then_some(self.count)
    }

    /// Avatars, objects with no script and objects that name a creator stay as the workload made them.
    pub(crate) fn deal(&self, number: u64, id: &str, create: &mut Create) {
        let Some(script) = create.script.as_ref().and_then(|script| self.free.get(script)) else { return };
        if create.creator.is_some() || region_of(id) == id {
            return;
        }
        let (scripts, count) = (self.free.len() as u64, self.count);
        // Each round of objects begins one creator later, so that a pattern in the workload leaves no creator out.
        let creator = if scripts >= count { script * count / scripts } else { (number + number / count) % count };
        create.creator = Some(format!("creator-{}", creator + 1).as_str().into());
    }
}

/// Who deploys each script. Once creators are dealt, a script that only one creator's objects run is that creator's.
/// Any other script is the operator's, where every object finds it.
#[derive(Default)]
pub struct Authors(Map<Name, Name>);

impl Authors {
    /// What this lane's share of all the objects says. The lanes of each of the `parts` see every object between them.
    pub fn find(workload: &Workload, place: &Place, parts: usize) -> Result<Authors> {
        let mut authors = Authors::default();
        let objects = 1..=place.creators.count().map_or(0, |_| place.objects);
        for number in objects.skip(place.lane / parts).step_by(place.lanes / parts) {
            let (_, create) = workload.object(number).with_context(|| format!("the workload's object {number}"))?;
            if let Some(script) = create.script {
                authors.note(script, create.creator.unwrap_or(OPERATOR.into()));
            }
        }
        Ok(authors)
    }

    pub fn join(shares: Vec<Authors>) -> Authors {
        let mut all = Authors::default();
        shares.into_iter().flat_map(|share| share.0).for_each(|(script, creator)| all.note(script, creator));
        all
    }

    fn note(&mut self, script: Name, creator: Name) {
        let author = self.0.entry(script).or_insert_with(|| creator.clone());
        if *author != creator {
            *author = OPERATOR.into();
        }
    }

    /// This lane's share of the deploys.
    pub fn deploys(&self, place: &Place, scripts: &Scripts) -> impl Iterator<Item = Call> {
        scripts.iter().skip(place.lane).step_by(place.lanes).map(|(name, source)| {
            let author = self.0.get(name.as_str()).map_or(OPERATOR, |author| author);
            let acting_for = (author != OPERATOR).then(|| Principal::new(Role::Creator, author.into()));
            let extra = acting_for.is_some().then(|| Box::new(Extra { acting_for, ..Extra::default() }));
            Call { extra, ..Call::new(script_object_id(author, name), Op::Deploy { source: tidy(source) }) }
        })
    }
}
