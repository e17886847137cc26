//! Two squares, each with a crier. Others listen to the criers and ask each other questions, sparks come and go, and
//! clients follow the squares' streams.

use crate::cluster::{ClientIndex, Cluster, RequestId, create_op, event_op};
use crate::faults::Faults;
use crate::scenario::Scenario;
use fastrand::Rng;
use lanternfall_client::Call;
use lanternfall_model::messages::{creator_of_feed, region_of_roster};
use lanternfall_model::presence::Placing;
use lanternfall_model::protocol::{Op, Write};
use lanternfall_model::{Error, MS, Name, Packed, Principal, Role, format_name, region_of};
use serde_json::json;
use std::{cell::RefCell, rc::Rc};

const ID_START: &str = "square";
const CRIERS: usize = 2;
const WAYS: [&str; 9] = ["at once", "at once", "at once", "at once", "pause", "call", "sleep", "large", "fail"];
const HANDLERS: [&str; 9] = ["whisper", "cry", "cry", "cry", "cry", "ask", "ask", "listen", "light"];

pub struct Sent {
    pub request: RequestId,
    pub handler: &'static str,
    pub other: Name,
}

/// It has no objects in a seed that does without.
#[derive(Default)]
pub struct Squares {
    /// The criers come first.
    pub ids: Vec<Name>,
    /// An avatar that stays in the first crier's region, and to whom both whisper.
    pub guest: Name,
    /// An avatar that goes from square to square, and its attachment.
    pub rover: [Name; 2],
    pub sent: Rc<RefCell<Vec<Sent>>>,
    /// Each follows every crier's region, under the crier's place in `ids`.
    pub followers: Vec<ClientIndex>,
}

pub fn has(id: &str) -> bool {
    id.starts_with(ID_START) || creator_of_feed(id).or(region_of_roster(id)).is_some()
}

impl Squares {
    pub fn criers(&self) -> &[Name] {
        &self.ids[..CRIERS.min(self.ids.len())]
    }

    pub fn found(scenario: &Scenario, cluster: &mut Cluster) -> Result<Squares, Error> {
        if scenario.seed % 5 != 2 || !scenario.trouble.is_stormy() {
            return Ok(Squares::default());
        }
        // What the last request left to be saved may fill a small log.
        cluster.run_for(250 * MS);
        cluster.deploy("square", include_str!("square.luau"))?;
        let ends = ["a:crier", "b:crier", "a:bench", "c:bench", "c:porch", "d:bench"];
        let ids = ends.map(|end| format_name!("{ID_START}{}{end}", scenario.seed % 100)).to_vec();
        let guest = format_name!("{ID_START}{}-guest", scenario.seed % 100);
        let rover = ["", ":worn.hat"].map(|end| format_name!("{ID_START}{}-rover{end}", scenario.seed % 100));
        for id in ids.iter().chain([&guest]).chain(&rover) {
            cluster.run_for(250 * MS);
            cluster.call(id, create_op(Some("square"), json!({ "cried": 0, "guest": guest }), &[]))?;
        }
        cluster.run_for(250 * MS);
        cluster.call(&guest, Op::Place(Box::new(Placing { region: Some(region_of(&ids[0]).into()), from: None })))?;
        Ok(Squares { ids, guest, rover, ..Squares::default() })
    }

    pub fn plan(&mut self, scenario: &Scenario, faults: &mut Faults, cluster: &mut Cluster) {
        if self.ids.is_empty() {
            return;
        }
        let mut rng = Rng::with_seed(scenario.seed.rotate_left(17));
        let clients = [(); 2].map(|()| cluster.add_client(Principal::operator(), rng.bool()));
        self.followers =
            vec![clients[0], clients[1], cluster.add_client(Principal::new(Role::Creator, "nosy".into()), false)];
        self.plan_streams(scenario, faults, cluster, &mut rng);
        self.plan_rover(scenario, faults, cluster, &mut rng);
        for burst in 0..11 {
            let start = cluster.now() + if burst == 0 { 0 } else { rng.u64(..=scenario.storm) };
            for number in 0..6 {
                let handler = if burst == 0 { "listen" } else { HANDLERS[rng.usize(..HANDLERS.len())] };
                let [crier, one, another] =
                    [CRIERS, self.ids.len(), self.ids.len()].map(|end| &self.ids[rng.usize(..end)]);
                let (id, other) = match handler {
                    "listen" => (one, crier),
                    "ask" => (one, another),
                    _ => (crier, another),
                };
                let (tag, how) = (format!("{burst}.{number}"), WAYS[rng.usize(..WAYS.len())]);
                let args = json!({ "tag": tag, "other": other, "how": how, "ms": rng.u64(1..200) });
                let call = Call::new(id.clone(), event_op(handler, args, None, None)).timeout_ms(10_000);
                let (client, sent, other) = (clients[rng.usize(..clients.len())], self.sent.clone(), other.clone());
                faults.at(start + rng.u64(..20 * MS), move |_, cluster| {
                    sent.borrow_mut().push(Sent { request: cluster.submit(client, call), handler, other });
                });
            }
        }
    }

    fn plan_rover(&self, scenario: &Scenario, faults: &mut Faults, cluster: &Cluster, rng: &mut Rng) {
        for _ in 0..8 {
            let region = self.criers().get(rng.usize(..=CRIERS)).map(|crier| region_of(crier).into());
            let write = Write { add: Packed::map([("worn", Packed::number(1.0))]), ..Write::default() };
            let (start, client) = (cluster.now() + rng.u64(..=scenario.storm), self.followers[rng.usize(..2)]);
            for (id, op) in
                self.rover.iter().zip([Op::Place(Box::new(Placing { region, from: None })), Op::Write(write)])
            {
                let call = Call::new(id.clone(), op).timeout_ms(10_000);
                faults.at(start + rng.u64(..50 * MS), move |_, cluster| _ = cluster.submit(client, call));
            }
        }
    }

    /// Half of the streams begin in the storm, and half have a reader that falls behind for a while.
    fn plan_streams(&self, scenario: &Scenario, faults: &mut Faults, cluster: &Cluster, rng: &mut Rng) {
        for &client in &self.followers {
            for (tag, crier) in (0..).zip(self.criers().iter().cloned()) {
                let mut at = cluster.now() + if rng.bool() { 0 } else { rng.u64(..scenario.storm / 2) };
                faults.at(at, move |_, cluster| cluster.follow_region(client, tag, region_of(&crier)));
                for is_suspended in [true, false].into_iter().take(if rng.bool() { 2 } else { 0 }) {
                    at += 1 + rng.u64(..scenario.storm / 4);
                    faults.at(at, move |_, cluster| cluster.suspend_region(client, tag, is_suspended));
                }
            }
        }
    }
}
