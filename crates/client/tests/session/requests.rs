use crate::stage::{ENDLESS, Stage, event};
use lanternfall_client::Call;
use lanternfall_client::session::{Event, Options, unstamped_key};
use lanternfall_model::protocol::*;
use lanternfall_model::*;

fn reliable() -> Stage {
    Stage::new(1, Options::default())
}

/// A stage whose session has already found the owner of `a`.
fn warm() -> Stage {
    let mut stage = reliable();
    stage.submit(event("a", "touch"));
    stage.run(10 * MS);
    stage.sent.clear();
    stage
}

#[test]
fn requests_apply_once_and_in_order_through_loss_failovers_and_splits() {
    for seed in 0..60 {
        let mut stage = Stage::new(seed, Options::default());
        stage.chaos = seed % 25;
        let mut count = 0;
        for _ in 0..1_000 {
            let object = format!("o{}", stage.random(30));
            match stage.random(300) {
                0 => stage.split(&object),
                1..=4 => stage.fail_over(&object),
                5..=8 => {
                    let owner = stage.shard(&object).owner;
                    stage.session.handle_reset(stage.now, |node| node == owner);
                }
                _ => count = stage.submit(event(&object, "touch").timeout_ms(60_000)),
            }
            stage.run(2 * MS);
        }
        stage.chaos = 0;
        stage.run(20 * SECOND);
        assert!((1..=count).all(|tag| stage.outcomes[&tag] == Ok(Reply::Version(tag))), "seed {seed}");
        assert_eq!(stage.applied.len() as u64, count, "seed {seed}");
        let mut last = Map::default();
        assert!(stage.applied.iter().all(|(id, seq)| last.insert(id, seq) < Some(seq)), "seed {seed}");
        assert_eq!(stage.session.deadline(), Micros::MAX, "seed {seed}");
    }
}

#[test]
fn an_idle_session_frees_its_outcomes_and_rests() {
    let mut stage = warm();
    assert_eq!(stage.shard("a").outcomes.len(), 1);
    stage.run(SECOND);
    assert_eq!((stage.shard("a").outcomes.len(), stage.sent.len()), (0, 1));
    assert_eq!(stage.session.deadline(), Micros::MAX);
}

#[test]
fn a_session_in_use_reports_only_to_a_shard_that_it_has_left_for_seconds() {
    let mut stage = warm();
    let ids = (0..).map(|number| format!("o{number}"));
    let other = ids.into_iter().find(|id| stage.map.shard_of(id).id != stage.map.shard_of("a").id).unwrap();
    let use_other_for = |stage: &mut Stage, span: Micros| {
        for _ in 0..span / (100 * MS) {
            stage.submit(event(&other, "touch"));
            stage.run(100 * MS);
        }
        let is_report = |sent: &ToNode| matches!(sent, ToNode::Batch(batch) if batch.requests.is_empty());
        (stage.sent.iter().filter(|(_, sent)| is_report(sent)).count(), stage.shard("a").outcomes.len())
    };
    assert_eq!(use_other_for(&mut stage, 4 * SECOND), (0, 1));
    assert_eq!(use_other_for(&mut stage, 2 * SECOND), (1, 0));
}

#[test]
fn a_new_owner_is_found_within_100_ms_while_the_old_one_is_paused() {
    for outage_ms in (200..900).step_by(13) {
        let mut stage = warm();
        let owner = stage.shard("a").owner;
        stage.paused.insert(owner);
        let tag = stage.submit(event("a", "touch"));
        stage.run(outage_ms * MS);
        stage.fail_over("a");
        stage.run(100 * MS);
        assert_eq!(stage.code(tag), None);
    }
}

#[test]
fn news_of_a_new_owner_spares_the_wait_for_silence() {
    let mut stage = warm();
    let (shard, old_owner) = (stage.map.shard_of("a").id, stage.shard("a").owner);
    stage.paused.insert(old_owner);
    let tag = stage.submit(event("a", "touch"));
    stage.run(10 * MS);
    stage.fail_over("a");
    let node = stage.shard("a").owner;
    stage.tell(node % 5 + 1, ToClient::NewOwner { shard, node, reign: 2, map_version: 1 });
    stage.run(5 * MS);
    assert_eq!(stage.code(tag), None);
    assert!(stage.sent.iter().all(|(to, _)| [old_owner, node].contains(to)), "no member was probed");
}

#[test]
fn an_answer_from_an_older_reign_is_ignored() {
    let mut stage = warm();
    let (shard, old_owner) = (stage.map.shard_of("a").id, stage.shard("a").owner);
    let tag = stage.submit(event("a", ENDLESS));
    stage.fail_over("a");
    stage.run(200 * MS);
    stage
        .tell(old_owner, ToClient::Answers { shard, reign: 1, clock_ms: 0, answers: vec![(2, Ok(Reply::Version(9)))] });
    assert!(!stage.outcomes.contains_key(&tag));
}

#[test]
fn only_a_request_that_was_never_sent_is_refused() {
    let mut stage = warm();
    let owner = stage.shard("a").owner;
    stage.paused.insert(owner);
    let sent = stage.submit(event("a", "touch").timeout_ms(500));
    stage.run(10 * MS);
    stage.session.handle_reset(stage.now, |node| node == owner);
    let held = stage.submit(event("a", "touch").timeout_ms(500));
    stage.run(505 * MS);
    assert_eq!((stage.code(sent), stage.code(held)), (Some(Code::Timeout), Some(Code::Refused)));
    assert_eq!(stage.requests_sent(), 1);
}

#[test]
fn requests_are_kept_back_from_an_owner_that_has_fallen_silent() {
    let mut stage = warm();
    let owner = stage.shard("a").owner;
    stage.paused.insert(owner);
    let sent = stage.submit(event("a", "touch").timeout_ms(500));
    stage.run(310 * MS);
    let held = stage.submit(event("a", "touch").timeout_ms(500));
    stage.run(505 * MS);
    assert_eq!((stage.code(sent), stage.code(held)), (Some(Code::Timeout), Some(Code::Refused)));

    let last = stage.submit(event("a", "touch"));
    stage.paused.clear();
    stage.run(100 * MS);
    assert_eq!(stage.code(last), None);
}

#[test]
fn a_dead_shard_fills_only_its_own_queue() {
    let mut stage = Stage::new(1, Options { in_flight_per_shard: 10, ..Options::default() });
    let owner = stage.shard("a").owner;
    stage.paused.insert(owner);
    let other = (0..).map(|n| format!("o{n}")).find(|id| stage.shard(id).owner != owner).unwrap();
    let tags: Vec<u64> = (0..11).map(|_| stage.submit(event("a", "touch"))).collect();
    let elsewhere = stage.submit(event(&other, "touch"));
    stage.run(10 * MS);
    assert_eq!((stage.code(tags[10]), stage.code(elsewhere), stage.outcomes.len()), (Some(Code::Overloaded), None, 2));
}

#[test]
fn long_running_handlers_cause_no_storm() {
    let mut stage = warm();
    for _ in 0..10_000 {
        stage.submit(event("a", ENDLESS).timeout_ms(10_000));
    }
    stage.run(3 * SECOND);
    assert!(stage.requests_sent() == 10_000 && stage.sent.len() < 300, "{} messages", stage.sent.len());
}

#[test]
fn a_request_after_long_idleness_does_not_expire() {
    let mut stage = warm();
    stage.now += 3_600 * SECOND;
    let tag = stage.submit(event("a", "touch").key(unstamped_key(7)));
    stage.run(10 * MS);
    assert_eq!(stage.code(tag), None);
    assert!(matches!(stage.events[..], [Event::KeyMade { key: Key::Made { born_ms: 3_600_000.., nonce: 7 }, .. }]));
}

#[test]
fn large_requests_are_split_over_frames_or_refused() {
    let mut stage = warm();
    let mut deploy = |bytes| stage.submit(Call::new("a", Op::Deploy { source: "-".repeat(bytes) }));
    let tags: Vec<u64> = (1..50).map(|n| deploy(n * 10_000)).collect();
    let huge = deploy(limits::CLIENT_FRAME_BYTES);
    stage.run(10 * MS);
    assert!(tags.iter().all(|tag| stage.code(*tag).is_none()));
    assert_eq!(stage.code(huge), Some(Code::Limit));
}

#[test]
fn any_request_that_is_too_large_for_a_frame_is_refused_unsent() {
    let (mut stage, long) = (Stage::new(1, Options::default()), Name::from("x".repeat(limits::CLIENT_FRAME_BYTES)));
    for op in [
        Op::SetScript { script: long.clone(), init: false },
        Op::Scripts(Box::new(ScriptQuery { creator: None, after: long.clone() })),
        Op::Revise(Box::new(Revision { to: Wanted::Version(long.clone()), replaces: None })),
        Op::Revise(Box::new(Revision { to: Wanted::Previous, replaces: Some(long) })),
    ] {
        let tag = stage.submit(lanternfall_client::Call::new("a", op));
        stage.run(10 * MS);
        assert_eq!((stage.code(tag), stage.requests_sent()), (Some(Code::Limit), 0));
    }
}

/// Bug 11414.
#[test]
fn requests_that_the_owner_has_long_had_are_no_backlog() {
    let mut stage = warm();
    let large = |name: &str| {
        let args = Packed::text(&"x".repeat(4_000));
        Call::new("a", Op::Event { name: name.into(), args, avatar: None, offer: None })
    };
    let mut frames = Vec::new();
    for _ in 0..300 {
        // Their handlers sleep. Small ones are never refused, and enough of them spend the reserve.
        (0..60).for_each(|_| _ = stage.submit(event("a", ENDLESS).timeout_ms(60_000)));
        frames.push(stage.submit(large("touch")));
        stage.run(10 * MS);
    }
    assert_eq!(frames.iter().filter(|tag| stage.code(**tag).is_some()).count(), 0);
    // Bytes that draw no answer at all still are.
    let unheard = Vec::from_iter((0..300).flat_map(|_| {
        stage.run(MS);
        [(); 10].map(|()| stage.submit(large(ENDLESS)))
    }));
    stage.run(MS);
    assert!(unheard.iter().any(|tag| stage.outcomes.contains_key(tag) && stage.code(*tag) == Some(Code::Overloaded)));
}

#[test]
fn a_question_to_a_node_that_the_map_lacks_asks_for_the_map_and_is_then_repeated() {
    let mut stage = warm();
    stage.paused.extend(1..=6);
    stage.session.set_machines(stage.now, [lanternfall_grid::machine_id(""); 2]);
    stage.session.inquire(1, 6, "well?".into());
    stage.run(MS);
    assert!(stage.sent.iter().any(|(_, sent)| matches!(sent, ToNode::WantMap { .. })));
    stage.sent.clear();
    let mut map = ShardMap { version: 2, ..(*stage.map).clone() };
    map.nodes.push(NodeInfo { id: 6, ..map.nodes[0].clone() });
    stage.tell(1, ToClient::Map(directory::MapNews::Whole(map.into())));
    assert!(matches!(stage.sent[..], [(6, ToNode::Inquire { .. })]));
}
