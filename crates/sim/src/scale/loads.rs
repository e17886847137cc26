//! The loads of a scale run.
//!
//! The mix has the standard shares and locality: avatars live anywhere, get 20 events in 3 s, and move to another
//! region every 20 s in groups of ten. The busiest regions get about ten times the mean. A region is one object here.
//!
//! The city adds *plots*. Each has a script of its own, a repeating timer, and a watch on another plot anywhere in the world.

use super::{Load, Settings};
use crate::cluster::{Cluster, RequestId, create_op, event_op};
use fastrand::Rng;
use lanternfall_client::{Call, session};
use lanternfall_model::protocol::{Create, Extra, Op, Outcome, Reply, Write};
use lanternfall_model::{
    Items, MS, Micros, Name, Offer, Packed, Principal, Role, SECOND, format_name, limits, script_object_id,
};
use serde_json::{Value as Json, json};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const PERFORMER: &str = "stage:performer";
const GROUP: u64 = 10;
const AVATARS_PER_REGION: u64 = 30;
const STAY: Micros = 20 * SECOND;
const FOLLOWED_LIGHTS: u64 = 200;
const PLENTY: u64 = 1 << 40;
const SCRIPTS_PER_CREATOR: u64 = 4;
/// One of the city's events in this many visits a plot.
const PLOT_VISITS: u8 = 10;
const DEPLOYS_AT_ONCE: usize = 500;
/// How often game servers send what they have.
const TICK: Micros = 2 * MS;

pub struct Driver {
    settings: Settings,
    rng: Rng,
    avatars: u64,
    plots: u64,
}

fn avatar(badge: u64) -> Name {
    format_name!("walker-{badge}")
}

fn region(number: u64) -> Name {
    format_name!("w{number}:things")
}

fn plot(number: u64) -> Name {
    format_name!("p{number}:plot")
}

fn set(field: &str, value: u64) -> Op {
    Op::Write(Write { set: Packed::map([(field, Packed::number(value as f64))]), ..Write::default() })
}

/// Every handler of the mix answers with its avatar's badge, and a plot's with its script's.
pub fn is_wrong(outcome: Option<&Outcome>, badge: u64) -> bool {
    matches!(outcome, Some(Ok(Reply::Result { result, .. })) if result.to_json() != badge)
}

/// How long each move since `began` took to come back as a followed light's emit.
pub fn aims_since(cluster: &Cluster, began: Micros) -> Vec<Micros> {
    let journey = |(at, event): &(Micros, session::Event)| match event {
        session::Event::Emit { data, .. } => {
            data.to_json().as_u64().filter(|beat| *beat >= began).map(|beat| at - beat)
        }
        _ => None,
    };
    cluster.followed(1).iter().filter_map(journey).collect()
}

fn create_all(cluster: &mut Cluster, objects: impl Iterator<Item = (Name, Op)>) {
    let creations: Vec<RequestId> = objects.map(|(id, op)| cluster.begin(&id, op)).collect();
    creations.into_iter().for_each(|creation| drop(cluster.wait(creation).expect("an object is made")));
}

fn watcher(of: Json) -> Op {
    create_op(Some("crowd"), json!({ "watches": of }), &[])
}

fn build_plots(cluster: &mut Cluster, plots: u64) {
    let creator = |number: u64| format_name!("creator-{}", number / SCRIPTS_PER_CREATOR);
    for numbers in Vec::from_iter(0..plots).chunks(DEPLOYS_AT_ONCE) {
        let deploy = |number: &u64| {
            let source = include_str!("plot.luau").replace("BADGE = 0", &format!("BADGE = {number}"));
            let acting_for = Some(Principal::new(Role::Creator, creator(*number)));
            let call = Call::new(script_object_id(&creator(*number), &format!("plot-{number}")), Op::Deploy { source });
            cluster.submit(
                0,
                Call { extra: Some(Box::new(Extra { acting_for, ..Extra::default() })), ..call }
                    .timeout_ms(limits::TIMEOUT_MS),
            )
        };
        for deploy in Vec::from_iter(numbers.iter().map(deploy)) {
            cluster.wait(deploy).expect("the script is sound");
        }
        let create = |number: &u64| {
            let state = Packed::from_json(&json!({ "neighbour": plot(number / 2), "visits": 0 }));
            let (script, creator) = (Some(format_name!("plot-{number}")), Some(creator(*number)));
            (plot(*number), Op::Create(Box::new(Create { script, creator, state, items: Items::NONE })))
        };
        create_all(cluster, numbers.iter().map(create));
    }
}

impl Driver {
    pub fn fill(cluster: &mut Cluster, settings: Settings) -> Driver {
        cluster.deploy("crowd", include_str!("crowd.luau")).expect("the script is sound");
        let (nodes, mut avatars) = (u64::from(settings.nodes), 0);
        match settings.load {
            Load::Mix(rate) | Load::City(rate) => {
                avatars = (nodes * rate * 3 / 20).max(1).next_multiple_of(AVATARS_PER_REGION);
                let walker = |badge| create_op(None, json!({ "badge": badge }), &[("badge", badge), ("coins", PLENTY)]);
                create_all(cluster, (0..avatars).map(|badge| (avatar(badge), walker(badge))));
                let things = create_op(Some("crowd"), json!({ "visits": 0 }), &[("apple", PLENTY)]);
                create_all(cluster, (0..avatars / AVATARS_PER_REGION).map(|number| (region(number), things.clone())));
            }
            Load::Concert(lights) => {
                cluster.create(PERFORMER, None, json!({ "beat": 0 }), &[]).expect("she is made");
                let light = |number: u64| format_name!("hall{}:light-{number}", number / 5);
                create_all(cluster, (0..lights).map(|number| (light(number), watcher(json!([PERFORMER])))));
                (0..lights)
                    .step_by(lights.div_ceil(FOLLOWED_LIGHTS).max(1) as usize)
                    .for_each(|it| cluster.follow(1, &light(it)));
            }
            Load::Idle(each) => {
                let (targets, most) = (nodes * each, limits::WATCHES_PER_OBJECT as u64);
                create_all(cluster, (0..targets).map(|badge| (avatar(badge), create_op(None, json!({}), &[]))));
                let watches =
                    |first: u64| (first..targets.min(first + most)).map(|badge| json!(avatar(badge))).collect();
                create_all(
                    cluster,
                    (0..targets).step_by(most as usize).map(|first| (region(first), watcher(watches(first)))),
                );
            }
        }
        let plots = if let Load::City(rate) = settings.load { nodes * rate } else { 0 };
        build_plots(cluster, plots);
        Driver { settings, rng: Rng::with_seed(settings.seed), avatars, plots }
    }

    pub fn performer(&self) -> Option<&str> {
        matches!(self.settings.load, Load::Concert(_)).then_some(PERFORMER)
    }

    /// Returns the requests, each with the badge that it must be answered with.
    pub fn drive(&mut self, cluster: &mut Cluster, span: Micros) -> Vec<(RequestId, u64)> {
        let per_second = match self.settings.load {
            Load::Mix(rate) | Load::City(rate) => rate * u64::from(self.settings.nodes),
            Load::Concert(_) => 30,
            Load::Idle(_) => 0,
        };
        let mut sent = Vec::new();
        for tick in 1..=span / TICK {
            while (sent.len() as u64) < per_second * tick * TICK / SECOND {
                sent.push(match self.performer() {
                    Some(performer) => (cluster.submit(1, Call::new(performer, set("beat", cluster.now()))), 0),
                    None => self.visit_plot(cluster).unwrap_or_else(|| self.send_from_mix(cluster)),
                });
            }
            cluster.run_for(TICK);
        }
        sent
    }

    fn region_of(&self, group: u64, now: Micros) -> u64 {
        let hash = |salt: u64| xxh3_64_with_seed(&group.to_le_bytes(), self.settings.seed ^ salt);
        let (regions, choice) = (self.avatars / AVATARS_PER_REGION, hash(1 + (now + hash(0) % STAY) / STAY));
        // One region in a hundred shares nine visits in a hundred on top of its own.
        (choice / 100) % if choice % 100 < 9 { regions.div_ceil(100) } else { regions }
    }

    /// Only if it is a plot's turn.
    fn visit_plot(&mut self, cluster: &mut Cluster) -> Option<(RequestId, u64)> {
        if self.plots == 0 || self.rng.u8(..PLOT_VISITS) > 0 {
            return None;
        }
        let number = self.rng.u64(..self.plots);
        let game_server = 1 + number as usize % (cluster.clients().len() - 1);
        let visit = Call::new(plot(number), event_op("visit", json!(null), None, None));
        Some((cluster.submit(game_server, visit), number))
    }

    fn send_from_mix(&mut self, cluster: &mut Cluster) -> (RequestId, u64) {
        let badge = self.rng.u64(..self.avatars);
        let (id, at) = (avatar(badge), self.region_of(badge / GROUP, cluster.now()));
        let event = |name, args, offer| Call::new(region(at), event_op(name, args, Some(&id), offer));
        let call = match self.rng.u8(..100) {
            0..45 => event("read", json!(false), None),
            45..60 => event("door", json!(null), None),
            60..65 => {
                let group = (0..GROUP).map(|rank| json!(avatar(badge / GROUP * GROUP + (badge + rank) % GROUP)));
                event("read_ten", group.collect(), None)
            }
            65..85 => Call::new(id.clone(), set("step", cluster.now())),
            85..95 => event("switch", json!(badge), None),
            95..98 => event("ring", json!(badge), None),
            98 => event("read", json!(true), None),
            _ => event("buy", json!(badge), Some(Offer::new(Items::of([("coins", 1)]), Items::NONE))),
        };
        let game_server = 1 + at as usize % (cluster.clients().len() - 1);
        (cluster.submit(game_server, call), badge)
    }
}
