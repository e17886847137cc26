//! A node has one budget of memory, over all its shards.

use crate::strangers::made_by;
use lanternfall_client::Call;
use lanternfall_model::protocol::{Op, Outcome};
use lanternfall_model::{Code, MS, Name, Principal, Role, SECOND, format_name};
use lanternfall_sim::cluster::{Cluster, Setup, create_op, event_op};
use lanternfall_world::Resources;
use serde_json::json;

const MEMORY: u64 = 4_000_000;
const HOARD: &str = "local hoard = {}
function hoard._later() end
function hoard.grow(self, event)
    for index = 1, 4 do
        world.after(1e9, '_later', nil, { id = event.args * 10 + index })
    end
end
function hoard.ask(self, event)
    return world.call(self.id .. '-heap', 'grow', event.args)
end
function hoard.pay(self, event)
    world.write(self.id .. '-heap', { add = { paid = 1 } })
    hoard.grow(self, event)
end
function hoard.follow(self, event)
    for friend = 1, 8 do
        world.watch(`player-{event.args * 8 + friend}`, '_later')
    end
end
return hoard";

/// Four small nodes, and one of `greedy`'s hoards in each shard.
fn hoards() -> (Cluster, Vec<Name>) {
    let mut cluster = Cluster::ready(Setup::new(4, 4));
    cluster.deploy("hoard", HOARD).unwrap();
    cluster.set_resources(Resources { memory_bytes: MEMORY, ..Resources::default() });
    let region_in = |shard| (0..).map(|it| format_name!("r{it}")).find(|it| cluster.map().shard_of(it).id == shard);
    let ids = Vec::from_iter((0..16).map(|shard| format_name!("{}:hoard", region_in(shard).unwrap())));
    for id in ids.iter().flat_map(|id| [id.clone(), format_name!("{id}-heap")]) {
        cluster.call(&id, Op::Create(Box::new(made_by("greedy", "hoard", json!({ "paid": 0 }))))).unwrap();
    }
    (cluster, ids)
}

/// Sends the event to all hoards, until each refuses it.
fn fill(cluster: &mut Cluster, ids: &[Name], event: &str) {
    for round in 0..1_000 {
        let sent = Vec::from_iter(ids.iter().map(|id| cluster.begin(id, event_op(event, json!(round), None, None))));
        cluster.run_for(20 * MS);
        let errors = Vec::from_iter(sent.into_iter().filter_map(|request| cluster.wait(request).err()));
        assert!(errors.iter().all(|error| error.code == Code::Limit), "{errors:?}");
        if errors.len() == ids.len() {
            return;
        }
    }
    panic!("{event} was never refused");
}

fn make(cluster: &mut Cluster, client: usize, id: Name) -> Outcome {
    let request = cluster.submit(client, Call::new(id, create_op(None, json!({ "text": "x".repeat(2_000) }), &[])));
    cluster.wait(request)
}

/// Bug 11104.
#[test]
fn one_creator_leaves_room_for_others_and_for_players_however_it_grows() {
    for event in ["grow", "ask", "pay"] {
        let (mut cluster, ids) = hoards();
        fill(&mut cluster, &ids, event);
        cluster.run_for(SECOND);
        let honest = cluster.add_client(Principal::new(Role::Creator, "honest".into()), false);
        for id in ids.iter().flat_map(|id| (0..8).map(move |number| format_name!("{id}-{number}"))) {
            make(&mut cluster, honest, id).unwrap_or_else(|error| panic!("after {event}: {error}"));
        }
        for number in 0..300 {
            make(&mut cluster, 0, format_name!("player{number}"))
                .unwrap_or_else(|error| panic!("after {event}: {error}"));
        }
    }
}

#[test]
fn a_creator_that_has_filled_its_reserve_is_refused_before_its_handlers_pay() {
    let (mut cluster, ids) = hoards();
    fill(&mut cluster, &ids, "pay");
    let paid =
        ids.iter().map(|id| cluster.get(&format!("{id}-heap")).unwrap().state.to_json()["paid"].as_u64().unwrap());
    let paid: u64 = paid.sum();
    let timers: u64 = (1..=4).map(|node| cluster.host(node).status().unwrap().gauges.timers).sum();
    assert_eq!(timers, 4 * paid);
}

/// Bug 11102.
#[test]
fn each_watched_object_counts_beside_its_watch() {
    let (mut cluster, ids) = hoards();
    let held = |cluster: &Cluster| (1..=4).map(|it| cluster.host(it).status().unwrap().gauges.shard_bytes).sum::<u64>();
    let mut cost_of = |id: &str| {
        let before = held(&cluster);
        cluster.event(id, "follow", json!(1)).unwrap();
        (held(&cluster) - before) / 8
    };
    let [first, second] = [ids[0].to_string(), format!("{}-heap", ids[0])].map(|id| cost_of(&id));
    assert!(first >= 2_000 && second < 1_000, "{first} and {second} bytes");
}
