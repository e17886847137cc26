//! What the wall clocks of a shard's members agree on. Every frame of the log carries its sender's.

use super::Node;
use crate::context::Link;
use crate::ledger::Ledger;
use crate::owner::{FREEZE_MS_MAX, WallTime};
use crate::replica::{longest, shortest};
use lanternfall_log::Log;
use lanternfall_model::{MS, Map, Micros, NodeId, SECOND, ShardId};

/// A reading is carried forward on this node's own clock, which may be 1% wrong.
const READING_LIFE: Micros = 2 * SECOND;
const CHECK_INTERVAL: Micros = SECOND;
/// The logged time has this much slack anyway.
const JUMP_MS_MIN: i64 = 50;
/// After a freeze, readings from before it pass for fresh until later ones have replaced them.
const JUMP_DOUBT: Micros = 500 * MS;
const MEMBERS_NEEDED: usize = 3;

struct Reading {
    unix_ms: u64,
    sent_after: Micros,
    received_at: Micros,
}

#[derive(Default)]
pub struct WallClocks {
    readings: Map<NodeId, Reading>,
    next_check: Micros,
    /// How far this node's wall clock was ahead of its other clock at the last turn.
    own_offset_ms: Option<i64>,
    /// By how much the readings may be behind, and until when.
    doubt: (i64, Micros),
}

impl Node {
    /// At the start of every turn, so that no log has a timer that was set after a freeze without word of that freeze.
    pub(super) fn look_for_freeze(&mut self) {
        let (clocks, now) = (&mut self.wall_clocks, self.cx.link.now);
        let offset_ms = self.cx.link.unix_ms.wrapping_sub(now / MS) as i64;
        let jump_ms = offset_ms.saturating_sub(clocks.own_offset_ms.replace(offset_ms).unwrap_or(offset_ms));
        if jump_ms >= JUMP_MS_MIN {
            clocks.next_check = now + JUMP_DOUBT;
        }
        if (JUMP_MS_MIN..FREEZE_MS_MAX).contains(&jump_ms) {
            clocks.doubt = (clocks.doubt_ms(now) + jump_ms, now + JUMP_DOUBT);
            self.shards.owners.iter_mut().for_each(|owner| owner.follow_freeze(jump_ms, &self.cx));
            self.shards.takeovers.iter_mut().for_each(|takeover| takeover.frozen_ms += jump_ms);
        }
    }

    /// At the end of every turn, which the log's ticks bring often enough. A shard with no agreed time, as when a restore
    /// has just ended, logs it with that turn's entries. A stop could not be measured otherwise.
    pub(super) fn follow_wall_clocks(&mut self) {
        let (clocks, now) = (&mut self.wall_clocks, self.cx.link.now);
        let is_due = now >= clocks.next_check;
        if is_due {
            clocks.next_check = now + CHECK_INTERVAL;
        }
        let owners = self.shards.owners.iter_mut();
        for owner in owners.filter(|owner| is_due || owner.books.calendar.unix_offset_ms.is_none()) {
            let wall = clocks.of_shard(owner.books.shard, &self.log, &self.cx.link);
            // An owner that hears no one has learned nothing new, and its log may yet be the one that a stop is measured from.
            if wall.is_some() || self.log.holds_lease(owner.books.shard, now) {
                owner.follow_wall_time(wall, &self.cx);
            }
        }
    }
}

impl WallClocks {
    fn doubt_ms(&self, now: Micros) -> i64 {
        let (ms, until) = self.doubt;
        if now < until { ms } else { 0 }
    }

    #[inline]
    pub fn note(&mut self, from: NodeId, unix_ms: u64, sent_after: Micros, now: Micros) {
        let sent_after = if sent_after == 0 { self.date_by_last(from, unix_ms).min(now) } else { sent_after };
        self.readings.insert(from, Reading { unix_ms, sent_after, received_at: now });
    }

    /// The grid cannot date a link's first frames. Each could then be as old as this machine's start, and a stop that came
    /// next would be made up short by that much. But it left as long after the last one as its sender's wall clock says.
    #[cold]
    fn date_by_last(&self, from: NodeId, unix_ms: u64) -> Micros {
        let Some(last) = self.readings.get(&from) else { return 0 };
        last.sent_after.saturating_add(shortest(unix_ms.saturating_sub(last.unix_ms).saturating_mul(MS)))
    }

    /// Nothing, unless three members have been heard lately, on two machines at least.
    pub fn of_shard(&self, shard: ShardId, log: &Log<Box<Ledger>>, link: &Link) -> Option<WallTime> {
        let (members, _) = log.voters(shard)?;
        let machine = |node| Some(link.routes.map().node(node)?.machine.as_str());
        let mut clocks = Vec::from_iter(members.filter_map(|node| Some((self.shown_by(node, link)?, machine(node)?))));
        clocks.sort_by_key(|(time, _)| time.latest_ms);
        let latest_ms = first_seconded(&clocks)?.latest_ms;
        clocks.sort_by_key(|(time, _)| std::cmp::Reverse(time.earliest_ms));
        Some(WallTime { earliest_ms: first_seconded(&clocks)?.earliest_ms, latest_ms })
    }

    fn shown_by(&self, node: NodeId, link: &Link) -> Option<WallTime> {
        if node == link.me {
            return Some(WallTime { earliest_ms: link.unix_ms, latest_ms: link.unix_ms });
        }
        let reading = self.readings.get(&node).filter(|it| link.now <= it.received_at + READING_LIFE)?;
        let after = |span: Micros| reading.unix_ms.saturating_add(span / MS);
        let (least, most) = (link.now - reading.received_at, link.now - reading.sent_after);
        let latest_ms = after(longest(most)).saturating_add_signed(self.doubt_ms(link.now));
        Some(WallTime { earliest_ms: after(shortest(least)), latest_ms })
    }
}

/// The first clock that makes a quorum with those before it. Members on one machine share a clock, so they make none alone.
fn first_seconded(clocks: &[(WallTime, &str)]) -> Option<WallTime> {
    let second_machine = clocks.iter().position(|(_, machine)| *machine != clocks[0].1)?;
    clocks.get(second_machine.max(MEMBERS_NEEDED - 1)).map(|(time, _)| *time)
}
