//! Two smithies mint swords and dust, which then pass among them and three purses until they are burned.

use crate::cluster::{Cluster, RequestId, event_op};
use crate::faults::Faults;
use crate::scenario::Scenario;
use fastrand::Rng;
use lanternfall_client::Call;
use lanternfall_model::protocol::{Create, Op, Reply, Supply, Transfer};
use lanternfall_model::{Error, Items, MS, Name, Offer, Packed, Principal, format_name};
use serde_json::json;
use std::{cell::RefCell, rc::Rc};

pub const ID_END: &str = ":smithy";
pub const SMITHIES: usize = 2;
/// What each object begins with.
pub const FLORINS: u64 = 25;
const WAYS: [&str; 9] = ["at once", "at once", "numbered", "read", "sleep", "write", "spin", "branch", "fail"];

pub enum Asked {
    Sale { buyer: Name },
    Move { sword: Name, to: Name },
    Discard { sword: Name },
    Other,
}

/// It has no objects in a seed that does without.
#[derive(Clone, Default)]
pub struct Smithies {
    /// The smithies, and then the purses.
    pub ids: Vec<Name>,
    pub asked: Rc<RefCell<Vec<(RequestId, Asked)>>>,
}

impl Smithies {
    pub fn found(scenario: &Scenario, cluster: &mut Cluster) -> Result<Smithies, Error> {
        if scenario.seed % 3 != 1 || !scenario.trouble.is_stormy() {
            return Ok(Smithies::default());
        }
        cluster.deploy("smithy", include_str!("smithy.luau"))?;
        let ids = Vec::from_iter(('a'..='e').map(|letter| format_name!("{letter}{}{ID_END}", scenario.seed % 100)));
        for (at, id) in ids.iter().enumerate() {
            // What the last request left to be saved may fill a small log.
            cluster.run_for(250 * MS);
            let (script, creator) = (at < SMITHIES).then(|| ("smithy".into(), "wren".into())).unzip();
            let (state, items) =
                (Packed::from_json(&json!({ "sold": 0, "dust": 0 })), Items::of([("florins", FLORINS)]));
            cluster.call(id, Op::Create(Box::new(Create { script, creator, state, items })))?;
        }
        Ok(Smithies { ids, ..Smithies::default() })
    }

    /// Requests come in bursts, so that they meet. Each is drawn when it is due, since it may name a sword.
    pub fn plan(&self, scenario: &Scenario, faults: &mut Faults, cluster: &mut Cluster) {
        if self.ids.is_empty() {
            return;
        }
        let mut rng = Rng::with_seed(!scenario.seed);
        let clients = [(); 3].map(|()| cluster.add_client(Principal::operator(), rng.bool()));
        for _ in 0..10 {
            let start = cluster.now() + rng.u64(..=scenario.storm);
            for _ in 0..7 {
                let (smithies, client, mut own) = (self.clone(), clients[rng.usize(..clients.len())], rng.fork());
                faults.at(start + rng.u64(..20 * MS), move |_, cluster| {
                    let (id, op, asked) = smithies.draw(cluster, &mut own);
                    let request = cluster.submit(client, Call::new(id, op).timeout_ms(10_000));
                    smithies.asked.borrow_mut().push((request, asked));
                });
            }
        }
    }

    /// One of the last few swords that were heard of, and who had it then.
    fn recent_sword(&self, cluster: &Cluster, rng: &mut Rng) -> Option<(Name, Name)> {
        let asked = self.asked.borrow();
        let heard = asked.iter().rev().filter_map(|(request, asked)| match (asked, cluster.outcome(*request)?) {
            (Asked::Sale { buyer }, Ok(Reply::Result { result, .. })) => {
                Some((result.to_json().as_str()?.into(), buyer.clone()))
            }
            (Asked::Move { sword, to }, Ok(_)) => Some((sword.clone(), to.clone())),
            _ => None,
        });
        rng.choice(Vec::from_iter(heard.take(3)))
    }

    fn draw(&self, cluster: &Cluster, rng: &mut Rng) -> (Name, Op, Asked) {
        let (side, purses, recent) = (rng.usize(..SMITHIES), &self.ids[SMITHIES..], self.recent_sword(cluster, rng));
        let kind = rng.u8(..if recent.is_some() { 12 } else { 6 });
        let anyone = (Name::default(), purses[rng.usize(..purses.len())].clone());
        let (sword, avatar) = recent.filter(|_| kind >= 6).unwrap_or(anyone);
        let other = purses.iter().filter(|id| **id != avatar).nth(rng.usize(..2)).expect("there are three").clone();
        let args = json!({
            "tag": self.asked.borrow().len(), "how": WAYS[rng.usize(..WAYS.len())], "ms": rng.u64(1..200),
            "sword": sword, "other": other, "smithy": self.ids[1 - side],
        });
        let event = |name, give| event_op(name, args, Some(&avatar), Some(Offer::new(give, Items::NONE)));
        let transfer = |to: &Name, give, take| Op::Transfer(Box::new(Transfer { to: to.clone(), give, take }));
        let (smithy, one) = (self.ids[side].clone(), Items::of([(&*sword, 1)]));
        let moved = Asked::Move { sword: sword.clone(), to: other.clone() };
        match kind {
            0..4 => (
                smithy,
                event(if kind == 0 { "sell_plainly" } else { "sell" }, Items::of([("florins", 2)])),
                Asked::Sale { buyer: avatar },
            ),
            4..6 => (smithy, event("grind", Items::NONE), Asked::Other),
            6 => (smithy, event("melt", one), Asked::Other),
            7 | 8 => (smithy, event("pass", one), moved),
            9 => (avatar, transfer(&other, one, Items::NONE), moved),
            10 => (other, transfer(&avatar, Items::NONE, one), moved),
            _ => (avatar, Op::Supply(Box::new(Supply { burn: one, ..Supply::default() })), Asked::Discard { sword }),
        }
    }
}
