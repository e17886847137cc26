//! A saved send, timer or kept emit runs once, is listed or is cancelled, whatever happens to its object and its script.

use crate::world::{World, seeds, world_of};
use fastrand::Rng;
use lanternfall_model::deliveries::FailedOp;
use lanternfall_model::messages::{KeyedPage, feed_id};
use lanternfall_model::protocol::{Op, Reply, Wanted, Write};
use lanternfall_model::{Code, MS, Name, OPERATOR, Packed, SECOND, format_name, script_object_id};
use lanternfall_sim::cluster::{event_op, forced_op};
use lanternfall_sim::{Cluster, Setup};
use serde_json::{Value as Json, json};
use std::collections::{BTreeMap, BTreeSet};

const SCRIPTS: [&str; 2] = ["desk", "counter"];

struct Job {
    desk: Name,
    plan: Json,
    is_acknowledged: bool,
    /// It is a timer, and someone may have ended it.
    may_be_cancelled: bool,
}

/// How often each job's number is found in some place.
type Counts = Vec<usize>;

struct Office {
    cluster: Cluster,
    random: Rng,
    desks: Vec<Name>,
    far: Name,
    jobs: Vec<Job>,
    state_version: u32,
    /// Nothing is removed or fails for good, so all work must keep its order.
    is_gentle: bool,
    story: Vec<String>,
}

impl Office {
    fn new(seed: u64) -> Office {
        let mut cluster = world_of(Setup { seed, ..Setup::new(5, 1) });
        let desks = Vec::from_iter((1..=3).map(|node| format_name!("{}:desk", cluster.id_on(node, "room"))));
        let (far, random) = (cluster.object_on(4, "far", &[]), Rng::with_seed(seed));
        let mut office = Office {
            cluster,
            random,
            desks,
            far,
            jobs: Vec::new(),
            state_version: 1,
            is_gentle: seed.is_multiple_of(3),
            story: Vec::new(),
        };
        office.mend();
        office
    }

    fn deploy(&mut self, name: &str, is_whole: bool) {
        let lack = if is_whole { "" } else { "desk.rare_work = nil" };
        let end = format!("desk.state_version = {} {lack} return desk", self.state_version);
        self.cluster.force_deploy(name, &include_str!("accounts.luau").replace("return desk", &end)).unwrap();
    }

    fn ask(&mut self, id: &str, op: Op) -> Result<Reply, Code> {
        let (began_ms, asked) = (self.cluster.now() / MS, format!("{op:?}"));
        let outcome = self.cluster.call(id, op).map_err(|error| error.code);
        self.story.push(format!("{began_ms} {id} {asked:.50}: {:?}", outcome.as_ref().err()));
        outcome
    }

    fn set_fault(&mut self, desk: &str, fault: Json) {
        _ = self.ask(desk, Op::Write(Write { set: Packed::from_json(&json!({ "fault": fault })), ..Write::default() }));
    }

    fn make(&mut self, desk: &str) {
        _ = self.cluster.create(desk, Some("desk"), json!({ "fault": false }), &[]);
    }

    fn mend(&mut self) {
        for name in SCRIPTS {
            self.deploy(name, true);
        }
        for desk in self.desks.clone() {
            self.make(&desk);
            self.set_fault(&desk, json!(false));
        }
    }

    fn post(&mut self, desk: &Name) {
        self.make(desk);
        let (first, are_alike, alike) = (self.jobs.len(), self.random.bool(), self.random.u64(..));
        let plans = Vec::from_iter((first..first + self.random.usize(1..6)).map(|number| {
            let mut random = if are_alike { Rng::with_seed(alike) } else { self.random.fork() };
            json!({
                "number": number, "far": self.far, "ms": random.choice([0, 50, 500, 3_000]),
                "to": random.choice(&self.desks).filter(|to| *to != desk),
                "name": random.choice(["work", "work", "rare_work"]),
                "wait": random.choice(["none", "lock", "read", "sleep", "hold"]),
                "is_frail": self.random.bool(), "is_named": random.bool(),
            })
        }));
        self.story.extend(plans.iter().map(Json::to_string));
        let is_acknowledged = self.ask(desk, event_op("post", json!(plans), None, None)).is_ok();
        let job = |plan| Job { desk: desk.clone(), plan, is_acknowledged, may_be_cancelled: false };
        self.jobs.extend(plans.into_iter().map(job));
    }

    /// Makes a request that ends some of the desk's timers, unless it is refused.
    fn cancel(&mut self, desk: &Name, op: Op, ends: impl Fn(&Json) -> bool) {
        if matches!(self.ask(desk, op), Ok(_) | Err(Code::Timeout)) {
            for job in self.jobs.iter_mut().filter(|job| job.desk == *desk && job.plan["to"].is_null()) {
                job.may_be_cancelled |= ends(&job.plan);
            }
        }
    }

    fn act(&mut self) {
        let (desk, script) = (self.random.choice(&self.desks).unwrap().clone(), self.random.choice(SCRIPTS).unwrap());
        let (flag, act) = (self.random.bool(), self.random.u8(..40));
        self.story.push(format!("{} act {act}: {desk} {script} {flag}", self.cluster.now() / MS));
        match act {
            0..4 | 11 if self.is_gentle => {}
            0..2 => self.cancel(&desk, Op::Delete, |_| true),
            2..4 => self.cancel(&desk, event_op("vanish", json!(null), None, None), |_| true),
            4 => self.make(&desk),
            5..7 => {
                let op = Op::SetScript { script: script.into(), init: flag };
                self.cancel(&desk, op, |plan| flag || plan["name"] == "rare_work");
            }
            7 if let Some(Job { desk, plan, .. }) = self.jobs.last() => {
                let (desk, plan) = (desk.clone(), plan.clone());
                self.cancel(&desk, event_op("cancel", plan.clone(), None, None), |other| *other == plan);
            }
            8..11 => {
                self.state_version += self.random.u32(..2);
                self.deploy(script, flag || self.is_gentle);
            }
            11 => {
                _ = self.ask(
                    &script_object_id(OPERATOR, script),
                    if flag { Op::Delete } else { forced_op(Wanted::Previous) },
                )
            }
            12..16 => _ = self.ask(&desk, Op::Failed(FailedOp::Retry(None))),
            16..22 => {
                let worst = if self.is_gentle { json!(false) } else { json!("denied") };
                let fault = self.random.choice([json!(false), json!("stale"), json!("stale"), worst]);
                self.set_fault(&desk, fault.unwrap());
            }
            22..24 => self.cluster.fail_over(&desk),
            _ => self.post(&desk),
        }
        let longest = self.random.choice([2 * MS, 100 * MS, 1_500 * MS]).unwrap();
        self.cluster.run_for(self.random.u64(..longest));
    }

    /// Waits until nothing is under way, and gives what is then listed.
    fn settle(&mut self) -> Counts {
        let is_idle = |cluster: &Cluster| {
            let mut gauges = cluster.nodes().into_iter().map(|node| cluster.host(node).status().unwrap().gauges);
            cluster.is_ready()
                && gauges.all(|it| it.timers + it.waiting_deliveries + it.suspended_handlers + it.queued_messages == 0)
        };
        assert!(self.cluster.poll_until(300 * SECOND, is_idle), "some work never ends:\n{}", self.story.join("\n"));
        let mut listed = vec![0; self.jobs.len()];
        for desk in self.desks.clone() {
            let Ok(Reply::Failed(list)) = self.ask(&desk, Op::Failed(FailedOp::List)) else { panic!("{desk} is gone") };
            for entry in list.failed.iter().filter(|entry| !entry.had_effect) {
                listed[entry.args.to_json()["number"].as_u64().unwrap() as usize] += 1;
            }
        }
        listed
    }

    /// The numbers of the kept emits with this name.
    fn feed(&mut self, name: &str) -> Vec<usize> {
        let (mut numbers, mut after, mut keys) = (Vec::new(), None, BTreeSet::new());
        loop {
            let reply = self.cluster.call(&feed_id(OPERATOR), KeyedPage::request(after, 100));
            let page = KeyedPage::of(reply.expect("the feed is gone")).unwrap();
            assert!(page.entries.iter().all(|it| keys.insert(it.key.clone())), "two kept emits share a key");
            let named = page.entries.iter().map(|it| &it.entry).filter(|entry| entry.name == name);
            numbers.extend(named.map(|entry| entry.data.to_json().as_u64().unwrap() as usize));
            let Some(last) = page.entries.last() else { return numbers };
            after = Some(last.entry.number);
        }
    }

    fn count_in_feed(&mut self, name: &str) -> Counts {
        let mut counts = vec![0; self.jobs.len()];
        for number in self.feed(name) {
            counts[number] += 1;
        }
        counts
    }

    /// Jobs that take the same way and wait alike run as they were saved, unless they sleep.
    fn check_order(&mut self, seed: u64) {
        let mut latest = BTreeMap::new();
        for number in self.feed("ran") {
            let Job { desk, plan, .. } = &self.jobs[number];
            let way = format!("{desk} {} {}", &plan[if plan["to"].is_null() { "ms" } else { "to" }], plan["wait"]);
            let earlier = latest.insert(way.clone(), number).filter(|_| plan["wait"] != "sleep");
            assert!(
                earlier < Some(number),
                "{}\nseed {seed}: {way}: {number} ran after {earlier:?}",
                self.story.join("\n")
            );
        }
    }

    /// Returns how many are listed.
    fn audit(&mut self, seed: u64) -> usize {
        let (listed, saved, ran) = (self.settle(), self.count_in_feed("saved"), self.count_in_feed("ran"));
        for (at, job) in self.jobs.iter().enumerate() {
            let (saved, ran, listed) = (saved[at], ran[at], listed[at]);
            let is_right = (usize::from(job.is_acknowledged)..=1).contains(&saved)
                && (ran + listed == saved || (ran + listed == 0 && job.may_be_cancelled));
            let (Job { desk, plan, .. }, story) = (job, || self.story.join("\n"));
            assert!(
                is_right,
                "{}\nseed {seed}: {desk}'s {plan} was saved {saved}, run {ran} and listed {listed} times",
                story()
            );
        }
        listed.iter().sum()
    }
}

#[test]
fn each_saved_send_timer_and_emit_runs_once_or_is_listed_or_cancelled() {
    let mut listed = 0;
    for seed in seeds(30) {
        let mut office = Office::new(seed);
        for _ in 0..80 {
            office.act();
        }
        office.mend();
        listed += office.audit(seed);
        if office.is_gentle {
            office.check_order(seed);
        }
        for desk in office.desks.clone() {
            office.ask(&desk, Op::Failed(FailedOp::Retry(None))).unwrap();
        }
        assert_eq!(office.audit(seed), 0, "seed {seed}");
    }
    assert!(listed > 0, "nothing has failed");
}
