//! What nodes say about code and deploys, since format 9.

use crate::{PeerMessage, ScriptCopies};
use lanternfall_grid::Class;
use lanternfall_model::{Name, Reign, ShardId};
use lanternfall_script::{CodeKey, Sealed};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CodeMessage {
    /// A `PeerMessage::ScriptCopies` that also lists code that the shard has begun, or has ceased, to need.
    Copies {
        copies: ScriptCopies,
        uses: Vec<(CodeKey, bool)>,
    },
    /// From an owner to each voter, who answers with `Kept` once all this code is on its disk.
    Keep(KeepTicket, Vec<CodeKey>),
    Kept(KeepTicket),
    /// Any node answers with a `Parcel`.
    Want(Urgency, Vec<CodeKey>),
    Parcel(Parcel),
    FollowDeploys(FollowDeploys),
    Deploys(Deploys),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct KeepTicket {
    pub shard: ShardId,
    pub reign: Reign,
    pub number: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Urgency {
    /// Work waits for the code.
    Awaited,
    Background,
}

/// The keys that it does not name found no room, and may be asked for again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Parcel {
    pub urgency: Urgency,
    pub found: Vec<Sealed>,
    pub missing: Vec<CodeKey>,
}

/// One stream of deploys, from a home to a shard that uses its scripts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeployStream {
    pub home: ShardId,
    pub user: ShardId,
    /// The user's reign, and a number that rises whenever it begins a stream.
    pub round: (Reign, u64),
}

/// Begins or renews a stream, and adds scripts to it. The home answers with `Deploys`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FollowDeploys {
    pub stream: DeployStream,
    /// It counts from 0 in each stream.
    pub number: u64,
    /// Scripts' objects, each with the version that the user has, or 0.
    pub scripts: Vec<(Name, u64)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Deploys {
    pub stream: DeployStream,
    /// It counts from 0 in each stream. `None` if the home has no such stream, or has missed a part of it.
    pub number: Option<u64>,
    pub occasion: Occasion,
    /// Scripts' objects, with their new versions.
    pub scripts: Vec<(Name, u64)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Occasion {
    Deploy,
    Answer,
    /// An answer that leaves out some scripts, because they have another home.
    PartialAnswer,
}

impl CodeMessage {
    pub fn class(&self) -> Class {
        use CodeMessage::*;
        match self {
            Parcel(parcel) if parcel.urgency == Urgency::Background => Class::Bulk,
            Copies { .. } | Keep(..) | Kept(_) | Want(..) | Parcel(_) => Class::Requests,
            FollowDeploys(_) | Deploys(_) => Class::Streams,
        }
    }
}

impl From<CodeMessage> for PeerMessage {
    fn from(message: CodeMessage) -> PeerMessage {
        PeerMessage::Code(Box::new(message))
    }
}
