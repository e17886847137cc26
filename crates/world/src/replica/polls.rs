//! Confirms an owner beside a fetch, and not after it.
//!
//! A reader with no young tie cannot rely on the owner's lease, so the owner answers it only once its followers have
//! confirmed it, which is a second round trip. Such a reader therefore *polls* the followers as it fetches. The owner sends a
//! provisional answer at once, which counts when enough followers have said that they still follow it. If they cannot be
//! reached, the owner's confirmed answer comes as it would have.

use crate::context::Link;
use crate::{Fetch, PeerMessage, Reading, Stamp, View};
use lanternfall_log::{Allegiance, Electorate};
use lanternfall_model::changes::Step;
use lanternfall_model::{Micros, SECOND, ShardId};
use std::collections::{BTreeMap, btree_map::Entry};

/// No owner keeps its lease over a longer round trip.
const POLL_LIFE: Micros = SECOND / 2;

/// An owner's answer to a fetch.
pub struct Fetched {
    pub fetch: Fetch,
    pub view: View,
    /// Present if they come in place of the view's state and items.
    pub steps: Option<Vec<Step>>,
    pub leased: Reading,
    pub sent_after: Micros,
}

#[derive(Default)]
struct Poll {
    heard: Vec<Allegiance>,
    provisional: Vec<(Electorate, Fetched)>,
}

/// By the step that asked. It serves only that step's fetches, since a follower's word must come after the fetch left.
#[derive(Default)]
pub struct Polls(BTreeMap<(Micros, ShardId), Poll>);

impl Polls {
    pub fn begin(&mut self, shard: ShardId, stamp: Stamp, link: &mut Link) {
        while let Some(old) = self.0.first_entry().filter(|poll| poll.key().0 + POLL_LIFE < stamp.at) {
            old.remove();
        }
        let Entry::Vacant(poll) = self.0.entry((stamp.at, shard)) else { return };
        poll.insert(Poll::default());
        let mut followers = link.routes.members(shard).to_vec();
        followers.retain(|member| *member != link.routes.route(shard).node);
        for follower in followers {
            link.send(follower, PeerMessage::Poll { shard, stamp });
        }
    }

    /// Returns the answer if it counts already.
    pub fn note_answer(&mut self, answer: Fetched, electorate: Electorate) -> Option<Fetched> {
        let poll = self.0.get_mut(&(answer.fetch.stamp.at, answer.leased.shard))?;
        if electorate.is_satisfied_by(&poll.heard) {
            return Some(answer);
        }
        poll.provisional.push((electorate, answer));
        None
    }

    /// Returns the answers that now count.
    pub fn note_allegiance(&mut self, shard: ShardId, stamp: Stamp, allegiance: Allegiance) -> Vec<Fetched> {
        let Some(poll) = self.0.get_mut(&(stamp.at, shard)) else { return Vec::new() };
        poll.heard.push(allegiance);
        let confirmed = poll.provisional.extract_if(.., |(electorate, _)| electorate.is_satisfied_by(&poll.heard));
        confirmed.map(|(_, answer)| answer).collect()
    }
}
