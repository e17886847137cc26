//! An object as it is now, and the writes that give it other fields and stores.

use crate::everyday::backup::unexpected;
use lanternfall_client::{Call, Client};
use lanternfall_model::archive::{Answer, Ask};
use lanternfall_model::limits::{KEYS_PER_WRITE, LIST_PAGE};
use lanternfall_model::mending::{CLOSED_FOR_MENDING, Guard, Guarded, Mend, Standing};
use lanternfall_model::protocol::{ObjectView, Op, Reply};
use lanternfall_model::stores::{Entry, Found, StoreQuery};
use lanternfall_model::{Code, Error, Name, Packed, wire};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// How often a change of one object is tried, each time from a new reading.
const TRIES: u32 = 10;
/// The pause grows by this much with each try.
const PAUSE_STEP: Duration = Duration::from_millis(50);
/// Of one write's entries. A request may have twice this.
const ENTRIES_BYTES: usize = 256 << 10;

/// Each value by its store and its key.
pub type Stores = BTreeMap<(Name, Name), Packed>;

pub struct Live {
    pub view: ObjectView,
    pub stores: Stores,
    pub standing: Standing,
}

impl Live {
    pub fn is_closed(&self) -> bool {
        CLOSED_FOR_MENDING.contains(&self.standing.state_version)
    }

    /// For a change that rests on what the object was when it was read.
    pub fn guard(&self) -> Guard {
        Guard { life: self.standing.life, state_version: Some(self.standing.state_version) }
    }
}

/// An operator's client, with the command's deadline for each answer.
#[derive(Clone, Copy)]
pub struct World<'a> {
    pub client: &'a Client,
    pub timeout_ms: u32,
}

/// Tries again if a rival, a handler or a fault was in the way. A change that timed out and applied shows in the next reading.
pub async fn persistently<T>(mut attempt: impl AsyncFnMut() -> Result<T, Error>) -> Result<T, Error> {
    for tries in 1..TRIES {
        match attempt().await {
            Err(error) if error.code.is_worth_rerun() || error.code == Code::Exists => {
                tokio::time::sleep(PAUSE_STEP * tries).await
            }
            outcome => return outcome,
        }
    }
    attempt().await
}

/// The patch that makes `now` into `wanted`.
pub fn patch_to(now: &Packed, wanted: &Packed) -> Packed {
    let names = BTreeSet::from_iter(now.fields().chain(wanted.fields()).map(|(name, _)| name));
    Packed::build(|writer| {
        writer.map();
        for name in names.into_iter().filter(|name| now.field(name) != wanted.field(name)) {
            writer.chunk(name);
            writer.chunk(wanted.field(name));
        }
    })
}

/// The entries that make `now` into `wanted`.
pub fn entries_to(now: &Stores, wanted: &Stores) -> Vec<(Name, Name, Packed)> {
    let gone = now.keys().filter(|place| !wanted.contains_key(place)).map(|place| (place, Packed::NIL));
    let changed = wanted
        .iter()
        .filter(|(place, value)| now.get(place) != Some(value))
        .map(|(place, value)| (place, value.clone()));
    gone.chain(changed).map(|((store, key), value)| (store.clone(), key.clone(), value)).collect()
}

/// As few writes as the limits allow. The last has all but the entries.
pub fn in_writes(mut mend: Mend) -> Vec<Mend> {
    let (mut writes, mut bytes) = (Vec::new(), 0);
    for entry in std::mem::take(&mut mend.entries) {
        if mend.entries.len() == KEYS_PER_WRITE || bytes > ENTRIES_BYTES {
            writes.push(Mend { entries: std::mem::take(&mut mend.entries), ..Mend::default() });
            bytes = 0;
        }
        bytes += wire::size(&entry);
        mend.entries.push(entry);
    }
    writes.push(mend);
    writes
}

impl World<'_> {
    pub async fn ask(self, id: &Name, op: Op) -> Result<Reply, Error> {
        self.client.request(Call::new(id.clone(), op).timeout_ms(self.timeout_ms)).await
    }

    pub async fn view(self, id: &Name) -> Result<Option<ObjectView>, Error> {
        match self.ask(id, Op::Get { items: true }).await {
            Ok(Reply::Object(view)) => Ok(Some(*view)),
            Ok(_) => Err(unexpected()),
            Err(error) if error.code == Code::NotFound => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// The commands name the life of each object that they change, which a node of 0.4.0 cannot read.
    pub fn check_guards(self, command: &str) -> Result<(), Error> {
        lanternfall_world::check_guards(command, self.client.map().format)
    }

    pub async fn standing(self, id: &Name) -> Result<Option<Standing>, Error> {
        match Answer::of(self.ask(id, Ask::Standing.into_op()).await?) {
            Some(Answer::Standing(standing)) => Ok(standing),
            _ => Err(unexpected()),
        }
    }

    /// The standing and the view come first, so a write under their guard and version fails if the rest is of a later one.
    pub async fn read(self, id: &Name) -> Result<Option<Live>, Error> {
        let Some(standing) = self.standing(id).await? else { return Ok(None) };
        let Some(view) = self.view(id).await? else { return Ok(None) };
        let mut stores = Stores::new();
        for (store, _) in self.entries(id, Op::Stores).await? {
            let (mut after, mut limit) = (Name::default(), LIST_PAGE);
            loop {
                let query = StoreQuery::Page { after: after.clone(), limit };
                let page = match self.entries(id, Op::Store(Box::new((store.clone(), query)))).await {
                    // The values are too large for so many in one page.
                    Err(error) if error.code == Code::Limit && limit > 1 => {
                        limit = limit.div_ceil(4);
                        continue;
                    }
                    page => page?,
                };
                let next = page.last().filter(|_| page.len() == limit).map(|(key, _)| key.clone());
                stores.extend(page.into_iter().map(|(key, value)| ((store.clone(), key), value)));
                let Some(next) = next else { break };
                after = next;
            }
        }
        Ok(Some(Live { view, stores, standing }))
    }

    async fn entries(self, id: &Name, op: Op) -> Result<Vec<Entry>, Error> {
        let Reply::Stored { found, .. } = self.ask(id, op).await? else { return Err(unexpected()) };
        if let Found::Entries(entries) = *found { Ok(entries) } else { Err(unexpected()) }
    }

    /// Returns the object's new version.
    pub async fn mend(self, id: &Name, guard: Guard, mend: Mend) -> Result<u64, Error> {
        match self.ask(id, guard.around(Guarded::Mend(mend))).await? {
            Reply::Version(version) => Ok(version),
            _ => Err(unexpected()),
        }
    }
}
