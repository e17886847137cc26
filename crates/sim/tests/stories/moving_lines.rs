//! Word that a line moves reaches a call that still knocks, and one that has joined a running key.

use crate::half_done::half_done;
use crate::world::{World, world};
use lanternfall_model::{Code, MS, SECOND};
use lanternfall_sim::Cluster;
use lanternfall_world::PeerMessage;
use serde_json::json;

const SOURCE: &str = "
local function pay(self) self.state.paid = true world.sleep(10, { hold = true }) end
local function finish(self) world.write('town:sheet', { add = { sales = 1 } }) self.state.is_done = true end
return {
    stamp = function(self, event) self.state.is_stamping = true world.sleep(event.args or 300, { hold = true }) end,
    audit = function(self) self.state.is_audited = true world.call('books:stamp', 'stamp', nil, { timeout_ms = 20000 }) finish(self) end,
    book = function(self) self.state.is_booked = true world.write('town:sheet', { add = { entries = 1 } }) end,
    relay = function(self) self.state.is_busy = true world.call('town:bank', 'book') finish(self) end,
    pass_on = function(self) self.state.is_busy = true world.call('books:stamp', 'stamp', nil, { hold = false }) end,

    after_a_sleep = function(self) self.state.paid = true world.sleep(10) world.call('town:bank', 'book') finish(self) end,
    by_a_clerk = function(self) pay(self) world.call('mall:clerk', 'relay') finish(self) end,
    with_pcall = function(self)
        self.state.paid = true
        world.sleep(10)
        return select(2, pcall(world.call, 'town:bank', 'book')).code
    end,
    by_its_clerk = function(self, event)
        pay(self)
        if event.args.tries_twice then pcall(world.call, event.args.clerk, 'pass_on', nil, { key = 'k', timeout_ms = 200 }) end
        world.call(event.args.clerk, 'pass_on', nil, { key = if event.args.tries_twice then 'k' else nil })
        finish(self)
    end,
}";

fn town() -> Cluster {
    let mut cluster = world();
    cluster.deploy("desk", SOURCE).unwrap();
    for id in ["books:stamp", "town:bank", "town:sheet", "mall:clerk", "mall:shop"] {
        cluster.create(id, Some("desk"), json!({}), &[]).unwrap();
    }
    cluster
}

/// The bank's holder waits for five seconds, behind so many stamps.
fn town_with_a_held_bank(stamps: u64) -> Cluster {
    let mut cluster = town();
    for _ in 0..stamps {
        let stamp = lanternfall_sim::cluster::event_op("stamp", json!(5_000 / stamps), None, None);
        cluster.submit(0, lanternfall_client::Call::new("books:stamp", stamp).timeout_ms(30_000));
    }
    cluster.run_for(100 * MS);
    cluster.begin_event("town:bank", "audit", json!(null));
    cluster.run_for(300 * MS);
    cluster
}

#[test]
fn a_paid_handlers_knock_outlasts_a_line_for_as_long_as_it_hears_that_it_moves() {
    for way in ["after_a_sleep", "by_a_clerk"] {
        for (stamps, is_moving) in [(16, true), (1, true), (16, false)] {
            let mut cluster = town_with_a_held_bank(stamps);
            if !is_moving {
                cluster.hold(|it| matches!(it, PeerMessage::KnockQueued { .. }));
            }
            cluster.begin_event("mall:shop", way, json!(null));
            cluster.run_for(3 * SECOND);
            assert_eq!(half_done(&mut cluster, "mall:shop").is_empty(), is_moving, "{way}");
            cluster.run_for(5 * SECOND);
            assert_eq!(cluster.field("mall:shop", "is_done") == true, is_moving, "{way}");
        }
    }
}

#[test]
fn a_knock_whose_timeout_is_caught_gets_that_on_time() {
    let mut cluster = town_with_a_held_bank(16);
    let began = cluster.now();
    assert_eq!(cluster.event("mall:shop", "with_pcall", json!(null)), Ok(json!(Code::Timeout.as_str())));
    assert!(cluster.now() < began + 2_100 * MS);
}

#[test]
fn a_call_that_has_joined_its_key_outlasts_a_line_that_moves() {
    for tries_twice in [true, false] {
        let mut cluster = town();
        let ids = |n| [format!("mall:shop{n}"), format!("town:clerk{n}")];
        for id in (0..20).flat_map(ids) {
            cluster.create(&id, Some("desk"), json!({}), &[]).unwrap();
        }
        for [shop, clerk] in (0..20).map(ids) {
            cluster.begin_event(&shop, "by_its_clerk", json!({ "clerk": clerk, "tries_twice": tries_twice }));
        }
        cluster.run_for(700 * MS);
        if !tries_twice {
            cluster = crate::restore::restored(&mut cluster);
        }
        cluster.run_for(10 * SECOND);
        assert_eq!(cluster.field("town:sheet", "sales"), 20, "tries twice: {tries_twice}");
    }
}
