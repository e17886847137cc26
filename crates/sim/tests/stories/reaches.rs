//! One object, 40 ms from its members, serves crowds whose handlers wait more than once. `bugs/reaches.test.luau` has the rule's cases.

use crate::world::{World, world_of};
use lanternfall_client::Call;
use lanternfall_model::{MS, Micros, Name, SECOND};
use lanternfall_sim::cluster::{Crash, Fate, RequestId, create_op, event_op};
use lanternfall_sim::{Cluster, Setup};
use lanternfall_world::PeerMessage;
use serde_json::json;

const HALL: &str = r#"
local hall, claimed = {}, world.store("claimed")
local function reward(id) world.write(id, { add = { xp = 1 } }) end
function hall.two_writes(self, event) self.state.served += 1; reward(event.avatar); reward(event.args[1]) end
function hall.two_calls(_, event) world.call(event.avatar, "visit"); world.call(event.args[1], "visit") end
function hall.loop_writes(_, event) for _, id in event.args do reward(id) end end
function hall.call_fresh_record(_, event)
    world.call(event.avatar, "visit")
    claimed:set(event.avatar, world.read(event.avatar, { fresh = true }).state.xp)
end
function hall.quote_trade(self, event)
    world.trade({ with = event.avatar, give = { apple = world.call(self.state.manager, "quote") } })
end
function hall.trade_write(_, event) world.trade({ with = event.avatar, give = { apple = 1 } }); reward(event.avatar) end
function hall.all(_, event)
    local jobs = {}
    for at, id in event.args do jobs[at] = function() return world.call(id, "visit") end end
    world.all(jobs)
end
return hall"#;
const MEMBER: &str = "return { visit = function(self) self.state.xp += 1 end, quote = function() return 1 end }";

const EACH_MS: usize = 3;

struct Hall {
    cluster: Cluster,
    id: Name,
    members: Vec<Name>,
    rng: fastrand::Rng,
}

impl Hall {
    fn new(setup: Setup, members: usize) -> Hall {
        let mut cluster = world_of(setup);
        cluster.deploy("hall", HALL).unwrap();
        cluster.deploy("member", MEMBER).unwrap();
        let members = Vec::from_iter((0..members).map(|n| cluster.id_on(2 + n as u32 % 4, &format!("member{n}-"))));
        let id = cluster.id_on(1, "hall");
        cluster
            .create(&id, Some("hall"), json!({ "served": 0, "manager": members[0] }), &[("apple", 1 << 20)])
            .unwrap();
        for some in members.chunks(250) {
            let create = |id: &Name| cluster.begin(id, create_op(Some("member"), json!({ "xp": 0 }), &[]));
            Vec::from_iter(some.iter().map(create)).into_iter().for_each(|request| _ = cluster.wait(request).unwrap());
        }
        (1..5).for_each(|node| cluster.network.slow(&[node], &Vec::from_iter(node + 1..=5), 20 * MS));
        cluster.run_for(SECOND);
        Hall { cluster, id, members, rng: fastrand::Rng::with_seed(1) }
    }

    fn ask(&mut self, shape: &str, avatar: usize, friends: &[usize]) -> RequestId {
        let friends = json!(Vec::from_iter(friends.iter().map(|friend| &self.members[*friend])));
        let op = event_op(shape, friends, Some(&self.members[avatar]), None);
        self.cluster.submit(0, Call::new(self.id.clone(), op).timeout_ms(30_000))
    }

    /// Sends a second's crowd, and returns how long the last of it takes after that.
    fn serve(&mut self, shape: &str, friends: usize, visits: usize) -> Micros {
        let mut requests = Vec::new();
        while requests.len() < visits {
            for _ in 0..EACH_MS {
                let cast = Vec::from_iter((0..=friends).map(|_| self.rng.usize(1..self.members.len())));
                requests.push(self.ask(shape, cast[0], &cast[1..]));
            }
            self.cluster.run_for(MS);
        }
        let since = self.cluster.now();
        requests.into_iter().for_each(|request| _ = self.cluster.wait(request).unwrap());
        self.cluster.now() - since
    }
}

fn serves_a_crowd(shape: &str, friends: usize, members: usize, within: Micros) {
    let took = Hall::new(Setup::new(5, 1), members).serve(shape, friends, 3_000);
    assert!(took <= within, "the crowd's last has taken {} ms", took / MS);
}

#[test]
fn a_count_and_two_writes_serve_a_crowd() {
    serves_a_crowd("two_writes", 1, 3_000, 600 * MS);
}

#[test]
fn two_calls_serve_a_crowd() {
    serves_a_crowd("two_calls", 1, 7_500, 600 * MS);
}

#[test]
fn a_loop_of_four_writes_serves_a_crowd() {
    serves_a_crowd("loop_writes", 4, 15_000, 1_500 * MS);
}

#[test]
fn a_call_a_fresh_read_and_a_record_serve_a_crowd() {
    serves_a_crowd("call_fresh_record", 0, 3_000, 1_000 * MS);
}

#[test]
fn a_quote_and_a_sale_serve_a_crowd() {
    serves_a_crowd("quote_trade", 0, 7_500, 1_000 * MS);
}

#[test]
fn a_sale_and_a_write_serve_a_crowd_with_repeated_buyers() {
    serves_a_crowd("trade_write", 0, 3_000, 1_000 * MS);
}

#[test]
fn calls_in_world_all_serve_a_crowd() {
    serves_a_crowd("all", 4, 3_000, 600 * MS);
}

#[test]
fn each_of_three_thousand_open_handlers_ends_once_after_a_failover() {
    let mut hall = Hall::new(Setup::new(5, 1), 6_000);
    hall.cluster.steer(|message| if let PeerMessage::Receipts { .. } = message { Fate::Hold } else { Fate::Pass });
    let mut requests = Vec::new();
    for number in 0..3_000 {
        requests.push(hall.ask("two_writes", number, &[3_000 + number]));
        hall.cluster.run_for(if number % 10 == 0 { MS } else { 0 });
    }
    hall.cluster.run_for(200 * MS);
    assert_eq!(hall.cluster.field(&hall.id, "served"), json!(3_000), "all are open");
    hall.cluster.crash(1, Crash::PowerLoss);
    hall.cluster.let_go();
    requests.into_iter().for_each(|request| _ = hall.cluster.wait(request).unwrap());
    assert_eq!(hall.cluster.field(&hall.id, "served"), json!(3_000));
    assert!(hall.members.clone().iter().step_by(97).all(|id| hall.cluster.field(id, "xp") == json!(1)));
}

#[test]
fn a_closing_view_waits_for_an_older_handlers_last_write() {
    let source = r#"
        local function add(id, xp) world.write(id, { add = { xp = xp } }) end
        return {
            move = function(_, event) add(event.args[1], -1); add(event.args[2], 1) end,
            audit = function(_, event)
                local first = world.read(event.args[1], { fresh = true }).state.xp
                add(event.args[3], 1)
                if event.args[4] then world.read(event.args[3], { fresh = true }) end
                return first + world.read(event.args[2], { fresh = true }).state.xp
            end,
        }"#;
    for has_other_view in [false, true] {
        let Hall { mut cluster, members, .. } = Hall::new(Setup::new(5, 1), 3);
        cluster.deploy("mover", source).unwrap();
        let mover = cluster.id_on(1, "mover");
        cluster.create(&mover, Some("mover"), json!({}), &[]).unwrap();
        cluster.hold(|message| {
            matches!(message, PeerMessage::Letters(batch) if batch.letters.iter().any(|it| it.1.to.contains("member1-")))
        });
        let args = json!([members[0], members[1], members[2], has_other_view]);
        let moving = cluster.begin_event(&mover, "move", args.clone());
        cluster.run_for(150 * MS);
        let audit = cluster.begin_event(&mover, "audit", args);
        cluster.run_for(400 * MS);
        cluster.let_go();
        assert_eq!(cluster.wait_for_result(audit), Ok(json!(0)));
        cluster.wait(moving).unwrap();
    }
}
