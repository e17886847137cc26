//! A creator is banned amid its trades, and later let back. Its neighbour goes on sending to it and calling it.

use crate::cluster::{ClientIndex, Cluster, RequestId, event_op};
use crate::faults::Faults;
use crate::scenario::{Scenario, Trouble};
use fastrand::Rng;
use lanternfall_client::Call;
use lanternfall_model::protocol::{Admin, Create, Op};
use lanternfall_model::{Error, Items, MAP_OBJECT, MS, Micros, Name, Offer, Packed, Principal, SECOND, format_name};
use serde_json::json;
use std::{cell::RefCell, ops::Range, rc::Rc};

pub const ID_END: &str = ":racket";
const CREATOR: &str = "rook";
/// What each buyer begins with.
pub const GROATS: u64 = 100;
pub const TICKS: u64 = 40;

pub enum Asked {
    /// Its handler takes a groat, no sooner than this long after it has begun.
    Sale {
        delay: Micros,
    },
    /// An event for the clock, or one that has the neighbour call the clock.
    Touch,
    Post,
    /// A fresh read of the clock.
    Look,
}

#[derive(Clone)]
pub struct Racket {
    pub tills: [Name; 2],
    pub clock: Name,
    pub neighbour: Name,
    pub buyers: [Name; 2],
    pub record: Rc<RefCell<Record>>,
}

#[derive(Default)]
pub struct Record {
    pub asked: Vec<(RequestId, Asked)>,
    /// From the ban's answer until it is lifted.
    pub in_force: Option<Range<Micros>>,
}

impl Racket {
    pub fn found(scenario: &Scenario, cluster: &mut Cluster) -> Result<Option<Racket>, Error> {
        if scenario.seed % 4 != 2 || !matches!(scenario.trouble, Trouble::Storm | Trouble::Reshaping) {
            return Ok(None);
        }
        cluster.run_for(250 * MS);
        cluster.deploy("racket", include_str!("racket.luau"))?;
        let id = |region: &str| format_name!("{region}{}{ID_END}", scenario.seed % 100);
        let racket = Racket {
            tills: ["dock", "alley"].map(id),
            clock: id("tower"),
            neighbour: id("inn"),
            buyers: ["una", "vic"].map(id),
            record: Rc::default(),
        };
        let state = json!({ "sold": 0, "booked": 0, "starts": 0, "ticks": 0, "seen": 0, "posted": 0, "notes": [0] });
        for id in racket.own_ids().chain([&racket.neighbour]).chain(&racket.buyers) {
            let creator = racket.own_ids().any(|own| own == id).then(|| CREATOR.into());
            let items = Items::of(racket.buyers.contains(id).then_some(("groats", GROATS)));
            let create = Create { script: Some("racket".into()), creator, state: Packed::from_json(&state), items };
            // What the last request left to be saved may fill a small log.
            cluster.run_for(250 * MS);
            cluster.call(id, Op::Create(Box::new(create)))?;
        }
        cluster.run_for(250 * MS);
        let winding =
            json!({ "ms": (scenario.storm / MS / TICKS).max(60), "ticks": TICKS, "neighbour": racket.neighbour });
        cluster.event(&racket.clock, "wind", winding)?;
        Ok(Some(racket))
    }

    fn own_ids(&self) -> impl Iterator<Item = &Name> {
        self.tills.iter().chain([&self.clock])
    }

    pub fn plan(&self, scenario: &Scenario, faults: &mut Faults, cluster: &mut Cluster) {
        let (mut rng, start) = (Rng::with_seed(scenario.seed.rotate_left(17)), cluster.now());
        let [operator, server] =
            [false, rng.bool()].map(|is_lossy| cluster.add_client(Principal::operator(), is_lossy));
        let (ban_at, span) = (start + rng.u64(..=scenario.storm * 3 / 4), rng.u64(200 * MS..2 * SECOND));
        for number in 0..60 {
            // Half of them are under way as the ban spreads.
            let near_ban = (ban_at + rng.u64(..80 * MS)).saturating_sub(40 * MS).max(start);
            let at = if number % 2 == 0 { near_ban } else { start + rng.u64(..=scenario.storm) };
            let (racket, (id, op, asked)) = (self.clone(), self.draw(&mut rng));
            faults.at(at, move |_, cluster| racket.ask(cluster, server, Call::new(id, op), asked));
        }
        let racket = self.clone();
        faults.at(ban_at, move |faults, cluster| {
            order(faults, cluster, operator, true, move |faults, cluster| {
                racket.watch(faults, cluster, operator, cluster.now() + span)
            })
        });
    }

    fn ask(&self, cluster: &mut Cluster, client: ClientIndex, call: Call, asked: Asked) {
        self.record.borrow_mut().asked.push((cluster.submit(client, call.timeout_ms(10_000)), asked));
    }

    fn draw(&self, rng: &mut Rng) -> (Name, Op, Asked) {
        let to_neighbour = |name| event_op(name, json!(self.clock), None, None);
        let how = match rng.u8(..9) {
            0 => return (self.clock.clone(), event_op("touch", json!(null), None, None), Asked::Touch),
            1 => return (self.neighbour.clone(), to_neighbour("ask"), Asked::Touch),
            2..5 => return (self.neighbour.clone(), to_neighbour("post"), Asked::Post),
            5 => "at once",
            6 => "call",
            _ => "sleep",
        };
        let (side, ms) = (rng.usize(..2), rng.u64(1..600));
        let args = json!({ "how": how, "ms": ms, "other": self.tills[1 - side] });
        let offer = Offer::new(Items::of([("groats", 1)]), Items::NONE);
        // A shard's clock may run a little fast.
        let delay = if how == "sleep" { ms * MS * 9 / 10 } else { 0 };
        let op = event_op("buy", args, Some(&self.buyers[rng.usize(..2)]), Some(offer));
        (self.tills[side].clone(), op, Asked::Sale { delay })
    }

    /// Notes when the ban is in force, and reads the clock meanwhile. Lifts the ban at `end`.
    fn watch(self, faults: &mut Faults, cluster: &mut Cluster, operator: ClientIndex, end: Micros) {
        let (now, mut record) = (cluster.now(), self.record.borrow_mut());
        record.in_force.get_or_insert(now..now).end = now;
        let is_looking =
            record.asked.iter().any(|(it, asked)| matches!(asked, Asked::Look) && cluster.outcome(*it).is_none());
        drop(record);
        if now >= end {
            return order(faults, cluster, operator, false, |_, _| {});
        }
        if !is_looking {
            self.ask(cluster, operator, Call::new(self.clock.clone(), Op::Get { items: false }), Asked::Look);
        }
        faults.soon(cluster, move |faults, cluster| self.watch(faults, cluster, operator, end));
    }
}

trait Deed: FnOnce(&mut Faults, &mut Cluster) + 'static {}
impl<T: FnOnce(&mut Faults, &mut Cluster) + 'static> Deed for T {}

/// Repeats the order until it has succeeded.
fn order(faults: &mut Faults, cluster: &mut Cluster, operator: ClientIndex, is_banned: bool, then: impl Deed) {
    let op = Op::Admin(Box::new(Admin::Ban { creator: CREATOR.into(), is_banned }));
    let request = cluster.submit(operator, Call::new(MAP_OBJECT, op));
    once_answered(faults, cluster, request, move |faults, cluster| {
        if cluster.outcome(request).is_some_and(Result::is_err) {
            return order(faults, cluster, operator, is_banned, then);
        }
        cluster.tell(format!("{CREATOR} is {}", if is_banned { "suspended" } else { "resumed" }));
        then(faults, cluster);
    });
}

fn once_answered(faults: &mut Faults, cluster: &Cluster, request: RequestId, then: impl Deed) {
    faults.soon(cluster, move |faults, cluster| match cluster.outcome(request) {
        Some(_) => then(faults, cluster),
        None => once_answered(faults, cluster, request, then),
    });
}
