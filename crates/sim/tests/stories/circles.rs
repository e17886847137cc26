//! Two shops that call each other are parted, and keep their rivals out, whatever new owner takes them over meanwhile.

use crate::restore::restored;
use crate::world::{World, world};
use lanternfall_model::{MS, Name, SECOND};
use lanternfall_sim::Cluster;
use lanternfall_sim::cluster::{Address, Crash, Fate};
use lanternfall_world::PeerMessage;
use serde_json::json;

const SHOP: &str = r#"
local shop = {}
function shop.order(self, event)
    local smith = self.state.smith
    self.state.orders += 1
    world.call(event.args, "visit", nil, { timeout_ms = 60000 })
    world.call(smith, "forge", nil, { timeout_ms = 60000 })
end
function shop.order_after_a_write(self, event)
    world.write(self.state.smith, { add = { told = 1 } })
    self.state.refused = not pcall(shop.order, self, event)
    if self.state.refused then
        self.state.orders -= 1
    end
end
function shop.visit(self)
    self.state.visits += 1
    world.write(self.state.smith, { add = { told = 1 } })
    self.state.visits += 1
end
function shop.forge(_, event)
    world.trade({ with = event.from, give = { sword = 1 } })
end
function shop.audit(self)
    return { self.state.orders, (world.count(self.id, "sword")) }
end
return shop
"#;

/// Where two orders stand still while their owners change.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Stop {
    /// Both have knocked, and neither has let go.
    Knocks,
    /// One has let go, and the other's call of this name is on its way.
    Call(&'static str),
    /// Both have had an effect, and each one's call waits for the other.
    LaterCalls,
}

const STOPS: [Stop; 4] = [Stop::Knocks, Stop::Call("\"visit\""), Stop::Call("\"forge\""), Stop::LaterCalls];

fn ordering_until(stop: Stop) -> (Cluster, [Name; 2]) {
    let mut cluster = world();
    cluster.deploy("orders", SHOP).unwrap();
    let (smith, shops) = (cluster.id_on(3, "smith"), [cluster.id_on(1, "east"), cluster.id_on(2, "west")]);
    cluster.create(&smith, Some("orders"), json!({}), &[("sword", 2)]).unwrap();
    for id in &shops {
        cluster.create(id, Some("orders"), json!({ "orders": 0, "visits": 0, "smith": smith }), &[]).unwrap();
    }
    // Neither shop gets further before the other has its gate.
    cluster.hold(|message| matches!(message, PeerMessage::Knock(_) | PeerMessage::Letters(_)));
    let handler = if stop == Stop::LaterCalls { "order_after_a_write" } else { "order" };
    cluster.begin_event(&shops[0], handler, json!(shops[1]));
    cluster.begin_event(&shops[1], handler, json!(shops[0]));
    cluster.run_for(50 * MS);
    cluster.steer(move |message| match (message, stop) {
        (PeerMessage::Letters(it), Stop::Call(name)) if format!("{:?}", it.letters).contains(name) => Fate::Hold,
        (PeerMessage::Tracer { .. }, Stop::Knocks | Stop::LaterCalls) => Fate::Hold,
        _ => Fate::Pass,
    });
    cluster.release_held();
    cluster.run_for(100 * MS);
    let counted = match stop {
        Stop::Knocks => 0,
        Stop::Call(_) => 1,
        Stop::LaterCalls => 2,
    };
    assert_eq!(shops.iter().filter(|id| cluster.field(id, "orders") == 1).count(), counted, "{stop:?}");
    (cluster, shops)
}

/// A rival that comes at once must see no order without its sword, long before any call times out. Returns how many
/// orders have been served.
fn served(cluster: &mut Cluster, shops: &[Name; 2]) -> u64 {
    let audits = shops.each_ref().map(|id| cluster.begin_event(id, "audit", json!(null)));
    cluster.run_for(300 * MS);
    cluster.let_go();
    cluster.run_for(3 * SECOND);
    for audit in audits {
        let seen = cluster.wait_for_result(audit).unwrap();
        assert_eq!(seen[0], seen[1]);
    }
    let swords = shops.each_ref().map(|id| cluster.count(id, "sword"));
    for (at, id) in shops.iter().enumerate() {
        assert_eq!(
            (cluster.field(id, "orders"), cluster.field(id, "visits")),
            (json!(swords[at]), json!(2 * swords[1 - at]))
        );
    }
    swords.iter().sum()
}

/// Of two later calls, one is refused.
fn assert_parted(cluster: &mut Cluster, shops: &[Name; 2], stop: Stop) {
    let served = served(cluster, shops);
    let refused = shops.iter().filter(|id| cluster.field(id, "refused") == true).count();
    assert_eq!((served, refused), if stop == Stop::LaterCalls { (1, 1) } else { (2, 0) }, "{stop:?}");
}

#[test]
fn a_circle_is_parted_once_its_messages_arrive() {
    for stop in STOPS {
        let (mut cluster, shops) = ordering_until(stop);
        assert_parted(&mut cluster, &shops, stop);
    }
}

#[test]
fn a_circle_is_parted_after_both_owners_crash() {
    for stop in STOPS {
        let (mut cluster, shops) = ordering_until(stop);
        for node in [1, 2] {
            cluster.crash(node, Crash::PowerLoss);
            cluster.run_for(SECOND);
            cluster.start(node);
            cluster.run_for(SECOND);
        }
        assert_parted(&mut cluster, &shops, stop);
    }
}

#[test]
fn a_circle_is_parted_after_a_split() {
    for stop in STOPS {
        let (mut cluster, shops) = ordering_until(stop);
        cluster.join_five();
        assert!(cluster.poll_until(40 * SECOND, |cluster| cluster.map().shards.len() == 10));
        assert_parted(&mut cluster, &shops, stop);
    }
}

#[test]
fn a_circle_is_parted_after_a_restore() {
    for stop in STOPS {
        let (mut cluster, shops) = ordering_until(stop);
        // An order that still knocks has had no effect, so no backup has it.
        assert_eq!(served(&mut restored(&mut cluster), &shops), u64::from(stop != Stop::Knocks), "{stop:?}");
    }
}

#[test]
fn a_knock_is_answered_by_a_node_that_has_missed_the_news_of_its_callers_owner() {
    for target_node in 2..=5 {
        let mut cluster = world();
        cluster.deploy("orders", SHOP).unwrap();
        let (shop, target) = (cluster.id_on(1, "east"), cluster.id_on(target_node, "west"));
        for id in [&shop, &target] {
            let state = json!({ "orders": 0, "visits": 0, "smith": target });
            cluster.create(id, Some("orders"), state, &[("sword", 1)]).unwrap();
        }
        cluster.intercept(move |packet| match packet.peer_message() {
            Some(PeerMessage::TookOver { .. }) if packet.to == Address::Node(target_node) => Fate::Drop,
            _ => Fate::Pass,
        });
        cluster.crash(1, Crash::PowerLoss);
        cluster.run_for(2 * SECOND);
        let began = cluster.now();
        cluster.event(&shop, "order", json!(target)).unwrap();
        assert!(cluster.now() - began < SECOND, "node {target_node}");
    }
}

const RING: &str = r#"
local shop = {}
function shop.note() end
function shop.hop(self, event)
    local args, sales = event.args, self.state.sales
    local to = table.remove(args.path, 1)
    if to then
        world.call(to, #args.path == 0 and args.last or "hop", args)
    else
        world.write(args.log, { add = { notes = 1 } })
    end
    self.state.sales = sales + 1
end
function shop.buy(self, event)
    self.state.paid += 1
    world.sleep(event.args.ms, { hold = false })
    local sales = self.state.sales
    world.call(table.remove(event.args.path, 1), "hop", event.args)
    self.state.sales = sales + 1
end
return shop
"#;

/// Gives a log, and six shops.
fn shops_for_rings() -> (Cluster, Name, Vec<Name>) {
    let mut cluster = world();
    cluster.deploy("ring", RING).unwrap();
    let log = cluster.id_on(1, "log");
    let shops = Vec::from_iter((0..6).map(|it| cluster.id_on(1 + it % 4, &format!("shop{it}"))));
    for id in shops.iter().chain([&log]) {
        cluster.create(id, Some("ring"), json!({ "paid": 0, "sales": 0 }), &[]).unwrap();
    }
    (cluster, log, shops)
}

#[test]
fn two_callees_that_need_each_others_callers_are_parted_at_once_and_served_if_they_can_pass() {
    for (last, conflicts) in [("note", 0), ("hop", 1)] {
        let (mut cluster, log, shops) = shops_for_rings();
        cluster.hold(|message| matches!(message, PeerMessage::Letters(_)));
        let sales = [(0, 2), (2, 0)].map(|(own, other)| {
            let args = json!({ "path": [shops[1], shops[other]], "log": log, "ms": 1, "last": last });
            cluster.begin_event(&shops[own], "buy", args)
        });
        cluster.run_for(50 * MS);
        cluster.stop_intercepting();
        cluster.release_held();
        cluster.run_for(200 * MS);
        let errors = Vec::from_iter(sales.iter().filter_map(|sale| cluster.outcome(*sale).unwrap().clone().err()));
        assert!(errors.len() == conflicts && errors.iter().all(|it| it.message.contains("circle")), "{errors:?}");
    }
}

#[test]
fn a_crowd_of_paid_calls_in_rings_meets_no_error_but_that_of_a_circle() {
    let ((mut cluster, log, mut shops), random) = (shops_for_rings(), &mut fastrand::Rng::with_seed(2));
    let (mut open, mut left) = (Vec::new(), 300);
    while left > 0 || !open.is_empty() {
        while open.len() < 24 && left > 0 {
            random.shuffle(&mut shops);
            let args = json!({ "path": shops[1..random.usize(2..=4)], "log": log, "ms": random.u64(1..20) });
            open.push(cluster.begin_event(&shops[0], "buy", args));
            left -= 1;
        }
        cluster.run_for(5 * MS);
        for sale in open.extract_if(.., |sale| cluster.outcome(*sale).is_some()) {
            let error = cluster.outcome(sale).unwrap().as_ref().err();
            assert!(error.is_none_or(|it| it.message.contains("in a circle of calls")), "{error:?}");
        }
    }
}

/// Bug 4708. The gate's holder knocks at `west`, whose holder's call waits for a lock, whose holder waits for the gate.
#[test]
fn a_locks_holder_passes_the_line_to_part_a_circle() {
    let source = "local function note(self, what) self.state.trail ..= what; return world.now() end
        return {
            early = function(self) world.sleep(300, { hold = false }); return note(self, 'early ') end,
            lock = function(self) world.lock('till'); world.sleep(400, { hold = false }); return note(self, 'locker ') end,
            queue = function() world.lock('till') end,
            call = function(self, event) self.state.calls += 1; world.call(event.args.id, event.args.name); self.state.calls += 1 end,
            visit = function(self) world.write(self.id, { add = { calls = 1 } }) end,
        }";
    let mut cluster = world();
    cluster.deploy("till", source).unwrap();
    let [east, west] = [cluster.id_on(1, "east"), cluster.id_on(2, "west")];
    for id in [&east, &west] {
        cluster.create(id, Some("till"), json!({ "calls": 0, "trail": "" }), &[]).unwrap();
    }
    let events = [
        (&east, "early", json!(null)),
        (&east, "lock", json!(null)),
        (&west, "call", json!({ "id": east, "name": "queue" })),
        (&east, "call", json!({ "id": west, "name": "visit" })),
    ];
    let requests = events.map(|(id, name, args)| {
        cluster.run_for(20 * MS);
        cluster.begin_event(id, name, args)
    });
    requests.into_iter().for_each(|request| drop(cluster.wait(request).unwrap()));
    assert_eq!(cluster.field(&east, "trail"), "locker early ");
}
