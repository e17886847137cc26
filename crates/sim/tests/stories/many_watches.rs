//! Watches, listens and lookups of many different objects cost by their sources, and not by their number.

use crate::world::{World, world};
use lanternfall_model::{MS, Name, SECOND, format_name};
use lanternfall_sim::Cluster;
use lanternfall_sim::cluster::{Crash, Fate, create_op, event_op};
use lanternfall_world::{Feed, Listening, PeerMessage};
use serde_json::json;
use std::{cell::Cell, rc::Rc};

const FAN: &str = "return {
    adore = function(_, event)
        for _, id in event.args.ids do world.watch(id, '_see', { max_age_ms = event.args.max_age_ms }) end
    end,
    heed = function(_, event) for _, id in event.args do world.listen(id, 'sang', '_see') end end,
    sing = function() world.emit('sang') end,
    _missed = function(self) self.state.stale += 1 end,
    _see = function(self) self.state.seen += 1 end,
    _watch_lost = function(self, event) self.state[event.args.code] += 1 end,
}";

/// Fans on node 1, who each watch 60 objects of node 3. Only the first of those exists.
fn fans(cluster: &mut Cluster, count: usize, max_age_ms: u32) -> Vec<Name> {
    cluster.deploy("fan", FAN).unwrap();
    let (hall, stage) = (cluster.id_on(1, "hall"), cluster.id_on(3, "stage"));
    cluster.create(&format!("{stage}:0-0"), None, json!({}), &[]).unwrap();
    let ids = Vec::from_iter((0..count).map(|fan| format_name!("{hall}:{fan}")));
    for (fan, id) in ids.iter().enumerate() {
        cluster.create(id, Some("fan"), json!({ "seen": 0, "stale": 0, "not_found": 0 }), &[]).unwrap();
        let idols = Vec::from_iter((0..60).map(|idol| format!("{stage}:{fan}-{idol}")));
        cluster.call(id, event_op("adore", json!({ "ids": idols, "max_age_ms": max_age_ms }), None, None)).unwrap();
    }
    cluster.run_for(2 * SECOND);
    ids
}

fn counts(cluster: &mut Cluster, id: &str) -> [u64; 3] {
    ["seen", "stale", "not_found"].map(|field| cluster.field(id, field).as_u64().unwrap())
}

#[test]
fn watches_whose_beacons_are_lost_keep_their_bound_with_a_few_questions() {
    let mut cluster = world();
    let fans = fans(&mut cluster, 20, 250);
    let questions = Rc::new(Cell::new(0));
    let counted = questions.clone();
    cluster.steer(move |message| {
        counted.set(counted.get() + usize::from(matches!(message, PeerMessage::Fetch(_) | PeerMessage::Subscribe(_))));
        Fate::Pass
    });
    cluster.network.loses_beacons = true;
    cluster.run_for(5 * SECOND);
    assert!((10..100).contains(&questions.get()), "{} questions", questions.get());
    assert_eq!(counts(&mut cluster, &fans[0]), [1, 0, 59]);
}

#[test]
fn a_new_owners_subscriptions_go_a_window_at_a_time() {
    let mut cluster = world();
    let fans = fans(&mut cluster, 150, 60_000);
    let asked = Rc::new(Cell::new(0));
    let counted = asked.clone();
    cluster.steer(move |message| match message {
        PeerMessage::Subscribe(subscribe) => {
            counted.set(counted.get() + subscribe.changes.len());
            Fate::Pass
        }
        PeerMessage::Feed(Feed::First { .. }) => Fate::Stall,
        _ => Fate::Pass,
    });
    cluster.crash(1, Crash::Kill);
    assert!(cluster.poll_until(SECOND, |_| asked.get() > 0));
    cluster.run_for(300 * MS);
    let window = cluster.setup.capacities.due_per_step;
    assert!((window / 4..=window + 10).contains(&asked.get()), "{} of 9,000 were asked for", asked.get());
    cluster.let_go();
    assert!(cluster.total(|it| it.fetches) < 100);
    assert_eq!(counts(&mut cluster, &fans[0]), [1, 0, 59]);
}

#[test]
fn subscriptions_that_are_lost_again_and_again_go_one_at_a_time() {
    let mut cluster = world();
    let fans = fans(&mut cluster, 20, 60_000);
    let asked = Rc::new(Cell::new(0));
    let counted = asked.clone();
    cluster.steer(move |message| match message {
        PeerMessage::Subscribe(subscribe) => {
            counted.set(counted.get() + subscribe.changes.len());
            Fate::Drop
        }
        _ => Fate::Pass,
    });
    cluster.crash(1, Crash::Kill);
    cluster.run_for(3 * SECOND);
    assert!((1_200..2_400).contains(&asked.get()), "{} questions for 1,200 watches", asked.get());
    cluster.stop_intercepting();
    cluster.run_for(2 * SECOND);
    let seen = counts(&mut cluster, &fans[0])[0];
    let stage = cluster.id_on(3, "stage");
    cluster.call(&format!("{stage}:0-0"), lanternfall_model::protocol::Op::Delete).unwrap();
    cluster.create(&format!("{stage}:0-0"), None, json!({}), &[]).unwrap();
    cluster.run_for(SECOND);
    assert_eq!(counts(&mut cluster, &fans[0])[0], seen + 1);
}

#[test]
fn a_watch_is_told_of_a_loss_whenever_its_bound_runs_out() {
    let mut cluster = world();
    cluster.deploy("fan", FAN).unwrap();
    let fan = cluster.id_on(1, "fan");
    cluster.create(&fan, Some("fan"), json!({ "seen": 0, "stale": 0, "not_found": 0 }), &[]).unwrap();
    let idol = cluster.object_on(3, "idol", &[]);
    cluster.event(&fan, "adore", json!({ "ids": [idol], "max_age_ms": 500 })).unwrap();
    for outages in 1..=100 {
        cluster.run_for(SECOND + 7 * MS);
        cluster.steer(|message| if matches!(message, PeerMessage::Feed(_)) { Fate::Stall } else { Fate::Pass });
        cluster.run_for(700 * MS);
        assert_eq!(counts(&mut cluster, &fan), [outages, outages, 0]);
        cluster.stop_intercepting();
        cluster.release_held();
    }
}

/// 20 fans on node 1, who each listen to 60 objects of node 3. Returns the last fan, and the one of its idols that exists.
fn listeners(cluster: &mut Cluster) -> (Name, String) {
    cluster.deploy("fan", FAN).unwrap();
    let (hall, stage) = (cluster.id_on(1, "hall"), cluster.id_on(3, "stage"));
    for fan in 0..20 {
        let id = format!("{hall}:{fan}");
        cluster.create(&id, Some("fan"), json!({ "seen": 0, "stale": 0, "not_found": 0 }), &[]).unwrap();
        cluster.event(&id, "heed", json!(Vec::from_iter((0..60).map(|idol| format!("{stage}:{fan}-{idol}"))))).unwrap();
    }
    let idol = format!("{stage}:19-59");
    cluster.create(&idol, Some("fan"), json!({}), &[]).unwrap();
    cluster.run_for(5 * SECOND);
    (format_name!("{hall}:19"), idol)
}

#[test]
fn idle_listens_are_renewed_a_few_at_a_time_and_none_lapses() {
    let mut cluster = world();
    let (fan, idol) = listeners(&mut cluster);
    let asked = Rc::new(Cell::new(0));
    let counted = asked.clone();
    cluster.steer(move |message| {
        if let PeerMessage::Listening(message) = message
            && let Listening::Ask { topics, .. } | Listening::Renew { topics, .. } = &**message
        {
            counted.set(counted.get() + topics.len());
        }
        Fate::Pass
    });
    // More than a whole round.
    for _ in 0..10 {
        cluster.run_for(10 * SECOND);
        cluster.event(&idol, "sing", json!(null)).unwrap();
    }
    cluster.run_for(SECOND);
    assert!((1_200..2_000).contains(&asked.get()), "{} topics were asked for", asked.get());
    assert_eq!(counts(&mut cluster, &fan), [10, 0, 0]);
}

#[test]
fn one_of_many_listeners_soon_hears_of_a_lost_emit_and_of_having_been_forgotten() {
    let mut cluster = world();
    let (fan, idol) = listeners(&mut cluster);
    cluster.steer(|message| match message {
        PeerMessage::Listening(message) if matches!(**message, Listening::Emit { .. }) => Fate::Drop,
        _ => Fate::Pass,
    });
    cluster.event(&idol, "sing", json!(null)).unwrap();
    cluster.run_for(2_500 * MS);
    assert_eq!(counts(&mut cluster, &fan), [0, 1, 0]);

    cluster.steer(|message| if matches!(message, PeerMessage::Listening(_)) { Fate::Stall } else { Fate::Pass });
    cluster.run_for(15 * SECOND);
    cluster.let_go();
    cluster.run_for(2 * SECOND);
    cluster.event(&idol, "sing", json!(null)).unwrap();
    cluster.run_for(100 * MS);
    assert_eq!(counts(&mut cluster, &fan), [1, 61, 0]);
}

#[test]
fn many_lookups_ask_a_late_home_again_only_a_few_at_a_time() {
    let mut cluster = world();
    let (hall, asked) = (cluster.id_on(1, "hall"), Rc::new(Cell::new(0)));
    let counted = asked.clone();
    cluster.steer(move |message| match message {
        PeerMessage::WantCopy(_) => {
            counted.set(counted.get() + 1);
            Fate::Pass
        }
        PeerMessage::EnrolledCopyAnswer { .. } | PeerMessage::Fetched { .. } => Fate::Stall,
        _ => Fate::Pass,
    });
    for number in 0..500 {
        cluster.begin(&format!("{hall}:{number}"), create_op(Some(&format!("script{number}")), json!({}), &[]));
    }
    cluster.run_for(200 * MS);
    let first = asked.get();
    cluster.run_for(1_700 * MS);
    assert!(first > 1_000 && asked.get() < 2 * first, "{first} questions, and then {} in all", asked.get());
}

#[test]
fn a_failovers_gaps_are_told_a_few_at_a_time() {
    let mut cluster = world();
    let (fan, _) = listeners(&mut cluster);
    cluster.crash(3, Crash::Kill);
    let mut most_at_once = 0;
    for _ in 0..20_000 {
        let before = cluster.total(|it| it.handlers_run);
        cluster.run_for(MS / 10);
        most_at_once = most_at_once.max(cluster.total(|it| it.handlers_run) - before);
    }
    assert!(most_at_once < 50, "{most_at_once} of 1,200 gaps were told at once");
    assert_eq!(counts(&mut cluster, &fan), [0, 60, 0]);
}
