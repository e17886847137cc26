//! A crowd makes plain purchases at stalls, among the other requests that have fast paths.
//!
//! A seed draws how many stalls there are, each with a script of its own, how large their states are, and how much of the
//! load the first stalls and buyers get.

use crate::chance::{Mix, skewed, spread};
use crate::cluster::{ClientIndex, Cluster, RequestId, create_op, event_op};
use crate::faults::Faults;
use crate::scenario::Scenario;
use fastrand::Rng;
use lanternfall_client::Call;
use lanternfall_model::protocol::{Op, Write};
use lanternfall_model::{Error, Items, MS, Name, Offer, Packed, Principal, format_name};
use serde_json::{Value as Json, json};
use std::{cell::RefCell, rc::Rc};

pub const ID_END: &str = "-bazaar";
/// What each purchase offers. Some prices are higher.
pub const OFFERED_PENCE: u64 = 8;
const WAYS: [&str; 12] = ["", "", "", "", "", "bag", "bag", "note", "note and fail", "emit", "sleep", "fail"];
/// What each stall begins with.
pub const BAGS: u64 = 1_000;
/// About what one shelf adds to a state.
const SHELF_BYTES: u64 = 100;

#[derive(Clone, Copy, PartialEq)]
pub enum Errand {
    Buy,
    Reprice,
    /// The handler's name.
    Event(&'static str),
}

const USUAL_MIX: [(Errand, usize); 7] = [
    (Errand::Buy, 16),
    (Errand::Reprice, 1),
    (Errand::Event("visit"), 1),
    (Errand::Event("ring"), 1),
    (Errand::Event("relay"), 1),
    (Errand::Event("audit"), 1),
    (Errand::Event("restack"), 1),
];

#[derive(Clone, Copy)]
pub struct Asked {
    pub errand: Errand,
    pub client: ClientIndex,
    pub stall: usize,
    pub buyer: usize,
}

pub struct Stall {
    pub id: Name,
    /// Also its script's name.
    pub fruit: String,
    pub stock: u64,
    pub shelves: u64,
}

pub struct Buyer {
    pub id: Name,
    pub pence: u64,
}

pub struct Bazaar {
    pub stalls: Vec<Stall>,
    pub buyers: Vec<Buyer>,
    /// The object that stalls write to and call.
    pub warden: Name,
    /// A request's number is its position here.
    pub asked: Rc<RefCell<Vec<(RequestId, Asked)>>>,
}

impl Stall {
    /// No request changes any but the first.
    pub fn shelves(&self, restacks: u64) -> Json {
        let others = (0..self.shelves).map(|at| json!({ "at": at, "label": format!("{at:.>80}") }));
        [json!({ "restack": restacks })].into_iter().chain(others).collect()
    }
}

impl Bazaar {
    pub fn found(scenario: &Scenario, cluster: &mut Cluster) -> Result<Option<Bazaar>, Error> {
        if scenario.seed % 5 != 3 || !scenario.trouble.is_stormy() {
            return Ok(None);
        }
        let bazaar = Bazaar::draw(&mut Rng::with_seed(scenario.seed.rotate_left(29)));
        let warden = "return {
            visit = function(self) self.state.visit += 1; return self.state.visit end,
            note = function(self) self.state.notes += 1 end,
        }";
        let counts = json!({ "visit": 0, "rung": 0, "notes": 0 });
        let mut objects = vec![(&bazaar.warden, create_op(Some("warden"), counts, &[]))];
        let mut scripts = vec![("warden", warden.to_owned())];
        for stall @ Stall { id, fruit, stock, .. } in &bazaar.stalls {
            let state = json!({
                "price": 5, "book": "", "visit": 0, "ring": 0, "audit": 0, "bags": 0, "notes": 0,
                "warden": bazaar.warden, "shelves": stall.shelves(0),
            });
            scripts.push((fruit, include_str!("bazaar.luau").replace("$fruit", fruit)));
            objects.push((id, create_op(Some(fruit), state, &[(fruit, *stock), ("bag", BAGS)])));
        }
        objects.extend(bazaar.buyers.iter().map(|it| (&it.id, create_op(None, json!({}), &[("pence", it.pence)]))));
        // What the last request left to be saved may fill a small log.
        let pause = if scenario.capacities == Default::default() { 0 } else { 250 * MS };
        for (name, source) in scripts {
            cluster.run_for(pause);
            cluster.deploy(name, &source)?;
        }
        for (id, op) in objects {
            cluster.run_for(pause);
            cluster.call(id, op)?;
        }
        Ok(Some(bazaar))
    }

    /// Some stalls sell out, and some buyers run short.
    fn draw(rng: &mut Rng) -> Bazaar {
        let (salt, stalls, most_bytes) = (rng.u8(..), spread(rng, 1, 32), spread(rng, SHELF_BYTES, 48 << 10));
        let stall = |at| Stall {
            id: format_name!("lane{salt}-{at}:stall{ID_END}"),
            fruit: format!("fruit{at}"),
            stock: [10, 1_000, 1_000][rng.usize(..3)],
            shelves: rng.u64(..=most_bytes / SHELF_BYTES),
        };
        let stalls = Vec::from_iter((0..stalls).map(stall));
        let buyers = Vec::from_iter((0..spread(rng, 2, 24)).map(|at| Buyer {
            id: format_name!("buyer{salt}-{at}{ID_END}"),
            pence: [40, 9_000, 9_000, 9_000][rng.usize(..4)],
        }));
        Bazaar { stalls, buyers, warden: format_name!("gate{salt}:warden{ID_END}"), asked: Rc::default() }
    }

    /// Requests come in bursts, so that they meet.
    pub fn plan(&self, scenario: &Scenario, faults: &mut Faults, cluster: &mut Cluster) {
        let rng = &mut Rng::with_seed(scenario.seed.rotate_left(31));
        let clients = [false, false, rng.bool()].map(|is_lossy| cluster.add_client(Principal::operator(), is_lossy));
        let (mix, skews) = (Mix::draw(USUAL_MIX, rng), [(); 2].map(|()| rng.i32(1..=4)));
        for _ in 0..8 {
            let (start, span) = (cluster.now() + rng.u64(..=scenario.storm), spread(rng, MS, 400 * MS));
            for _ in 0..spread(rng, 8, 48) {
                let asked = Asked {
                    errand: mix.pick(rng),
                    client: clients[rng.usize(..clients.len())],
                    stall: skewed(rng, self.stalls.len(), skews[0]),
                    buyer: skewed(rng, self.buyers.len(), skews[1]),
                };
                let Stall { id, fruit, .. } = &self.stalls[asked.stall];
                let offer = Offer::new(Items::of([("pence", OFFERED_PENCE)]), Items::of([(&**fruit, 1)]));
                let (id, buyer, record) = (id.clone(), self.buyers[asked.buyer].id.clone(), self.asked.clone());
                let (how, price) = (WAYS[rng.usize(..WAYS.len())], rng.u64(3..=OFFERED_PENCE + 1));
                // A sale lapses if its caller gives up before the vote.
                let timeout_ms = if rng.u8(..6) == 0 { spread(rng, 2, 200) as u32 } else { 10_000 };
                faults.at(start + rng.u64(..span), move |_, cluster| {
                    let args = json!({ "number": record.borrow().len(), "how": how });
                    let op = match asked.errand {
                        Errand::Buy => event_op("buy", args, Some(&buyer), Some(offer)),
                        Errand::Event(name) => event_op(name, args, Some(&buyer), None),
                        Errand::Reprice => {
                            Op::Write(Write { set: Packed::from_json(&json!({ "price": price })), ..Write::default() })
                        }
                    };
                    let request = cluster.submit(asked.client, Call::new(id, op).timeout_ms(timeout_ms));
                    record.borrow_mut().push((request, asked));
                });
            }
        }
    }

    pub fn ids(&self) -> impl Iterator<Item = &Name> {
        self.stalls.iter().map(|it| &it.id).chain(self.buyers.iter().map(|it| &it.id)).chain([&self.warden])
    }
}
