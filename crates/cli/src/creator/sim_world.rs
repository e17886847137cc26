//! The world that a creator's test runs in: the real core on the simulator's virtual time.
//!
//! In a small cluster every node keeps a copy of most shards, so cutting one object's servers off would stop them all.
//! A region that a test slows or cuts is therefore set apart: it gets a shard of its own, on four nodes of its own.

use super::program::Program;
use super::source::Source;
use lanternfall_client::session::{Event, RegionUpdate};
use lanternfall_model::deliveries::FailedOp;
use lanternfall_model::mending::Mend;
use lanternfall_model::messages::{FeedEntry, feed_id};
use lanternfall_model::presence::Placing;
use lanternfall_model::protocol::{Create, Op, Reply, Supply, Transfer, Write};
use lanternfall_model::space::{Frame, Positions};
use lanternfall_model::stores::{Found, StoreQuery};
use lanternfall_model::things::{Packing, Placement};
use lanternfall_model::*;
use lanternfall_sim::cluster::{Crash, node_on};
use lanternfall_sim::{Cluster, Setup};
use serde::{Deserialize, Serialize};
use serde_json::{Value as Json, json};
use std::path::{Path, PathBuf};

const SHARED_NODES: NodeId = 5;
const CLIENT: usize = 0;
/// Whose objects a test makes, so that its scripts have a creator's rights and quotas and not the operator's.
const CREATOR: Name = Name::new_static("creator");
/// Long enough for a new object's `_init`, or new code, to reach a quiet world.
const SETTLE: Micros = 10 * MS;
/// Emits and a trade's verdict leave with the answer. They get this long to arrive, or a `sim.cut` on the test's next
/// line would catch them on some seeds and not on others.
const AFTERMATH: Micros = 2 * MS;
const ADVANCE_MS_MAX: f64 = 7.0 * 24.0 * 3_600_000.0;

/// One call of `sim`, with its arguments named as in `test_prelude.luau`.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Step {
    Deploy { name: Name, source: Option<String> },
    Spawn { id: Name, object: Option<Create> },
    Start { id: Name, name: Name, event: Option<EventFields> },
    Wait { pending: Pending },
    Get { id: Name },
    Store { id: Name, name: Name },
    Write { id: Name, change: Change },
    Transfer { transfer: TransferFields },
    PlaceThing { avatar: Name, item: Name, region: Option<Name> },
    Pack { id: Name },
    Withdraw { id: Name, avatar: Name },
    Frame { region: Name, positions: Packed },
    Place { avatar: Name, region: Option<Name> },
    Failed { id: Name },
    RetryFailed { id: Name, number: Option<u64> },
    Emits { id: Name },
    EmitsTo { avatar: Name },
    Feed {},
    Logs {},
    Print { text: String },
    Advance { ms: f64 },
    Now {},
    Slow { id: Name, ms: f64 },
    Cut { id: Name },
    Crash { id: Name },
    Heal {},
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct EventFields {
    avatar: Option<Name>,
    args: Packed,
    offer: Option<Offer>,
}

#[derive(Serialize, Deserialize)]
pub struct Pending {
    ticket: usize,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Change {
    set: Packed,
    add: Packed,
    if_version: Option<u64>,
    mint: Items,
    burn: Items,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TransferFields {
    from: Name,
    to: Name,
    #[serde(default)]
    give: Items,
    #[serde(default)]
    take: Items,
}

pub struct SimWorld {
    cluster: Cluster,
    folder: PathBuf,
    apart: Vec<Name>,
    region_to_set_apart: Option<Name>,
    deployed: Set<Name>,
    followed: Set<Name>,
    streamed: Set<Name>,
    started: Set<usize>,
    /// The test's own prints, each with the number of script log lines before it.
    prints: Vec<(usize, String)>,
}

/// All nodes share one switch, since links between machines would make virtual time several times dearer. A test's
/// faults act on nodes, so it sees no difference.
fn node(id: NodeId) -> NodeInfo {
    node_on(id, 1)
}

fn lay_out(apart: &[Name]) -> ShardMap {
    let mut map = ShardMap::founding((1..=SHARED_NODES).map(node).collect(), 1);
    // The directory must leave this layout alone.
    map.plan = Default::default();
    for region in apart {
        let slot = slot_of(region);
        let (first_node, around) = (map.nodes.len() as NodeId + 1, map.shard_at(slot).members.clone());
        let members: Vec<_> = (first_node..).take(VOTERS).collect();
        map.nodes.extend(members.iter().copied().map(node));
        if slot < map.last_slot(slot) {
            map.shards.push(ShardInfo { id: 0, first_slot: slot + 1, members: around });
        }
        map.shards.retain(|shard| shard.first_slot != slot);
        map.shards.push(ShardInfo { id: 0, first_slot: slot, members });
        map.shards.sort_by_key(|shard| shard.first_slot);
    }
    (0..).zip(&mut map.shards).for_each(|(id, shard)| shard.id = id);
    map
}

fn span(ms: f64) -> Result<Micros, Error> {
    let is_sound = (0.0..=ADVANCE_MS_MAX).contains(&ms);
    is_sound.then_some((ms * MS as f64) as Micros).ok_or(Code::Invalid.because("ms must be from 0 to a week"))
}

fn positions_in(table: &Packed) -> Result<Positions, Error> {
    let position = |(id, point)| match Value::read(point) {
        Value::Vector(point) => Some((String::from_utf8_lossy(id), point)),
        _ => None,
    };
    let positions = match table.value() {
        Value::Map(fields) => fields.map(position).collect(),
        Value::List(elements) => (elements.count() == 0).then(Positions::default),
        _ => None,
    };
    positions.ok_or_else(|| Code::Invalid.because("sim.frame takes positions like { ada = vector.create(1, 2, 3) }"))
}

impl SimWorld {
    pub fn new(folder: &Path, apart: &[Name], seed: u64) -> SimWorld {
        SimWorld {
            cluster: Cluster::ready(Setup { seed, checks_contract: false, ..Setup::with_map(lay_out(apart)) }),
            folder: folder.to_owned(),
            apart: apart.to_vec(),
            region_to_set_apart: None,
            deployed: Set::default(),
            followed: Set::default(),
            streamed: Set::default(),
            started: Set::default(),
            prints: Vec::new(),
        }
    }

    /// If there is one, this run of the test means nothing, and must be made again with that region apart.
    pub fn region_to_set_apart(&self) -> Option<&Name> {
        self.region_to_set_apart.as_ref()
    }

    pub fn log(&self) -> Vec<String> {
        let mut lines: Vec<_> =
            self.cluster.logs.iter().map(|line| format!("{}: {}", line.object, line.text)).collect();
        self.prints.iter().rev().for_each(|(at, text)| lines.insert(*at, text.clone()));
        lines
    }

    pub fn take(&mut self, step: Step) -> Result<Json, Error> {
        match step {
            Step::Deploy { name, source } => self.deploy(name, source)?,
            Step::Spawn { id, object } => self.spawn(id, object.unwrap_or_default())?,
            Step::Start { id, name, event } => {
                let EventFields { avatar, args, offer } = event.unwrap_or_default();
                let ticket = self.cluster.begin(&id, Op::Event { name, args, avatar, offer });
                self.started.insert(ticket);
                return Ok(json!(Pending { ticket }));
            }
            Step::Wait { pending: Pending { ticket } } if self.started.contains(&ticket) => {
                let result = self.cluster.wait_for_result(ticket);
                self.cluster.run_for(AFTERMATH);
                return result;
            }
            Step::Wait { .. } => return Err(Code::Invalid.because("sim.wait takes what sim.start returned")),
            Step::Get { id } => return Ok(json!(self.cluster.get(&id)?)),
            Step::Store { id, name } => return self.whole_store(&id, &name),
            Step::Write { id, change: Change { set, add, if_version, mint, burn } } => {
                let supply = Supply { write: Write { set, add, if_version }, mint, burn };
                let op = Mend { supply, ..Mend::default() }.into_op();
                if let Reply::Version(version) = self.cluster.call(&id, op)? {
                    return Ok(version.into());
                }
            }
            Step::Transfer { transfer: TransferFields { from, to, give, take } } => {
                self.cluster.call(&from, Op::Transfer(Box::new(Transfer { to, give, take })))?;
                self.cluster.run_for(AFTERMATH);
            }
            Step::PlaceThing { avatar, item, region } => {
                let (id, op) = Placement::request(&avatar, &item, region.as_deref(), Packed::NIL)?;
                self.cluster.call(&id, op)?;
                self.cluster.run_for(SETTLE);
                return Ok(json!(id));
            }
            Step::Pack { id } => {
                if let Reply::Result { result: item, .. } = self.cluster.call(&id, Packing::request(None))? {
                    self.cluster.run_for(AFTERMATH);
                    return Ok(json!(item));
                }
            }
            Step::Withdraw { id, avatar } => {
                return Ok(json!(self.cluster.call(&id, Op::Withdraw { avatar })? == Reply::Count(1)));
            }
            Step::Frame { region, positions } => {
                let frame = Frame { number: self.cluster.now(), positions: positions_in(&positions)? };
                self.cluster.call(&region, Op::Frame(Box::new(frame)))?;
                self.cluster.run_for(SETTLE);
            }
            Step::Place { avatar, region } => {
                if let Some(region) = &region {
                    self.stream(region);
                }
                let placing = Box::new(Placing { region, from: None });
                if let Reply::Stay(Some(stay)) = self.cluster.call(&avatar, Op::Place(placing))? {
                    return Ok(stay.number.into());
                }
            }
            Step::Failed { id } => {
                if let Reply::Failed(list) = self.cluster.call(&id, Op::Failed(FailedOp::List))? {
                    return Ok(json!([list.failed, list.retrying].concat()));
                }
            }
            Step::RetryFailed { id, number } => {
                if let Reply::Count(count) = self.cluster.call(&id, Op::Failed(FailedOp::Retry(number)))? {
                    self.cluster.run_for(SETTLE);
                    return Ok(count.into());
                }
            }
            Step::Emits { id } => return self.emits(id),
            Step::EmitsTo { avatar } => return Ok(self.emits_to(avatar)),
            Step::Feed {} => return self.whole_feed(),
            Step::Logs {} => return Ok(json!(self.cluster.logs)),
            Step::Print { text } => self.prints.push((self.cluster.logs.len(), text)),
            Step::Advance { ms } => self.cluster.run_for(span(ms)?),
            Step::Now {} => return Ok(self.cluster.unix_ms().into()),
            Step::Slow { id, ms } => {
                let (its, others) = self.sides(&id)?;
                self.cluster.network.slow(&its, &others, span(ms)? / 2);
            }
            Step::Cut { id } => {
                let (its, others) = self.sides(&id)?;
                self.cluster.network.cut(&its, &others);
            }
            Step::Crash { id } => {
                self.cluster.poll_until(10 * SECOND, Cluster::is_ready);
                let owner =
                    self.cluster.owner_of(&id).ok_or(Code::Refused.because(format!("{id} has no owner now")))?;
                self.cluster.crash(owner, Crash::PowerLoss);
                self.cluster.start(owner);
            }
            Step::Heal {} => self.cluster.network.heal(),
        }
        Ok(Json::Null)
    }

    fn whole_feed(&mut self) -> Result<Json, Error> {
        // A kept emit reaches the feed's shard after its event is answered.
        self.cluster.run_for(SETTLE);
        let mut all: Vec<FeedEntry> = Vec::new();
        loop {
            let read = Op::Feed { after: all.last().map(|entry| entry.number), limit: u32::MAX };
            match self.cluster.call(&feed_id(&CREATOR), read)? {
                Reply::Feed(page) if !page.entries.is_empty() => all.extend(page.entries),
                _ => return Ok(json!(all)),
            }
        }
    }

    fn whole_store(&mut self, id: &Name, name: &Name) -> Result<Json, Error> {
        let (mut all, mut after) = (serde_json::Map::new(), Name::default());
        loop {
            // Even the largest values fit in a page of this many.
            let page = StoreQuery::Page { after, limit: 15 };
            let reply = self.cluster.call(id, Op::Store(Box::new((name.clone(), page))))?;
            let Reply::Stored { found, .. } = reply else { unreachable!("a store was read") };
            let Found::Entries(entries) = *found else { unreachable!("a page is a list") };
            let Some((last, _)) = entries.last() else { return Ok(all.into()) };
            after = last.clone();
            all.extend(entries.into_iter().map(|(key, value)| (key.into(), value.to_json())));
        }
    }

    fn deploy(&mut self, name: Name, source: Option<String>) -> Result<(), Error> {
        check_name("script", &name)?;
        let source = match source {
            Some(text) => Source { path: self.folder.join("script.luau"), text },
            None => Source::read_module(&self.folder, &name)
                .map_err(|cause| Code::NotFound.because(format!("{cause:#}")))?,
        };
        self.cluster.force_deploy(&name, Program::new(&name, source).checked()?)?;
        self.deployed.insert(name);
        self.cluster.run_for(SETTLE);
        Ok(())
    }

    fn spawn(&mut self, id: Name, mut object: Create) -> Result<(), Error> {
        // As on a live cluster, where only the operator can make a bare name, such as an avatar's.
        if region_of(&id) != id {
            object.creator.get_or_insert(CREATOR);
        }
        if let Some(script) = object.script.clone().filter(|script| !self.deployed.contains(script)) {
            self.deploy(script, None)?;
        }
        if object.script.is_some() {
            self.follow(&id)?;
        }
        self.cluster.call(&id, Op::Create(Box::new(object)))?;
        self.cluster.run_for(SETTLE);
        Ok(())
    }

    fn follow(&mut self, id: &Name) -> Result<(), Error> {
        check_id(id)?;
        if self.followed.insert(id.clone()) {
            self.cluster.follow(CLIENT, id);
            self.cluster.run_for(SETTLE);
        }
        Ok(())
    }

    fn stream(&mut self, region: &Name) {
        if !self.streamed.contains(region) {
            self.streamed.insert(region.clone());
            self.cluster.follow_region(CLIENT, self.streamed.len() as u64, region);
            self.cluster.run_for(SETTLE);
        }
    }

    fn emits_to(&mut self, avatar: Name) -> Json {
        // They pass through two more shards after their event is answered.
        self.cluster.run_for(2 * SETTLE);
        let emits = self.cluster.followed(CLIENT).iter().filter_map(|(_, event)| match event {
            Event::Region { update: Ok(RegionUpdate::Emit(emit)), .. } if emit.to.as_ref() == Some(&avatar) => {
                Some(json!({ "id": emit.id, "name": emit.name, "data": emit.data }))
            }
            _ => None,
        });
        emits.collect()
    }

    fn emits(&mut self, wanted: Name) -> Result<Json, Error> {
        self.follow(&wanted)?;
        let emits = self.cluster.followed(CLIENT).iter().filter_map(|(_, event)| match event {
            Event::Emit { id, name, data } if *id == wanted => Some(json!({ "name": name, "data": data })),
            _ => None,
        });
        Ok(emits.collect())
    }

    /// The nodes of an object's region, and all the others.
    fn sides(&mut self, id: &str) -> Result<(Vec<NodeId>, Vec<NodeId>), Error> {
        check_id(id)?;
        let region = Name::from(region_of(id));
        if !self.apart.contains(&region) {
            self.region_to_set_apart.get_or_insert(region);
            return Err(Code::Refused.because("the test is starting again"));
        }
        let members = &self.cluster.map().shard_of(id).members;
        Ok(self.cluster.nodes().into_iter().partition(|node| members.contains(node)))
    }
}
