//! A client that begins to follow an object while one of its turns is being saved.

use crate::world::{World, world_of};
use lanternfall_client::session::Event;
use lanternfall_model::{MS, Micros, Principal, SECOND};
use lanternfall_sim::cluster::{Crash, Setup};
use serde_json::json;

fn shown_and_heard(events: &[(Micros, Event)]) -> (Vec<u64>, Vec<u64>) {
    let (mut shown, mut heard) = (Vec::new(), Vec::new());
    for (_, event) in events {
        match event {
            Event::View { object: Some(view), .. } => shown.push(view.state.to_json()["n"].as_u64().unwrap()),
            Event::Emit { data, .. } => heard.push(data.to_json().as_u64().unwrap()),
            other => panic!("{other:?}"),
        }
    }
    (shown, heard)
}

#[test]
fn a_follower_that_sees_a_turn_happen_gets_its_emit() {
    for after_ms in (0..30).step_by(2) {
        let mut cluster = world_of(Setup { disk_delay: 10 * MS, ..Setup::new(5, 1) });
        let source = "return { ring = function(self) self.state.n += 1; world.emit('rang', self.state.n) end }";
        cluster.deploy("bell", source).unwrap();
        cluster.create("bell", Some("bell"), json!({ "n": 0 }), &[]).unwrap();
        let follower = cluster.add_client(Principal::operator(), false);
        cluster.run_for(200 * MS);
        for ms in 0..40 {
            if ms % 4 == 0 {
                cluster.begin_event("bell", "ring", json!(null));
            }
            if ms == after_ms {
                cluster.follow(follower, "bell");
            }
            cluster.run_for(MS);
        }
        cluster.run_for(SECOND);
        let (shown, heard) = shown_and_heard(cluster.followed(follower));
        assert_eq!(shown.last(), Some(&10));
        assert!((shown[0] + 1..=10).all(|n| heard.contains(&n)), "it was shown {shown:?}, and heard {heard:?}");
    }
}

#[test]
fn a_follower_that_comes_just_after_the_last_has_left_hears_no_gap() {
    for away_ms in 1..12 {
        let mut cluster = world_of(Setup { disk_delay: 20 * MS, ..Setup::new(5, 1) });
        let source = "return { ring = function(self) self.state.n += 1; world.emit('rang', self.state.n) end }";
        cluster.deploy("bell", source).unwrap();
        cluster.create("bell", Some("bell"), json!({ "n": 0 }), &[]).unwrap();
        let [first, second] = [(); 2].map(|()| cluster.add_client(Principal::operator(), false));
        cluster.follow(first, "bell");
        cluster.run_for(200 * MS);
        for ms in 0..40 {
            cluster.begin_event("bell", "ring", json!(null));
            if ms == 10 {
                cluster.unfollow(first, "bell");
            } else if ms == 10 + away_ms {
                cluster.follow(second, "bell");
            }
            cluster.run_for(MS);
        }
        cluster.run_for(SECOND);
        let (_, heard) = shown_and_heard(cluster.followed(second));
        assert_eq!(heard, Vec::from_iter(heard[0]..=40), "it came {away_ms} ms later");
    }
}

/// Bug 512. The turns between its two joinings have dropped their emits.
#[test]
fn a_follower_that_joins_twice_before_its_first_view_misses_no_emit_after_that_view() {
    for away_ms in 2..12 {
        let mut cluster = world_of(Setup { disk_delay: 20 * MS, ..Setup::new(5, 1) });
        let source = "return { ring = function(self) self.state.n += 1; world.emit('rang', self.state.n) end }";
        cluster.deploy("bell", source).unwrap();
        cluster.create("bell", Some("bell"), json!({ "n": 0 }), &[]).unwrap();
        let follower = cluster.add_client(Principal::operator(), false);
        cluster.run_for(200 * MS);
        for ms in 0..40 {
            cluster.begin_event("bell", "ring", json!(null));
            if ms == 1 || ms == 4 + away_ms {
                cluster.follow(follower, "bell");
            } else if ms == 4 {
                cluster.unfollow(follower, "bell");
            }
            cluster.run_for(MS);
        }
        cluster.run_for(SECOND);
        let (shown, heard) = shown_and_heard(cluster.followed(follower));
        assert!((shown[0] + 1..=40).all(|n| heard.contains(&n)), "it was shown {shown:?}, and heard {heard:?}");
    }
}

#[test]
fn an_emit_that_is_being_saved_reaches_both_an_old_follower_and_one_that_joins() {
    let mut cluster = world_of(Setup { disk_delay: 10 * MS, ..Setup::new(5, 1) });
    let source = "return { ring = function(self) self.state.n += 1; world.emit('rang', self.state.n) end }";
    cluster.deploy("bell", source).unwrap();
    cluster.create("bell", Some("bell"), json!({ "n": 0 }), &[]).unwrap();
    let old = cluster.add_client(Principal::operator(), false);
    cluster.follow(old, "bell");
    cluster.run_for(200 * MS);
    cluster.begin_event("bell", "ring", json!(null));
    cluster.run_for(2 * MS);
    cluster.follow(0, "bell");
    cluster.run_for(SECOND);
    assert_eq!(shown_and_heard(cluster.followed(old)), (vec![0, 1], vec![1]));
    assert_eq!(shown_and_heard(cluster.followed(0)), (vec![1], vec![1]));
    assert!(matches!(cluster.followed(0)[0].1, Event::View { .. }), "a view comes first");
}

#[test]
fn a_follower_is_told_for_as_long_as_no_owner_answers_it() {
    let mut cluster = world_of(Setup::new(5, 1));
    let bell = cluster.object_on(1, "bell", &[]);
    cluster.follow(0, &bell);
    cluster.run_for(SECOND);
    (1..=3).for_each(|node| cluster.pause(node, 20 * SECOND));
    let mut warnings_in = |span| {
        let before = cluster.followed(0).len();
        cluster.run_for(span);
        cluster.followed(0)[before..].iter().filter(|(_, event)| matches!(event, Event::Interrupted { .. })).count()
    };
    assert!([(); 4].map(|()| warnings_in(4 * SECOND)).iter().all(|count| (1..=3).contains(count)), "it looks alive");
    warnings_in(14 * SECOND);
    assert_eq!(warnings_in(10 * SECOND), 0);
}

/// To a new owner, every follower is new.
#[test]
fn an_old_follower_that_sees_a_turn_happen_after_a_failover_gets_its_emit() {
    for seed in 0..8 {
        let mut cluster = world_of(Setup { seed, disk_delay: 10 * MS, ..Setup::new(5, 1) });
        let source = "return {
            _init = function() world.every(10, '_ring') end,
            _ring = function(self) self.state.n += 1; world.emit('rang', self.state.n) end,
        }";
        cluster.deploy("bell", source).unwrap();
        let bell = cluster.id_on(1, "bell");
        cluster.create(&bell, Some("bell"), json!({ "n": 0 }), &[]).unwrap();
        let follower = cluster.add_client(Principal::operator(), false);
        cluster.follow(follower, &bell);
        cluster.run_for(200 * MS);
        cluster.crash(1, Crash::Kill);
        cluster.run_for(2 * SECOND);
        let events = cluster.followed(follower);
        let told = events.iter().rposition(|(_, event)| matches!(event, Event::Interrupted { .. })).unwrap();
        let (shown, heard) = shown_and_heard(&events[told + 1..]);
        assert!(shown.len() > 10, "it was shown only {shown:?}");
        let mut seen = shown[0] + 1..shown[shown.len() - 1];
        assert_eq!(seen.find(|n| !heard.contains(n)), None, "seed {seed}: it was shown {} first", shown[0]);
    }
}
