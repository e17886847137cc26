//! Two game servers send frames for a region each, and hand one avatar back and forth. A login service also places it.
//!
//! The servers are careless: they go on writing, spending and handing over under stays that have ended, and under each other's.
//! Each write sets a field of its own and each purchase takes an item of its own, so a view shows which of them have applied.

use crate::check::progress;
use crate::cluster::{ClientIndex, Cluster, RequestId, create_op, event_op};
use crate::faults::Faults;
use crate::scenario::{Scenario, Trouble};
use fastrand::Rng;
use lanternfall_client::Call;
use lanternfall_model::Items;
use lanternfall_model::presence::{Placing, Regions, Stay};
use lanternfall_model::protocol::{Op, Reply, Write};
use lanternfall_model::space::Frame;
use lanternfall_model::{MS, Name, OPERATOR, Offer, Packed, Principal, Role, format_name, script_object_id};
use serde_json::json;
use std::{cell::RefCell, rc::Rc};

pub const ID_START: &str = "border-";
/// As in `border.luau`.
pub const SENSOR_RADIUS: u32 = 5;
const BURSTS: usize = 6;
const TICKS_PER_BURST: usize = 20;

#[derive(Clone, Debug, PartialEq)]
pub enum Deed {
    /// With its field, or its item.
    Write(String),
    Purchase(String),
    /// A standing offer, which a timer tries to use later.
    Pledge(String),
    Placing,
    Read,
}

/// A request about the avatar.
#[derive(Clone, Debug)]
pub struct Asked {
    pub request: RequestId,
    pub deed: Deed,
    /// A game server's region, and the stay that it has named.
    pub claim: Option<(Name, Stay)>,
}

pub struct SentFrame {
    pub request: RequestId,
    /// Each with its distance from the post. The furthest is named for the frame, so that `near` shows which one it has used.
    pub crowd: Vec<(u32, String)>,
}

pub struct Side {
    pub region: Name,
    pub post: Name,
    server: ClientIndex,
    pub frames: Vec<SentFrame>,
    pub looks: Vec<RequestId>,
}

pub struct Border {
    rng: Rng,
    pub avatar: Name,
    pub sides: [Side; 2],
    pub asked: Vec<Asked>,
    /// A world in the earlier format takes a pledge unchecked, and refuses only its trade.
    pub checks_pledges: bool,
    login: ClientIndex,
    /// Its events can arrive while a server's frames do not.
    onlooker: ClientIndex,
}

impl Asked {
    /// The stay that it has begun, if it is a placing that has been answered so.
    pub fn new_stay<'a>(&self, cluster: &'a Cluster) -> Option<&'a Stay> {
        if let Some(Ok(Reply::Stay(stay))) = cluster.outcome(self.request) { stay.as_deref() } else { None }
    }
}

pub fn frame_op(number: usize, crowd: &[(u32, String)]) -> Op {
    let positions = crowd.iter().map(|(distance, id)| (id, [*distance as f32, 0.0, 0.0])).collect();
    Op::Frame(Box::new(Frame { number: number as u64, positions }))
}

impl Border {
    /// A third of the seeds have one.
    pub fn found(scenario: &Scenario, cluster: &mut Cluster) -> Result<Option<Rc<RefCell<Border>>>, String> {
        if scenario.seed % 3 != 1 || scenario.trouble == Trouble::OneVictim {
            return Ok(None);
        }
        let [avatar, east, west] =
            ["ada", "east", "west"].map(|it| format_name!("{ID_START}{it}{}", scenario.seed % 100));
        let side =
            |region| Side { post: format_name!("{region}:post"), region, server: 0, frames: vec![], looks: vec![] };
        let sides = [east, west].map(side);
        let tags = Vec::from_iter((0..BURSTS * TICKS_PER_BURST).map(|tick| format!("t{tick}")));
        for (id, op) in [
            (&script_object_id(OPERATOR, "border"), Op::Deploy { source: include_str!("border.luau").into() }),
            (&sides[0].post, create_op(Some("border"), json!({}), &[])),
            (&sides[1].post, create_op(Some("border"), json!({ "other": sides[0].post }), &[])),
            (&avatar, create_op(None, json!({}), &Vec::from_iter(tags.iter().map(|tag| (tag.as_str(), 1))))),
        ] {
            progress::await_room_in_logs(cluster)?;
            cluster.call(id, op).map_err(|error| format!("making {id} failed with {error}"))?;
        }
        let rng = Rng::with_seed(scenario.seed.rotate_left(17));
        Ok(Some(Rc::new(RefCell::new(Border {
            rng,
            avatar,
            sides,
            asked: Vec::new(),
            checks_pledges: !scenario.has_upgrade,
            login: 0,
            onlooker: 0,
        }))))
    }

    pub fn plan(shared: &Rc<RefCell<Border>>, scenario: &Scenario, faults: &mut Faults, cluster: &mut Cluster) {
        let Border { rng, sides, login, onlooker, .. } = &mut *shared.borrow_mut();
        *onlooker = cluster.add_client(Principal::operator(), rng.bool());
        *login = cluster.add_client(Principal::new(Role::Login, "door".into()), rng.bool());
        for side in sides {
            let regions = Regions::of([&side.region]).expect("it is a region's name");
            side.server =
                cluster.add_client(Principal { role: Role::Game, name: side.region.clone(), regions }, rng.bool());
        }
        for _ in 0..BURSTS {
            let (start, period) = (cluster.now() + rng.u64(..=scenario.storm), rng.u64(..60 * MS));
            for (tick, shared) in (0..).zip(vec![shared.clone(); TICKS_PER_BURST]) {
                faults.at(start + tick * period, move |_, cluster| shared.borrow_mut().tick(cluster));
            }
        }
    }

    fn tick(&mut self, cluster: &mut Cluster) {
        let number = self.sides[0].frames.len();
        for side in &mut self.sides {
            let mut crowd = ["a", "b", "c"].map(|id| (self.rng.u32(..=3 * SENSOR_RADIUS), id.to_owned())).to_vec();
            self.rng.shuffle(&mut crowd);
            crowd.truncate(self.rng.usize(..8));
            crowd.push((40, format!("f{number}")));
            let request = cluster.submit(side.server, Call::new(side.region.clone(), frame_op(number, &crowd)));
            side.frames.push(SentFrame { request, crowd });
            if self.rng.u8(..3) == 0 {
                side.looks.push(
                    cluster
                        .submit(self.onlooker, Call::new(side.post.clone(), event_op("look", json!(null), None, None))),
                );
            }
        }
        self.use_avatar(format!("t{number}"), cluster);
    }

    fn use_avatar(&mut self, tag: String, cluster: &mut Cluster) {
        let Border { rng, avatar, sides, asked, login, .. } = self;
        let mut stays = Vec::from_iter(asked.iter().filter_map(|asked| asked.new_stay(cluster).cloned()));
        stays.sort_by_key(|stay| stay.number);
        stays.truncate(stays.len().saturating_sub(rng.usize(..6).saturating_sub(3)));
        let region = (rng.u8(..10) > 0).then(|| sides[rng.usize(..2)].region.clone());
        let placing = Op::Place(Box::new(Placing { region, from: None }));
        let Some(stay) = stays.pop().filter(|_| rng.u8(..4) > 0) else {
            let (deed, op) =
                if rng.u8(..5) == 0 { (Deed::Placing, placing) } else { (Deed::Read, Op::Get { items: true }) };
            return asked.push(Asked {
                request: cluster.submit(*login, Call::new(avatar.clone(), op)),
                deed,
                claim: None,
            });
        };
        let is_own_stay = rng.u8(..8) > 0;
        let side = sides.iter().find(|side| (side.region == stay.region) == is_own_stay).expect("there are two");
        let (id, op, deed) = match rng.u8(..5) {
            0 => (&*avatar, placing, Deed::Placing),
            1 | 2 => {
                let add = Packed::map([(tag.as_str(), Packed::number(1.0))]);
                (&*avatar, Op::Write(Write { add, ..Write::default() }), Deed::Write(tag))
            }
            _ => {
                let args = json!({ "item": tag, "ms": rng.u64(..600).saturating_sub(300) });
                let offer = Offer::new(Items::of([(tag.as_str(), 1)]), Items::NONE);
                let (handler, lasts_ms, deed) = if rng.u8(..3) == 0 {
                    ("pledge", Some(1_000), Deed::Pledge(tag))
                } else {
                    ("charge", None, Deed::Purchase(tag))
                };
                (&side.post, event_op(handler, args, Some(avatar), Some(Offer { lasts_ms, ..offer })), deed)
            }
        };
        let request = cluster.submit(side.server, Call::new(id.clone(), op).stay(Some(stay.number)).timeout_ms(10_000));
        asked.push(Asked { request, deed, claim: Some((side.region.clone(), stay)) });
    }
}
