//! The shortcuts that an owner takes when it can, which a simulator counts. A path that no seed takes has not been tested.

use std::fmt;

#[derive(Clone, Copy, Debug)]
pub enum FastPath {
    Sale,
    PlainSale,
    ActingSale,
    MixedSale,
    PackedSnapshot,
    WidenedSale,
    LapsedSale,
    Foresight,
    PassingTurn,
    PassingWrite,
    DeclaredLetter,
    Sharing,
    Reach,
    TurnInRank,
    Survey,
    PassingReader,
    PassedReach,
    Knock,
    Intent,
    YieldedIntent,
    EarlyAnswer,
    OutdatedDraft,
    Rehearsal,
    ConfirmedViews,
    WrongView,
    ReplicaFromChanges,
    ReplicaEditedInPlace,
    PublicByOwnersWord,
    PartialReplica,
    UnchangedFetch,
    NodeTie,
    UnpaidSubscription,
    ChangesForClient,
    ResumedStream,
    ReplicaHit,
    StoredCode,
    LoadedCode,
    ThinLoad,
    FetchedCode,
    OutlinedCode,
    SweptCode,
    HeardDeploy,
    Prefetch,
    MarkedTick,
    UnloggedTicks,
    BatchedTimers,
    PlainTurn,
    FurtherReceipt,
    ChangedWaits,
    Tail,
    PlacedThing,
    PackedThing,
    PackingAgain,
}

/// In the order of the variants.
const NAMES: [&str; FastPath::PackingAgain as usize + 1] = [
    "sales",
    "sales committed as one row",
    "calls that kept a sale",
    "sales of several kinds or none",
    "snapshots with a history to compress",
    "sales widened",
    "sales lapsed",
    "other foreseen trades",
    "turns that passed",
    "writes that passed",
    "declared letters",
    "sharers",
    "reaches",
    "turns that waited in rank",
    "surveys",
    "readers that passed",
    "turns that passed a reach",
    "knocks",
    "intents",
    "intents yielded",
    "early answers",
    "drafts run again",
    "rehearsals",
    "runs whose provisional views were confirmed",
    "runs with a wrong provisional view",
    "replicas built from changes",
    "replicas edited in place",
    "replicas that their owner called public",
    "replicas that lack a part",
    "fetches of unchanged objects",
    "fetches under a node's tie",
    "subscriptions that did not pay",
    "changes sent to clients",
    "streams resumed",
    "replica hits",
    "first uses by key",
    "waits for code",
    "thin loads",
    "fetches of code",
    "scripts reduced to outlines",
    "scripts swept",
    "deploys heard",
    "prefetches",
    "ticks under a mark",
    "firings after ticks that were not logged",
    "firings of several times at once",
    "plain turns",
    "receipts taken with an earlier one",
    "records of changed waits",
    "tails",
    "things placed",
    "things packed",
    "packings begun again",
];

/// How often each path was taken.
#[derive(Clone, Copy, Debug)]
pub struct FastPaths([u64; NAMES.len()]);

impl Default for FastPaths {
    fn default() -> FastPaths {
        FastPaths([0; NAMES.len()])
    }
}

impl FastPaths {
    #[inline]
    pub(crate) fn count(&mut self, path: FastPath) {
        self.0[path as usize] += 1;
    }

    pub fn add(&mut self, other: &FastPaths) {
        self.0.iter_mut().zip(other.0).for_each(|(own, other)| *own += other);
    }
}

impl fmt::Display for FastPaths {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&Vec::from_iter(self.0.iter().zip(NAMES).map(|(count, name)| format!("{count} {name}"))).join(", "))
    }
}
