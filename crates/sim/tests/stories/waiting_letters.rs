//! Under overload a script's write or call waits for room, and new work is refused in its place.

use crate::strangers::{Plaza, event, made_by};
use crate::world::{World, world_of};
use lanternfall_client::Call;
use lanternfall_model::limits::Capacities;
use lanternfall_model::protocol::Op;
use lanternfall_model::{Code, MS, Name, SECOND, format_name, region_of};
use lanternfall_sim::cluster::RequestId;
use lanternfall_sim::{Cluster, Setup};
use serde_json::json;

const STALL: &str = r#"return {
    buy = function(self, event)
        world.call(event.args.depot, "deliver", event.args.steps, { timeout_ms = event.args.timeout_ms })
    end,
    deliver = function(self, event) for _ = 1, event.args do end self.state.delivered += 1 end,
    post = function(_, event) world.send(event.args, "deliver", 1); return world.call(event.args, "tally") end,
    tally = function(self) return self.state.delivered end,
    ask = function(self, event) self.state.asked += 1; self.state.asked += world.call(event.args, "ask_back") end,
    ask_back = function(_, event) world.call(event.from, "deliver", 1); return 0 end,
}"#;

fn stall(cluster: &mut Cluster, creator: &str, id: Name) -> Name {
    cluster.call(&id, Op::Create(Box::new(made_by(creator, "stall", json!({ "asked": 0, "delivered": 0 }))))).unwrap();
    id
}

fn stall_on(cluster: &mut Cluster, node: u32, creator: &str, name: &str) -> Name {
    stall(cluster, creator, format_name!("{}:main", cluster.id_on(node as _, name)))
}

/// How many were served. The others must have been refused before any effect.
fn served(cluster: &mut Cluster, purchases: &[RequestId]) -> usize {
    let errors = Vec::from_iter(purchases.iter().filter_map(|purchase| cluster.wait(*purchase).err()));
    errors.iter().for_each(|error| assert_eq!((error.code, error.had_effect), (Code::Overloaded, false), "{error}"));
    purchases.len() - errors.len()
}

#[test]
fn every_buyer_is_served_while_clients_overload_the_depot() {
    let mut plaza = Plaza::new();
    plaza.cluster.deploy("stall", STALL).unwrap();
    let (lamp, depot) = (plaza.object("ann", "lamp", json!({})), plaza.id("depot"));
    let cluster = &mut plaza.cluster;
    let (depot, seller) = (stall(cluster, "ann", depot), stall_on(cluster, 2, "ann", "fair"));
    let (mut crowd, mut purchases) = (Vec::new(), Vec::new());
    for _ in 0..300 {
        crowd.extend((0..100).map(|_| cluster.submit(0, Call::new(&*lamp, event("work", json!(50_000))))));
        purchases.push(cluster.begin_event(&seller, "buy", json!({ "depot": depot, "steps": 1 })));
        cluster.run_for(10 * MS);
    }
    assert!(served(cluster, &crowd) < crowd.len() * 2 / 3, "the depot was not overloaded");
    let served = served(cluster, &purchases);
    assert_eq!(cluster.field(&depot, "delivered"), served);
    assert!(served > purchases.len() * 3 / 4, "{served} were served");
}

#[test]
fn a_call_follows_its_objects_send_while_clients_overload_the_depot() {
    let mut plaza = Plaza::new();
    plaza.cluster.deploy("stall", STALL).unwrap();
    let (lamp, depot) = (plaza.object("ann", "lamp", json!({})), plaza.id("depot"));
    let cluster = &mut plaza.cluster;
    let (depot, seller) = (stall(cluster, "ann", depot), stall_on(cluster, 2, "ann", "fair"));
    let (mut crowd, mut posts) = (Vec::new(), Vec::new());
    for _ in 0..300 {
        crowd.extend((0..100).map(|_| cluster.submit(0, Call::new(&*lamp, event("work", json!(50_000))))));
        posts.push(cluster.begin_event(&seller, "post", json!(depot)));
        cluster.run_for(10 * MS);
    }
    assert!(served(cluster, &crowd) < crowd.len() * 2 / 3, "the depot was not overloaded");
    assert!(served(cluster, &posts) > posts.len() / 2);
    let mut tallies = Vec::from_iter(posts.iter().filter_map(|post| cluster.wait_for_result(*post).ok()?.as_u64()));
    tallies.sort_unstable();
    assert_eq!(tallies, Vec::from_iter(1..=tallies.len() as u64));
}

#[test]
fn calls_that_overload_their_depots_get_only_their_creators_new_buyers_refused() {
    for depots in [1, 1_000] {
        let mut plaza = Plaza::new();
        plaza.cluster.deploy("stall", STALL).unwrap();
        let (depots, quiet) = (Vec::from_iter((0..depots).map(|n| plaza.id(&format!("depot{n}")))), plaza.id("quiet"));
        let cluster = &mut plaza.cluster;
        depots.iter().for_each(|depot| _ = stall(cluster, "ann", depot.clone()));
        let (quiet, seller) = (stall(cluster, "bob", quiet), stall_on(cluster, 2, "ann", "fair"));
        let neighbour = stall(cluster, "bob", format_name!("{}:neighbour", region_of(&seller)));
        let (mut purchases, mut others) = (Vec::new(), Vec::new());
        for _ in 0..400 {
            for _ in 0..20 {
                let args = json!({ "depot": depots[purchases.len() % depots.len()], "steps": 200_000 });
                purchases.push(cluster.begin_event(&seller, "buy", args));
            }
            others.push(cluster.begin_event(&neighbour, "buy", json!({ "depot": quiet, "steps": 1 })));
            cluster.run_for(10 * MS);
        }
        assert_eq!(served(cluster, &others), others.len());
        let served = served(cluster, &purchases);
        assert!((purchases.len() / 8..purchases.len() * 2 / 3).contains(&served), "{served} were served");
        let delivered = depots.iter().map(|depot| cluster.field(depot, "delivered").as_u64().unwrap()).sum::<u64>();
        assert_eq!(delivered, served as u64);
    }
}

#[test]
fn calls_past_a_guests_share_wait_in_their_outbox_and_calls_back_and_to_other_objects_pass_them() {
    let capacities = Capacities { guest_line: 4, ..Capacities::default() };
    let cluster = &mut world_of(Setup { capacities, step_gap: 4 * MS, ..Setup::new(5, 1) });
    cluster.deploy("stall", STALL).unwrap();
    let (depot, seller) = (stall_on(cluster, 1, "dan", "yard"), stall_on(cluster, 2, "ann", "fair"));
    let [quiet, clerk] = [&depot, &seller].map(|id| stall(cluster, "ann", format_name!("{}:other", region_of(id))));
    let slow = json!({ "depot": depot, "steps": 1_000_000, "timeout_ms": 60_000 });
    let buy =
        |cluster: &mut Cluster| cluster.submit(0, Call::new(&*seller, event("buy", slow.clone())).timeout_ms(60_000));
    let purchases = Vec::from_iter((0..200).map(|_| buy(cluster)));
    cluster.run_for(200 * MS);
    cluster.event(&clerk, "buy", json!({ "depot": quiet, "steps": 1 })).unwrap();
    let late = buy(cluster);
    assert_eq!(served(cluster, &[late]), 0);
    cluster.event(&depot, "ask", json!(clerk)).unwrap();
    assert!(cluster.field(&depot, "delivered").as_u64().unwrap() < 150, "they waited behind the others");
    let served = served(cluster, &purchases);
    cluster.run_for(SECOND);
    assert_eq!((served, cluster.field(&depot, "delivered")), (200, json!(201)));
}
