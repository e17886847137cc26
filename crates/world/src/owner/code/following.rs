//! Hears of later deploys of the scripts that the shard uses, in one stream from each of their homes.
//!
//! A stream begins with the scripts' names and the versions that the shard has, a page at a time. From then on the home
//! (`audience`) names each of those that changes, and an idle stream costs one small renewal. After a loss it begins again.
//!
//! A script that has changed is *pinned* for a while, and its replica brings the code. So is one whose earlier versions a
//! handler may need.

use crate::context::Context;
use crate::fast_paths::FastPath;
use crate::ledger::Kind;
use crate::owner::Owner;
use crate::owner::code::scripts::homes;
use crate::resends::Sent;
use crate::{CodeMessage, DeployStream, Deploys, FollowDeploys, Occasion, Pace};
use lanternfall_model::{Map, Micros, Name, SECOND, ShardId};
use std::collections::{BTreeMap, BTreeSet};

/// A step sorts this many kinds by their homes, and a page has this many scripts.
const SCRIPTS_AT_ONCE: usize = 1_000;
/// A pin lasts for this part of the time that idle code stays in a ledger.
const PIN_LIFE_DIVISOR: u64 = 20;

/// A renewal finds a home whose successor's news went astray. Every shard may ask one home, so a large cluster asks less often.
pub fn renewal_interval(cx: &Context) -> Micros {
    2 * SECOND * (1 + cx.link.crowd_interval() * 8 / SECOND)
}

/// A kind's position, and whether its creator's own script is meant or the operator's.
type Use = (u32, bool);

#[derive(Default)]
struct Home {
    round: u64,
    uses: Vec<Use>,
    /// How many of those the home has been sent.
    sent_uses: usize,
    questions: u64,
    messages_heard: u64,
    last_asked: Sent,
    /// It has said that some scripts are not its own.
    has_strays: bool,
}

struct Pinned {
    until: Micros,
    /// The pin lasts at least until its replica has this version.
    version: u64,
}

#[derive(Default)]
pub struct Following {
    /// The kinds from this position on have yet to be followed.
    next_kind: u32,
    /// Those that are in no stream, because theirs has ended.
    unsorted: Vec<Use>,
    homes: BTreeMap<ShardId, Home>,
    /// The homes that are to be asked once they have answered, and those that have not.
    due: BTreeSet<ShardId>,
    unanswered: BTreeSet<ShardId>,
    has_news: bool,
    rounds: u64,
    losses_seen: u64,
    next_renewal: Micros,
    pinned: Map<Name, Pinned>,
    next_unpinning: Option<Micros>,
}

impl Following {
    pub(super) fn has_old_pins(&self, now: Micros) -> bool {
        self.next_unpinning.is_some_and(|due| now >= due)
    }

    fn ask(&mut self, home: ShardId) {
        self.due.insert(home);
        self.has_news = true;
    }

    fn end_stream(&mut self, home: ShardId) {
        self.unsorted.extend(self.homes.remove(&home).into_iter().flat_map(|home| home.uses));
        self.due.remove(&home);
        self.unanswered.remove(&home);
    }
}

fn home_of(Kind { creator, script, .. }: &Kind, is_own: bool) -> Option<Name> {
    homes(creator, script.as_ref()?).find(|home| home.1 == is_own).map(|(id, _)| id)
}

impl Owner {
    pub(in crate::owner) fn next_following(&self) -> Micros {
        let Following { next_kind, unsorted, has_news, next_renewal, .. } = &self.code.following;
        let has_work = *has_news || !unsorted.is_empty() || (*next_kind as usize) < self.books.kinds.len();
        if has_work { 0 } else { *next_renewal }
    }

    pub(in crate::owner) fn follow_homes(&mut self, cx: &mut Context) {
        let following = &mut self.code.following;
        if cx.link.now >= following.next_renewal {
            following.next_renewal = (cx.link.now + 1).next_multiple_of(renewal_interval(cx));
            Vec::from_iter(following.homes.keys().copied()).into_iter().for_each(|home| self.renew_stream(home));
        }
        let first = self.code.following.next_kind;
        self.code.following.next_kind = self.books.kinds.len().min(first as usize + SCRIPTS_AT_ONCE) as u32;
        (first..self.code.following.next_kind).for_each(|position| self.follow_kind(position, cx));
        self.sort_uses(cx);

        let following = &mut self.code.following;
        following.has_news = false;
        let ready = Vec::from_iter(following.due.extract_if(.., |home| !following.unanswered.contains(home)));
        ready.into_iter().for_each(|home| self.ask_home(home, cx));
    }

    fn renew_stream(&mut self, home: ShardId) {
        let following = &mut self.code.following;
        if following.homes[&home].has_strays { following.end_stream(home) } else { following.ask(home) }
    }

    /// Nothing of the operator's can replace a script of the creator's own.
    fn follow_kind(&mut self, position: u32, cx: &mut Context) {
        let kind = &self.books.kinds[position as usize];
        self.code.scripts.note_fallback(position, kind);
        self.stock_from_anywhere(position, cx);
        let all = kind.script.iter().flat_map(|script| homes(&kind.creator, script));
        let uses = all.filter(|(_, is_own)| *is_own || !kind.is_creators()).map(|(_, is_own)| (position, is_own));
        self.code.following.unsorted.extend(uses);
    }

    fn sort_uses(&mut self, cx: &mut Context) {
        let following = &mut self.code.following;
        for (position, is_own) in following.unsorted.split_off(following.unsorted.len().saturating_sub(SCRIPTS_AT_ONCE))
        {
            let id = home_of(&self.books.kinds[position as usize], is_own).expect("it has had that home");
            let shard = cx.link.routes.shard_of(&id);
            let home = following.homes.entry(shard).or_insert_with(|| {
                following.rounds += 1;
                Home { round: following.rounds, ..Home::default() }
            });
            home.uses.push((position, is_own));
            following.ask(shard);
            cx.rows_walked += 1;
        }
    }

    /// A stream's first question has no page, so that one which keeps being lost costs little.
    fn ask_home(&mut self, shard: ShardId, cx: &mut Context) {
        let home = self.code.following.homes.get_mut(&shard).expect("a stream that ends is not due");
        let page = home.uses[home.sent_uses..].iter().take(if home.questions == 0 { 0 } else { SCRIPTS_AT_ONCE });
        let mut scripts = Vec::from_iter(page.map(|&(position, is_own)| {
            let kind = &self.books.kinds[position as usize];
            let held = kind.code.filter(|code| code.rank.0 == is_own).map_or(0, |code| code.rank.1);
            (home_of(kind, is_own).expect("it has had that home"), held)
        }));
        home.sent_uses += scripts.len();
        scripts.sort_unstable();
        scripts.dedup_by(|later, oldest| later.0 == oldest.0);
        let stream = DeployStream { home: shard, user: self.books.shard, round: (self.books.reign, home.round) };
        let question = FollowDeploys { stream, number: home.questions, scripts };
        cx.link.send_to_shard(shard, CodeMessage::FollowDeploys(question).into());
        home.questions += 1;
        home.last_asked = cx.link.sent();
        self.code.following.unanswered.insert(shard);
    }

    pub fn handle_deploys(&mut self, Deploys { stream, number, occasion, scripts }: Deploys, cx: &mut Context) {
        let (following, reign) = (&mut self.code.following, self.books.reign);
        let Some(home) = following.homes.get_mut(&stream.home).filter(|it| (reign, it.round) == stream.round) else {
            return;
        };
        home.has_strays |= occasion == Occasion::PartialAnswer;
        if number > Some(home.messages_heard) || number.is_none() {
            following.end_stream(stream.home);
        } else if number == Some(home.messages_heard) {
            home.messages_heard += 1;
            if occasion != Occasion::Deploy {
                following.unanswered.remove(&stream.home);
                if home.sent_uses < home.uses.len() || following.due.contains(&stream.home) {
                    following.ask(stream.home);
                }
            }
        }
        for (id, version) in scripts {
            cx.link.witness.note_path(FastPath::HeardDeploy);
            self.pin_script(&id, version, cx);
        }
        self.books.end_piece();
    }

    /// Begins a stream again if its question was lost, and renews those that a loss may have cut.
    pub(in crate::owner) fn follow_homes_again(&mut self, cx: &mut Context) {
        let following = &mut self.code.following;
        let is_lost = |home: &ShardId| cx.link.is_lost(*home, following.homes[home].last_asked);
        let lost = Vec::from_iter(following.unanswered.iter().copied().filter(is_lost));
        lost.into_iter().for_each(|home| following.end_stream(home));
        if std::mem::replace(&mut following.losses_seen, cx.link.resends.losses()) != following.losses_seen {
            let may_be_cut = |(shard, home): &(&ShardId, &Home)| {
                cx.link.resends.has_had_loss(**shard, cx.link.routes.route(**shard), home.last_asked)
            };
            let cut = Vec::from_iter(following.homes.iter().filter(may_be_cut).map(|(shard, _)| *shard));
            cut.into_iter().for_each(|home| self.renew_stream(home));
        }
    }

    /// Keeps a replica of a script's object for a while, and at least until that has this version.
    pub(super) fn pin_script(&mut self, id: &Name, version: u64, cx: &mut Context) {
        let (following, until) =
            (&mut self.code.following, cx.link.now + cx.link.capacities.idle_code_life / PIN_LIFE_DIVISOR);
        following.next_unpinning.get_or_insert(until);
        if let Some(pinned) = following.pinned.get_mut(id) {
            *pinned = Pinned { until, version: version.max(pinned.version) };
            // A kind may have been bound to an older version since the replica last changed.
            if version == 0 {
                return;
            }
        } else {
            following.pinned.insert(id.clone(), Pinned { until, version });
            cx.replicas.pin(id, Pace::UNBOUNDED, &cx.link);
        }
        if cx.replicas.newest(id).is_some() {
            self.rebind_users_of(id, cx);
        }
    }

    /// Keeps every version of the kind's script at hand for a while.
    pub(in crate::owner) fn pin_homes_of(&mut self, position: u32, cx: &mut Context) {
        for is_own in [true, false] {
            if let Some(id) = home_of(&self.books.kinds[position as usize], is_own) {
                self.pin_script(&id, 0, cx);
            }
        }
    }

    pub(super) fn is_script_pinned(&self, id: &Name) -> bool {
        self.code.following.pinned.contains_key(id)
    }

    pub(super) fn release_old_pins(&mut self, cx: &mut Context) {
        let is_old = |id: &Name, pinned: &mut Pinned| {
            let held = cx.replicas.newest(id).and_then(|view| view.object.as_ref()).map_or(0, |it| it.version);
            cx.link.now >= pinned.until && held >= pinned.version
        };
        for id in Vec::from_iter(self.code.following.pinned.extract_if(is_old).map(|(id, _)| id)) {
            // The replica may have changed in this very step.
            self.rebind_users_of(&id, cx);
            cx.replicas.unpin(&id, cx.link.now);
        }
        self.code.following.next_unpinning = self.code.following.pinned.values().map(|pinned| pinned.until).min();
    }

    pub(in crate::owner) fn unpin_scripts(&mut self, cx: &mut Context) {
        cx.replicas.abandon(std::mem::take(&mut self.code.following.pinned).into_keys());
    }
}
