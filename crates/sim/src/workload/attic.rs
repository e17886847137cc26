//! Two players' chairs. Each is placed in two regions, worn and offered in a trade at once, and then painted, tipped and packed at once.
//!
//! Packings meet the chairs' starts, their floods of sends, a stranger's gifts, and a deploy that raises their `state_version`.

use crate::cluster::{Cluster, RequestId, create_op, event_op};
use crate::faults::Faults;
use crate::scenario::Scenario;
use fastrand::Rng;
use lanternfall_client::Call;
use lanternfall_model::protocol::{Create, Op, Reply, Transfer};
use lanternfall_model::things::{Packing, Placement, thing_id};
use lanternfall_model::{Error, Items, MS, Name, OPERATOR, Offer, Packed, Principal, format_name, script_object_id};
use serde_json::json;
use std::{cell::RefCell, rc::Rc};

pub const ID_START: &str = "attic";
/// What the workshop begins with.
pub const TIPS: u64 = 100;
pub const STRANGER: &str = "attic-rook";
const CHAIRS: usize = 3;
const SOURCE: &str = include_str!("attic.luau");

/// It has no objects in a seed that does without.
#[derive(Clone, Default)]
pub struct Attic {
    /// The two players, the workshop, and the stranger's object.
    pub ids: Vec<Name>,
    /// As they were minted.
    pub chairs: Vec<Name>,
    regions: Vec<Option<Name>>,
    /// Each packing, with its chair.
    packings: Rc<RefCell<Vec<(usize, RequestId)>>>,
}

impl Attic {
    pub fn found(scenario: &Scenario, cluster: &mut Cluster) -> Result<Attic, Error> {
        if scenario.seed % 4 != 3 || !scenario.trouble.is_stormy() || scenario.has_upgrade {
            return Ok(Attic::default());
        }
        cluster.deploy("attic", SOURCE)?;
        let name = |end: &str| format_name!("{ID_START}{}{end}", scenario.seed % 100);
        let (ids, mut chairs) = (["-ada", "-bo", ":workshop", "-alley:heap"].map(name).to_vec(), Vec::new());
        for (id, script) in ids.iter().zip([None, None, Some("attic")]) {
            // What the last request left to be saved may fill a small log.
            cluster.run_for(250 * MS);
            cluster.call(id, create_op(script, json!({}), &[("tips", TIPS * u64::from(script.is_some()))]))?;
        }
        cluster.run_for(250 * MS);
        let heap = Create { script: Some("attic".into()), creator: Some(STRANGER.into()), ..Create::default() };
        cluster.call(&ids[3], Op::Create(Box::new(heap)))?;
        for _ in 0..CHAIRS {
            cluster.run_for(250 * MS);
            let making = cluster.begin(&ids[2], event_op("make", json!(null), Some(&ids[0]), None));
            chairs.push(cluster.wait_for_result(making)?.as_str().expect("it returns a name").into());
        }
        Ok(Attic { ids, chairs, regions: vec![Some(name("a")), Some(name("b")), None], ..Attic::default() })
    }

    /// Every id that the chair can be placed under.
    pub fn places_of(&self, chair: &str) -> impl Iterator<Item = Name> {
        let places = self.ids[..2].iter().flat_map(|avatar| self.regions.iter().map(move |region| (avatar, region)));
        places.map(move |(avatar, region)| thing_id(avatar, chair, region.as_deref()).expect("the names are sound"))
    }

    /// The chair's name as of the last packing that was answered.
    fn name_of(&self, chair: usize, cluster: &Cluster) -> Name {
        let name = |(packed, request): &(usize, RequestId)| match cluster.outcome(*request)? {
            Ok(Reply::Result { result, .. }) if *packed == chair => result.to_json().as_str().map(Name::from),
            _ => None,
        };
        self.packings.borrow().iter().rev().find_map(name).unwrap_or_else(|| self.chairs[chair].clone())
    }

    /// Both players ask, since either may have the item.
    fn rivals_for(&self, item: &Name) -> Vec<(Name, Op)> {
        let mut calls = Vec::new();
        for (avatar, other) in [(&self.ids[0], &self.ids[1]), (&self.ids[1], &self.ids[0])] {
            let place = |region: &Option<Name>| Placement::request(avatar, item, region.as_deref(), Packed::NIL);
            calls.extend(self.regions.iter().map(|region| place(region).expect("the names are sound")));
            let offer = Offer::new(Items::of([(&**item, 1)]), Items::NONE);
            calls.push((
                self.ids[2].clone(),
                event_op("pass", json!({ "item": item, "to": other }), Some(avatar), Some(offer)),
            ));
        }
        calls
    }

    fn uses_of(&self, item: &Name, rng: &mut Rng) -> Vec<(Name, Op)> {
        let mut calls = Vec::new();
        for id in self.places_of(item) {
            let tip = Transfer { to: id.clone(), give: Items::of([("tips", 1)]), take: Items::NONE };
            calls.extend(rng.bool().then(|| (self.ids[2].clone(), Op::Transfer(Box::new(tip)))));
            calls.extend(rng.bool().then(|| (id.clone(), event_op("paint", json!(rng.u8(..3)), None, None))));
            calls.extend(rng.bool().then(|| (self.ids[3].clone(), event_op("litter", json!(id), None, None))));
            calls.extend((rng.u8(..4) == 0).then(|| (id.clone(), event_op("fidget", json!(30), None, None))));
            calls.push((id, Packing::request(None)));
        }
        calls
    }

    pub fn plan(&self, scenario: &Scenario, faults: &mut Faults, cluster: &mut Cluster) {
        if self.ids.is_empty() {
            return;
        }
        let mut rng = Rng::with_seed(scenario.seed.rotate_left(29));
        let clients = [(); 3].map(|()| cluster.add_client(Principal::operator(), rng.bool()));
        faults.at(cluster.now() + rng.u64(..=scenario.storm), move |_, cluster| {
            let deploy = Op::Deploy { source: SOURCE.replace("VERSION = 1", "VERSION = 2") };
            cluster.submit(clients[0], Call::new(script_object_id(OPERATOR, "attic"), deploy).timeout_ms(10_000));
        });
        for _ in 0..6 {
            let (start, chair) = (cluster.now() + rng.u64(..=scenario.storm), rng.usize(..CHAIRS));
            for (at, is_placing) in [(start, true), (start + rng.u64(..400 * MS), false)] {
                let (attic, mut rng) = (self.clone(), rng.fork());
                faults.at(at, move |_, cluster| {
                    let item = attic.name_of(chair, cluster);
                    let mut calls = if is_placing { attic.rivals_for(&item) } else { attic.uses_of(&item, &mut rng) };
                    rng.shuffle(&mut calls);
                    for (id, op) in calls {
                        let (client, is_packing) = (clients[rng.usize(..clients.len())], op.is_removal());
                        let request = cluster.submit(client, Call::new(id, op).timeout_ms(10_000));
                        attic.packings.borrow_mut().extend(is_packing.then_some((chair, request)));
                    }
                });
            }
        }
    }
}
