//! Rivals sign two registries, whose scores and book are stores. `registry.luau` waits in every way that a turn can.

use crate::cluster::{Cluster, RequestId, create_op, event_op};
use crate::faults::Faults;
use crate::scenario::Scenario;
use fastrand::Rng;
use lanternfall_client::Call;
use lanternfall_model::protocol::Op;
use lanternfall_model::stores::StoreQuery;
use lanternfall_model::{Error, MS, Name, Principal, format_name, limits};
use serde_json::json;
use std::{cell::RefCell, rc::Rc};

pub const ID_END: &str = ":registry";
const WAYS: [&str; 7] = ["at once", "pause", "draft", "sleep", "late", "late", "fail"];

pub enum Asked {
    Signing { tag: String },
    Book,
}

/// It has no objects in a seed that does without.
#[derive(Default)]
pub struct Registries {
    pub ids: Vec<Name>,
    pub asked: Rc<RefCell<Vec<(RequestId, Asked)>>>,
}

pub fn whole(store: &str) -> Op {
    Op::Store(Box::new((store.into(), StoreQuery::Page { after: Name::default(), limit: limits::LIST_PAGE })))
}

impl Registries {
    pub fn found(scenario: &Scenario, cluster: &mut Cluster) -> Result<Registries, Error> {
        if !scenario.seed.is_multiple_of(3) || !scenario.trouble.is_stormy() {
            return Ok(Registries::default());
        }
        cluster.deploy("registry", include_str!("registry.luau"))?;
        let ids = ["east", "west"].map(|side| format_name!("{side}{}{ID_END}", scenario.seed % 100)).to_vec();
        for id in &ids {
            // What the last request left to be saved may fill a small log.
            cluster.run_for(250 * MS);
            cluster.call(id, create_op(Some("registry"), json!({ "signed": 0 }), &[]))?;
        }
        Ok(Registries { ids, ..Registries::default() })
    }

    /// Requests come in bursts, so that they meet.
    pub fn plan(&self, scenario: &Scenario, faults: &mut Faults, cluster: &mut Cluster) {
        if self.ids.is_empty() {
            return;
        }
        let mut rng = Rng::with_seed(!scenario.seed);
        let clients = [(); 3].map(|()| cluster.add_client(Principal::operator(), rng.bool()));
        for burst in 0..10 {
            let (start, side) = (cluster.now() + rng.u64(..=scenario.storm), rng.usize(..2));
            for number in 0..6 {
                let (tag, name, how) =
                    (format!("{burst}.{number}"), rng.char('a'..='c'), WAYS[rng.usize(..WAYS.len())]);
                let mut args =
                    json!({ "tag": tag, "name": name, "other": self.ids[1 - side], "how": how, "ms": rng.u64(1..200) });
                // Ranks are refused until an upgrade is finished.
                args["ranks"] = json!(!scenario.has_upgrade && number % 2 == 0);
                let (op, what) = match rng.u8(..5) {
                    0 => (whole("book"), Asked::Book),
                    _ => (event_op("sign", args, None, None), Asked::Signing { tag }),
                };
                let (call, asked) = (Call::new(self.ids[side].clone(), op).timeout_ms(10_000), self.asked.clone());
                let client = clients[rng.usize(..clients.len())];
                faults.at(start + rng.u64(..20 * MS), move |_, cluster| {
                    asked.borrow_mut().push((cluster.submit(client, call), what));
                });
            }
        }
    }
}
