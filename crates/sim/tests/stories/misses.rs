//! Every walk here finds nothing, so each handler that waits twice goes beyond its reach. That must cost only time.

use crate::world::{World, world_of};
use lanternfall_model::limits::Capacities;
use lanternfall_model::{Code, MS, Name, SECOND};
use lanternfall_sim::{Cluster, Setup};
use serde_json::json;

const HALL: &str = r#"
local hall = {}
local function pay(id) world.write(id, { add = { n = 1 } }) end
function hall.double(self, event)
    pay(event.args)
    local total = self.state.total
    pay(event.args)
    self.state.total = 2 * total + 1
    pay(event.args)
end
function hall.relay(_, event) pay(event.args); return world.call("deep:hall", "echo", event.args) end
function hall.echo(_, event) pay(event.args); return "heard" end
function hall.sell(self, event)
    self.state.opened = world.now()
    pay(event.args)
    pay(event.args)
    self.state.total += 1
end
function hall.reset(self) self.state.total, self.state.reset = 100, world.now() end
function hall.stamp(self) self.state.reset = world.now() end
return hall"#;

/// Also gives the hall, and books at several distances from it.
fn hall(count: u32) -> (Cluster, Name, Vec<Name>) {
    let capacities = Capacities { reach_parts: 0, ..Capacities::default() };
    let mut cluster = world_of(Setup { capacities, ..Setup::new(5, 1) });
    cluster.deploy("hall", HALL).unwrap();
    let id = cluster.id_on(1, "hall");
    cluster.create(&id, Some("hall"), json!({ "total": 0 }), &[]).unwrap();
    let books = Vec::from_iter((0..count).map(|at| cluster.object_on(2 + at % 2, &format!("books{at}-"), &[])));
    cluster.network.slow(&[1], &[2], 40 * MS);
    (cluster, id, books)
}

#[test]
fn a_crowd_of_handlers_that_go_beyond_their_reaches_ends_as_if_one_at_a_time() {
    let (mut cluster, hall, books) = hall(12);
    let events = Vec::from_iter(books.iter().map(|id| cluster.begin_event(&hall, "double", json!(id))));
    events.into_iter().for_each(|event| _ = cluster.wait(event).unwrap());
    assert_eq!(cluster.field(&hall, "total"), (1 << books.len()) - 1);
    books.iter().for_each(|id| assert_eq!(cluster.field(id, "n"), 3));
    assert_eq!(cluster.total(|it| it.missed_reaches), 12);
}

#[test]
fn one_that_is_alone_may_call_a_callee_that_no_one_has_asked_about() {
    let (mut cluster, hall, books) = hall(1);
    cluster.create("deep:hall", Some("hall"), json!({}), &[]).unwrap();
    assert_eq!(cluster.event(&hall, "relay", json!(books[0])), Ok(json!("heard")));
}

#[test]
fn only_a_later_handlers_real_use_of_what_was_missed_ends_one() {
    for (later, error, total) in [("stamp", None, 1), ("reset", Some(Code::Conflict), 100)] {
        let (mut cluster, hall, books) = hall(1);
        let sale = cluster.begin_event(&hall, "sell", json!(books[0]));
        cluster.run_for(20 * MS);
        cluster.event(&hall, later, json!(null)).unwrap();
        assert_eq!(cluster.wait(sale).err().map(|error| error.code), error);
        assert_eq!(cluster.field(&hall, "total"), total);
    }
}

#[test]
fn a_failover_at_any_moment_loses_no_update() {
    for after_ms in (10..400).step_by(45) {
        let (mut cluster, hall, books) = hall(4);
        let events = Vec::from_iter(books.iter().map(|id| cluster.begin_event(&hall, "double", json!(id))));
        cluster.run_for(after_ms * MS);
        cluster.fail_over(&hall);
        for outcome in events.into_iter().map(|event| cluster.wait(event)) {
            assert!(outcome.as_ref().err().is_none_or(|error| error.code == Code::Conflict), "{outcome:?}");
        }
        cluster.run_for(SECOND);
        let doublings = books.iter().filter(|id| cluster.field(id, "n") == 3).count();
        assert_eq!(cluster.field(&hall, "total"), (1 << doublings) - 1, "after {after_ms} ms");
    }
}
