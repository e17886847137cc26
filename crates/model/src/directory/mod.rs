//! What the director tells every node: the shard map and the revoked tokens. Both travel as changes.

mod changes;
mod revocations;

pub use changes::{MapChange, MapNews};
pub use revocations::{Revocations, Tally};

use crate::{Error, Format, ShardMap, wire};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// It is stored, in the map's object and in each node's `map` file.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Directory {
    pub map: Arc<ShardMap>,
    pub revoked: Revocations,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Bulletin {
    Map(MapNews),
    /// The numbers of some revoked tokens.
    Revoked(Vec<u64>),
}

/// A bulletin with more entries than this must not hold up leases and watermarks.
pub const BRIEF_ENTRIES_MAX: usize = 256;

impl Bulletin {
    pub fn is_brief(&self) -> bool {
        match self {
            Bulletin::Map(MapNews::Whole(_)) => false,
            Bulletin::Map(MapNews::Changes(changes)) => {
                changes.iter().map(|change| change.entries()).sum::<usize>() <= BRIEF_ENTRIES_MAX
            }
            Bulletin::Revoked(numbers) => numbers.len() <= BRIEF_ENTRIES_MAX,
        }
    }
}

impl Directory {
    /// The format comes last, since releases up to 7cc21189 stored none.
    pub fn to_stored(&self) -> Vec<u8> {
        let ShardMap { version, nodes, shards, plan, format } = &*self.map;
        wire::encode(&(version, nodes, shards, plan, &self.revoked, format))
    }

    pub fn from_stored(mut bytes: &[u8]) -> Result<Directory, Error> {
        let (version, nodes, shards, plan, revoked) = wire::take(&mut bytes)?;
        let format = if bytes.is_empty() { Format::NONE } else { wire::take(&mut bytes)? };
        Ok(Directory { map: ShardMap { version, nodes, shards, plan, format }.into(), revoked })
    }

    /// All of it, for one who has nothing. Revocations come first, since a switch takes callers once it has a map.
    pub fn bulletins(&self) -> [Bulletin; 2] {
        [Bulletin::Revoked(self.revoked.numbers().to_vec()), Bulletin::Map(MapNews::Whole(self.map.clone()))]
    }

    pub fn take(&mut self, bulletin: &Bulletin) {
        match bulletin {
            Bulletin::Map(news) => self.map = news.applied_to(&self.map).unwrap_or_else(|| self.map.clone()),
            Bulletin::Revoked(numbers) => drop(self.revoked.add(numbers)),
        }
    }
}
