//! How the map and the revocations reach every node.
//!
//! The director multicasts each change once it is saved. A node that misses one finds out from the answer to its next
//! report, from its shards' members, or from any peer with a newer map. It names what it holds, and is sent the rest. Any node can answer, so
//! changes spread with the directory down, and a new director has nothing to send.

use super::Node;
use crate::directory::{self, MAP_ID};
use crate::{Output, PeerMessage};
use lanternfall_log::GroupStatus;
use lanternfall_model::directory::{Bulletin, Directory, MapChange, MapNews, Revocations, Tally};
use lanternfall_model::{MS, Micros, NodeId, SECOND, ShardMap};
use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

const EXCHANGE_INTERVAL: Micros = 100 * MS;
const MAP_EXPECTED: Micros = 3_000 * MS;
const SAVE_TIME_MAX: Micros = 20_000 * MS;
/// One who is further behind gets the whole map.
const CHANGES_KEPT: usize = 256;

#[derive(Default)]
pub struct Bulletins {
    pub revoked: Revocations,
    /// Those that the driver has saved.
    pub saved: Tally,
    /// After a start on an empty or moved folder, shards may count on an earlier process, whose list this one cannot speak for.
    /// That ends once it is a settled voter in all its shards.
    speaks_for_node: bool,
    /// Since when the driver has had revocations to save, and has saved none.
    unsaved_since: Option<Micros>,
    /// They lead up to the node's map.
    changes: VecDeque<Arc<MapChange>>,
    /// The newest map that a peer has spoken of.
    pub heard_version: u64,
    /// The last such map, and until when it is waited for. The peer may have died with it, or be of another world.
    expected: (u64, Micros),
    next_exchange: Micros,
    next_spread: Micros,
}

impl Bulletins {
    pub fn new(may_have_twin: bool) -> Bulletins {
        Bulletins { speaks_for_node: !may_have_twin, ..Bulletins::default() }
    }

    /// What the director may count on.
    pub fn reported(&self) -> Tally {
        if self.speaks_for_node { self.saved } else { Tally::default() }
    }

    pub fn is_save_overdue(&self, now: Micros) -> bool {
        self.unsaved_since.is_some_and(|since| now > since + SAVE_TIME_MAX)
    }

    pub fn expects_map_after(&self, version: u64, now: Micros) -> bool {
        self.expected.0 > version && now < self.expected.1
    }
}

impl Node {
    /// Also for what the driver has kept from an earlier run or got from a seed. Old news is ignored.
    pub fn handle_bulletin(&mut self, bulletin: Bulletin) {
        match bulletin {
            Bulletin::Map(news) => self.take_map(news),
            Bulletin::Revoked(numbers) => {
                let new = self.bulletins.revoked.add(&numbers);
                if !new.is_empty() {
                    self.cx.link.outputs.push_back(Output::Bulletin(Bulletin::Revoked(new.clone())));
                    self.bulletins.unsaved_since.get_or_insert(self.cx.link.now);
                    self.bar_disks(&new);
                }
            }
        }
    }

    /// The driver has synced these revocations, and gives them to every later start on this disk.
    pub fn handle_revocations_saved(&mut self, saved: Tally) {
        if self.bulletins.saved != saved {
            self.bulletins.saved = saved;
            let is_behind = saved.count() < self.bulletins.revoked.numbers().len();
            self.bulletins.unsaved_since = is_behind.then_some(self.cx.link.now);
            self.report_saved_revocations();
        }
    }

    fn report_saved_revocations(&mut self) {
        let me = self.cx.link.me;
        let mut own = self.map().shards.iter().filter(|shard| shard.members.contains(&me));
        self.bulletins.speaks_for_node = self.bulletins.speaks_for_node
            || (self.knows_revocations() && own.all(|shard| self.log.is_settled_voter(shard.id)));
        let word = match self.bulletins.saved {
            saved if saved == Tally::default() => return,
            saved if self.bulletins.speaks_for_node => PeerMessage::SavedRevoked(saved),
            _ if crate::previous::lacks_word_of_voters(self.map().format) => return,
            saved => PeerMessage::SavedByUnsettled(saved),
        };
        self.cx.link.send_to_shard(self.cx.link.routes.shard_of(&MAP_ID), word);
    }

    /// The directory's log may lack some: disks are barred without it, and it may itself have been on a barred disk.
    pub(super) fn pass_revocations_to_director(&mut self) {
        if let Some(director) = self.shards.owner_of(&MAP_ID) {
            director.adopt_revocations(self.bulletins.revoked.numbers(), &mut self.cx);
        }
    }

    /// A member that finds the asker to have more asks in turn. The answer to a revocation counts on this (`directory/saving.rs`).
    pub(super) fn spread_revocations(&mut self, groups: &[GroupStatus]) {
        if !self.bulletins.speaks_for_node {
            self.report_saved_revocations();
        }
        let (me, now) = (self.cx.link.me, self.cx.link.now);
        if now < self.bulletins.next_spread || self.bulletins.revoked.numbers().is_empty() || !self.is_map_proven {
            return;
        }
        self.bulletins.next_spread = (now + 1).next_multiple_of(SECOND);
        let in_touch = groups.iter().flat_map(|group| match &group.leader {
            Some(owner) if *owner != me => std::slice::from_ref(owner),
            _ => &group.voters[..],
        });
        BTreeSet::from_iter(in_touch).into_iter().filter(|it| **it != me).for_each(|it| self.ask_for_bulletins(*it));
        if let Some(director) = self.shards.owner_of(&MAP_ID) {
            director.answer_saved_revocations(&self.cx);
        }
    }

    /// Call it before the director can change anything: as its reign begins, and with each new map.
    pub(super) fn pass_map_to_director(&mut self) {
        if !self.may_map_be_a_strangers()
            && let Some(director) = self.shards.owner_of(&MAP_ID)
        {
            director.adopt_nodes_map(&mut self.cx);
        }
    }

    /// With a node that has reported these. Each comes to have all that the other has.
    pub(super) fn exchange_revocations(&mut self, with: NodeId, theirs: Tally) {
        self.send_revocations(with, theirs);
        if theirs.count() > self.bulletins.revoked.numbers().len() {
            self.ask_for_bulletins(with);
        }
    }

    pub fn directory(&self) -> Directory {
        Directory { map: self.map().clone(), revoked: self.bulletins.revoked.clone() }
    }

    pub(super) fn handle_peer_bulletin(&mut self, from: NodeId, bulletin: Bulletin) {
        let version = if let Bulletin::Map(news) = &bulletin { news.version() } else { 0 };
        // Changes would fit a stranger's map of the same version.
        if !(matches!(bulletin, Bulletin::Map(MapNews::Changes(_))) && self.may_map_be_a_strangers()) {
            let held = self.map().version;
            self.handle_bulletin(bulletin);
            self.is_map_proven |= self.map().version > held;
        }
        if version > self.map().version {
            self.compare_maps(from, version);
        }
    }

    /// This node is the director, and has saved a change. A node that the change removes hears of it too.
    pub(super) fn publish(&mut self, bulletin: Bulletin) {
        let (old, revoked) = (self.map().clone(), self.bulletins.revoked.tally());
        self.handle_bulletin(bulletin.clone());
        let bulletin = match bulletin {
            Bulletin::Map(MapNews::Whole(_)) => self.map_news(old.version).map(Bulletin::Map),
            Bulletin::Map(changes) => Some(Bulletin::Map(changes)),
            Bulletin::Revoked(_) => self.revocation_news(revoked),
        };
        let mut everyone = Vec::from_iter(old.nodes.iter().chain(&self.map().nodes).map(|node| node.id));
        everyone.sort_unstable();
        everyone.dedup();
        bulletin.into_iter().for_each(|bulletin| self.cx.link.multicast(&everyone, PeerMessage::Bulletin(bulletin)));
    }

    fn take_map(&mut self, news: MapNews) {
        let old = self.map().clone();
        let Some(mut map) = news.applied_to(&old) else { return };
        self.share_format_with(&mut map);
        let is_relocated = self.first_map.version == 1 && directory::relocate(&mut map, &self.first_map);
        let kept = &mut self.bulletins.changes;
        match &news {
            MapNews::Changes(changes) if !is_relocated => {
                kept.extend(changes.iter().filter(|change| change.version > old.version).cloned())
            }
            _ => kept.push_back(MapChange::between(&old, &map).into()),
        }
        kept.drain(..kept.len().saturating_sub(CHANGES_KEPT));
        // The switch may have a map from between the two, by way of another node.
        let is_stepwise = |changes: &[Arc<MapChange>]| changes.iter().all(|it| it.version == it.from_version + 1);
        let news = match news {
            MapNews::Changes(changes) if !is_relocated && is_stepwise(&changes) => MapNews::Changes(changes),
            _ => MapNews::Whole(map.clone()),
        };
        self.cx.link.outputs.extend([Output::Bulletin(Bulletin::Map(news)), Output::Map(map.clone())]);
        self.reroute(&old, map);
        self.pass_map_to_director();
    }

    /// Only what was sent to the shards that have changed goes again.
    fn reroute(&mut self, old: &ShardMap, map: Arc<ShardMap>) {
        self.forgo_changed_shards(&map);
        self.placement.note_map(&map, self.cx.link.me);
        let has_split = map.shards.len() != old.shards.len();
        let changed = self.cx.link.routes.set_map(map);
        changed.iter().for_each(|shard| self.cx.link.resends.note_rerouted(*shard));
        if has_split {
            let starting = self.shards.takeovers.iter_mut().map(|takeover| &mut takeover.owner);
            self.shards.owners.iter_mut().chain(starting).for_each(|owner| owner.reroute_letters(&changed, &self.cx));
        }
        self.placement.next_check = 0;
    }

    /// What one who holds this version of the map lacks.
    pub(super) fn map_news(&self, held: u64) -> Option<MapNews> {
        let changes = &self.bulletins.changes;
        (held < self.map().version).then(|| match changes.iter().position(|change| change.from_version == held) {
            Some(first) => MapNews::Changes(changes.range(first..).cloned().collect()),
            None => MapNews::Whole(self.map().clone()),
        })
    }

    pub(super) fn compare_maps(&mut self, with: NodeId, version: u64) {
        let now = self.cx.link.now;
        self.bulletins.heard_version = self.bulletins.heard_version.max(version);
        if version > self.map().version {
            self.bulletins.expected = (version, now + MAP_EXPECTED);
            self.show_map_to_log();
        }
        if version != self.map().version && now >= self.bulletins.next_exchange {
            self.bulletins.next_exchange = now + EXCHANGE_INTERVAL;
            if version > self.map().version {
                self.ask_for_bulletins(with);
            } else {
                self.cx.link.send(with, PeerMessage::HasMap { version: self.map().version });
            }
        }
    }

    pub(super) fn ask_for_bulletins(&mut self, node: NodeId) {
        let map_version = if self.may_map_be_a_strangers() { 0 } else { self.map().version };
        let revoked = self.bulletins.revoked.tally();
        self.cx.link.send(node, PeerMessage::WantBulletins { map_version, revoked });
    }

    pub(super) fn send_map(&mut self, to: NodeId, held: u64) {
        if let Some(news) = self.map_news(held).filter(|_| !self.may_map_be_a_strangers()) {
            self.cx.link.send(to, PeerMessage::Bulletin(Bulletin::Map(news)));
        }
    }

    fn revocation_news(&self, held: Tally) -> Option<Bulletin> {
        let missing = self.bulletins.revoked.missing_from(held);
        (!missing.is_empty()).then(|| Bulletin::Revoked(missing.to_vec()))
    }

    fn send_revocations(&mut self, to: NodeId, held: Tally) {
        if let Some(news) = self.revocation_news(held) {
            self.cx.link.send(to, PeerMessage::Bulletin(news));
        }
    }
}
