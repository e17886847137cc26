//! Every span of time that the protocol depends on.

use lanternfall_model::{MS, Micros, SECOND};

/// All of a node's groups send heartbeats and do their chores on one tick, so that they share packets and wake-ups.
pub const TICK: Micros = 75 * MS;
/// A follower that has echoed a stamp this young needs no heartbeat.
pub const FRESH_STAMP: Micros = 50 * MS;

/// Members that have had nothing to say to each other for this long exchange greetings.
pub const QUIET_LINK: Micros = 500 * MS;

/// The longest lease. It is also that of a group's own appends and heartbeats, which name none.
pub const LEASE: Micros = 250 * MS;
/// A member neither votes nor campaigns for this long after it starts, since it may have promised that.
pub const PROMISE: Micros = Lease::LONGEST.promise();
/// Each member campaigns this much later than the one before it in line would under the longest lease.
pub const STAGGER: Micros = 80 * MS;
pub const OWNER_MISSED: Micros = Lease::LONGEST.owner_missed();

/// How long an owner's lease lasts from a stamp that two followers have echoed. Its followers' timers follow from that.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Lease(Micros);

impl Lease {
    /// Its election comes just after a stall of 200 ms, which costs a busy shard less to sit out than a takeover would.
    const SHORTEST: Lease = Lease(190 * MS);
    pub const LONGEST: Lease = Lease(LEASE);
    /// The part of every lease that is for such stalls, which no round trip foretells.
    const FOR_STALLS: Micros = 150 * MS;

    pub fn nearest(span: Micros) -> Lease {
        Lease(span.clamp(Lease::SHORTEST.0, LEASE))
    }

    /// For a peer whose echoes take this long at worst.
    pub fn for_delay(delay: Micros) -> Lease {
        Lease::nearest(Lease::FOR_STALLS + delay * 8 / 5)
    }

    pub const fn span(self) -> Micros {
        self.0
    }

    /// The first in line starts to load the shard after this much silence, which is 64 to 160 ms.
    pub const fn preload(self) -> Micros {
        (self.0 - Lease::FOR_STALLS) * 8 / 5
    }

    /// After this much its loads go ahead of its live work. Under a short lease they then end about when it is elected.
    pub const fn hurry(self) -> Micros {
        (self.0 - Lease::FOR_STALLS) * 3
    }

    /// An owner that has named a short lease leaves no longer a gap between rounds.
    pub const fn heartbeat(self) -> Micros {
        self.preload() / 2
    }

    /// A member that has not heard an owner for this long tells those who ask that there is none.
    pub const fn owner_missed(self) -> Micros {
        self.0 * 20 / 25
    }

    /// A member neither votes nor campaigns for this long after it hears an owner.
    pub const fn promise(self) -> Micros {
        self.0 * 28 / 25
    }

    /// The first in line campaigns after this much silence.
    pub const fn election(self) -> Micros {
        self.0 * 30 / 25
    }
}

impl Default for Lease {
    fn default() -> Lease {
        Lease::LONGEST
    }
}

// The promise outlasts the lease even if the owner's clock is 1% slow and the follower's 1% fast.
const _: () = assert!(LEASE * 101 < PROMISE * 99);
const _: () = assert!(TICK + FRESH_STAMP < Lease::LONGEST.preload());

/// An owner that has not heard a quorum for this long steps down.
pub const QUORUM_MISSED: Micros = 400 * MS;
/// Input that is no later than this shows no strain. More adds to the waits for an election and a quorum, up to a limit.
pub const USUAL_LATENESS: Micros = 20 * MS;
pub const PATIENCE_MAX: Micros = 3 * SECOND;
/// An owner that has not heard a member for this long does not count on it.
pub const MEMBER_MISSED: Micros = 300 * MS;
/// After this long, the status calls the member silent.
pub const MEMBER_SILENT: Micros = SECOND;
/// A copy that has lacked a committed entry for this long no longer counts as caught up.
pub const FALLEN_BEHIND: Micros = 2 * SECOND;
/// A newcomer that stays within this time of the commit index is seated, though it may always be a little behind.
pub const LAP: Micros = SECOND;
/// A group that counts on a seat writes to it more often than this, with an owner or without.
pub const SEAT_MISSED: Micros = 500 * MS;

/// A process that has heard no other for this long may have been replaced.
pub const LAPSE: Micros = SECOND;
/// A process that runs and has been replaced learns so, and takes its place back, within this time.
pub const TWINS_TURN: Micros = 2 * SECOND;
/// Two clocks that are each within 1% of true time part by less than one in this many.
pub const DRIFT: Micros = 40;

/// Two members go on alone once the other two's nodes have said for this long, and lately, that their copies are lost.
pub const RESCUE_AFTER: Micros = 3 * SECOND;
pub const STANDING_LIFE: Micros = 5 * SECOND;
/// A disk is new for this long after it last had no copy, so that members which start a little later hear so too.
pub const DISK_NEW: Micros = 30 * SECOND;
/// Members that have restarted say whom they wait for after this long. Most starts of a whole cluster take less.
pub const WAIT_NOTICED: Micros = 3 * SECOND;
/// That wait begins again if they have not agreed for this long.
pub const WAIT_GAP: Micros = 5 * SECOND;
/// A node that has been heard within this time still answers, so its disk cannot be declared lost.
pub const STILL_ANSWERS: Micros = 3 * SECOND;

/// A member stands in for a silent owner until this much silence. Any failover takes less.
pub const STAND_IN: Micros = 2 * SECOND;
/// A loaded state that is not wanted is kept this long, in case the owner falls silent again.
pub const STANDBY: Micros = 2 * SECOND;
/// A member that is elected gives up after this long without its state, or longer if that is large.
pub const LOAD_STUCK: Micros = 2 * SECOND;
/// A member that cannot load stands aside for this long.
pub const LOAD_RETRY: Micros = 2 * SECOND;
/// A request to load the shard for a handover lasts this long.
pub const PREPARED: Micros = 600 * MS;
/// How long a retiring owner goes on serving while its successor loads.
pub const RETIRING: Micros = 1500 * MS;

/// An owner whose latest entries are not saved within this time makes its snapshot from its files instead.
pub const EARLY_SNAPSHOT: Micros = 300 * MS;
/// A follower that has asked for a snapshot for this long makes its own, and sooner if it has no owner to ask.
pub const SNAPSHOT_MISSED: Micros = 5 * SECOND;
pub const OWNERLESS_COMPACTION: Micros = 500 * MS;

/// How long an owner waits for its successor to take over.
pub const HANDOVER: Micros = 300 * MS;
/// How long the preferred member must have answered without a gap before it gets the shard back.
pub const RETURN_AFTER: Micros = 2 * SECOND;
/// A node rests this long after each shard that it takes so, and waits a random part of `RETURN_SPREAD` before each.
pub const RETURN_REST: Micros = 300 * MS;
pub const RETURN_SPREAD: Micros = 300 * MS;

/// A write that takes this long makes a node unfit to be handed a shard.
pub const DISK_SLOW: Micros = 200 * MS;
/// After this long an owner hands over, if another member's disk has been steady.
pub const DISK_STALLED: Micros = 450 * MS;
/// After this long an owner steps down whatever the others' disks do, and a follower takes no more entries.
pub const DISK_STUCK: Micros = 2 * SECOND;
/// No node is sick whose writes and round trips usually take less than this, however quick its peers are. With longer
/// round trips, a lease can lapse between two heartbeats.
pub const SICK_DELAY: Micros = LEASE - TICK - FRESH_STAMP;
/// How long a node must go without sickness or a slow write to count as steady, at first and after relapses.
pub const CALM: Micros = 3 * SECOND;
pub const CALM_MAX: Micros = 24 * SECOND;
/// A node that runs steps on every tick. One that has not for this long was paused, and that says nothing of its disk.
pub const PAUSE: Micros = 4 * TICK;
pub const DISK_RETRY: Micros = 100 * MS;
