use crate::stage::{Shard, Stage, event};
use lanternfall_client::session::{Event, Options};
use lanternfall_client::{Call, Peek};
use lanternfall_model::protocol::*;
use lanternfall_model::*;

fn stage() -> Stage {
    Stage::new(1, Options::default())
}

fn view(version: u64) -> Box<ObjectView> {
    let (state, items) = (Packed::EMPTY_MAP, Items::NONE);
    Box::new(ObjectView { id: "a".into(), script: None, creator: OPERATOR.into(), state, items, version, age_ms: 0 })
}

fn stream(stage: &mut Stage, version: u64) {
    let owner = stage.shard("a").owner;
    stage.tell(owner, ToClient::View { id: "a".into(), version, object: Some(view(version)) });
}

/// The versions shown to the follower, with `None` for an interruption.
fn shown(stage: &Stage) -> Vec<Option<u64>> {
    let version = |event: &Event| if let Event::View { version, .. } = event { Some(*version) } else { None };
    stage.events.iter().map(version).collect()
}

fn peek(stage: &mut Stage) -> u64 {
    let tag = stage.tag();
    stage.session.peek(stage.now, tag, Peek::new("a", 250));
    stage.run(5 * MS);
    tag
}

#[test]
fn following_resumes_with_a_new_owner_and_never_goes_back() {
    let mut stage = stage();
    stage.session.follow(0, "a".into()).unwrap();
    stage.run(10 * MS);
    stream(&mut stage, 5);
    stream(&mut stage, 4);
    let old_owner = stage.shard("a").owner;
    stage.paused.insert(old_owner);
    stage.fail_over("a");
    stage.run(400 * MS);
    let new_owner = stage.shard("a").owner;
    assert!(
        stage.sent.iter().any(|sent| matches!(sent, (to, ToNode::FollowChanges { reign: 2, .. }) if *to == new_owner))
    );
    stream(&mut stage, 5);
    stream(&mut stage, 6);
    assert_eq!(shown(&stage), [Some(5), None, Some(6)]);
}

#[test]
fn a_deposed_owners_late_emit_is_not_shown_after_its_successors() {
    let mut stage = stage();
    let emit = |stage: &mut Stage, from, name: &str| {
        stage.tell(from, ToClient::Emit { id: "a".into(), name: name.into(), data: Packed::EMPTY_MAP });
    };
    stage.session.follow(0, "a".into()).unwrap();
    stage.run(10 * MS);
    stream(&mut stage, 5);
    let old_owner = stage.shard("a").owner;
    emit(&mut stage, old_owner, "first");
    stage.paused.insert(old_owner);
    stage.fail_over("a");
    stage.run(400 * MS);
    let new_owner = stage.shard("a").owner;
    emit(&mut stage, new_owner, "third");
    emit(&mut stage, old_owner, "second");
    let heard = stage.events.iter().filter_map(|event| match event {
        Event::Emit { name, .. } => Some(name.as_str()),
        Event::Interrupted { .. } => Some("missed"),
        _ => None,
    });
    assert_eq!(heard.collect::<Vec<_>>(), ["first", "missed", "third"]);
}

#[test]
fn an_overtaken_get_shows_the_newer_view() {
    let mut stage = stage();
    stage.session.follow(0, "a".into()).unwrap();
    let tag = stage.submit(Call::new("a", Op::Get { items: true }));
    stage.run(10 * MS);
    stream(&mut stage, 8);
    let (shard, owner) = (stage.map.shard_of("a").id, stage.shard("a").owner);
    stage.tell(
        owner,
        ToClient::Answers { shard, reign: 1, clock_ms: 0, answers: vec![(1, Ok(Reply::Object(view(7))))] },
    );
    assert_eq!(stage.outcomes[&tag], Ok(Reply::Object(view(8))));
}

#[test]
fn a_follower_is_not_shown_less_than_a_peek_showed() {
    let mut stage = stage();
    stage.session.follow(0, "a".into()).unwrap();
    peek(&mut stage);
    stage.tell(1, ToClient::Peeked { number: 1, outcome: Ok(Reply::Object(view(9))) });
    stream(&mut stage, 8);
    assert_eq!(shown(&stage), [Some(9)]);
}

#[test]
fn a_peek_demands_what_the_session_has_seen_or_else_asks_the_owner() {
    let mut stage = stage();
    stage.submit(event("a", "touch"));
    stage.run(10 * MS);
    peek(&mut stage);
    assert!(matches!(stage.sent.last(), Some((_, ToNode::Peek { min_version: 1, .. }))));

    // So many other objects that the mark of `a` is overwritten.
    for round in 0..8 {
        (0..40_000).for_each(|n| _ = stage.submit(event(&format!("o{round}-{n}"), "touch")));
        stage.run(5 * MS);
    }
    peek(&mut stage);
    assert!(
        matches!(&stage.sent.last().unwrap().1, ToNode::Batch(batch) if matches!(batch.requests[0].op, Op::Get { .. }))
    );
}

#[test]
fn an_unanswered_peek_tries_other_nodes_and_then_times_out() {
    let mut stage = stage();
    let tag = peek(&mut stage);
    stage.run(2 * SECOND);
    assert_eq!(stage.sent.iter().map(|(to, _)| *to).collect::<Set<_>>().len(), 5);
    assert_eq!(stage.code(tag), Some(Code::Timeout));
}

fn emit(stage: &mut Stage, name: &str) {
    let owner = stage.shard("a").owner;
    stage.tell(owner, ToClient::Emit { id: "a".into(), name: name.into(), data: Packed::EMPTY_MAP });
}

fn story(stage: &mut Stage) -> Vec<String> {
    let word = |event| match event {
        Event::View { version, .. } => version.to_string(),
        Event::Emit { name, .. } => name.to_string(),
        _ => "missed".into(),
    };
    stage.events.drain(..).map(word).collect()
}

#[test]
fn a_new_follow_takes_nothing_that_was_sent_for_the_one_before() {
    let mut stage = stage();
    stage.session.follow(0, "a".into()).unwrap();
    stage.run(10 * MS);
    stream(&mut stage, 5);
    assert_eq!(story(&mut stage), ["5"]);
    stage.session.unfollow("a");
    stage.session.follow(stage.now, "a".into()).unwrap();
    stage.run(MS);
    stream(&mut stage, 6);
    emit(&mut stage, "sixth");
    stage.run(10 * MS);
    stream(&mut stage, 7);
    emit(&mut stage, "eighth");
    assert_eq!(story(&mut stage), ["7", "eighth"]);
}

#[test]
fn a_peek_does_not_start_a_follow_before_its_emits_do() {
    let mut stage = stage();
    stage.session.follow(0, "a".into()).unwrap();
    peek(&mut stage);
    stage.tell(1, ToClient::Peeked { number: 1, outcome: Ok(Reply::Object(view(3))) });
    stream(&mut stage, 8);
    assert_eq!(story(&mut stage), ["8"]);
}

#[test]
fn an_interrupted_follow_is_warned_again_after_a_peeks_view() {
    let mut stage = stage();
    stage.session.follow(0, "a".into()).unwrap();
    stage.run(10 * MS);
    stream(&mut stage, 5);
    let owner = stage.shard("a").owner;
    stage.session.handle_reset(stage.now, |node| node == owner);
    peek(&mut stage);
    stage.tell(1, ToClient::Peeked { number: 1, outcome: Ok(Reply::Object(view(7))) });
    assert_eq!(story(&mut stage), ["5", "missed", "7", "missed"]);
}

#[test]
fn a_follower_that_has_had_only_an_emit_is_told_of_a_reset() {
    let mut stage = stage();
    stage.session.follow(0, "a".into()).unwrap();
    stage.run(10 * MS);
    emit(&mut stage, "first");
    let owner = stage.shard("a").owner;
    stage.session.handle_reset(stage.now, |node| node == owner);
    stage.run(MS);
    assert_eq!(story(&mut stage), ["first", "missed"]);
}

#[test]
fn a_later_absence_is_shown_since_another_node_may_have_shown_a_life_between() {
    let mut stage = stage();
    stage.session.follow(0, "a".into()).unwrap();
    stage.run(10 * MS);
    let owner = stage.shard("a").owner;
    [0, 9, 9]
        .into_iter()
        .for_each(|version| stage.tell(owner, ToClient::View { id: "a".into(), version, object: None }));
    assert_eq!(story(&mut stage), ["0", "9"]);
}

/// An owner's line holds so many bytes, and a client that is sent more is reset. Says how often that happened.
fn follow_over_a_narrow_line(stage: &mut Stage, version: u64, sizes: &[usize]) -> usize {
    const LINE_BYTES: usize = 64 << 20;
    stage.events.clear();
    let ids = Vec::from_iter((0..sizes.len()).map(|number| format_name!("a:{number:06}")));
    ids.iter().for_each(|id| stage.session.follow(0, id.clone()).unwrap());
    let (owner, mut resets) = (stage.shard("a").owner, 0);
    for _ in 0..60 {
        stage.run(50 * MS);
        let asked = stage.sent.drain(..).flat_map(|(_, sent)| match sent {
            ToNode::FollowChanges { ids, .. } => ids,
            _ => Vec::new(),
        });
        let asked = Vec::from_iter(asked.map(|id| (sizes[ids.binary_search(&id).unwrap()], id)));
        // The owner says that it has taken a question before it answers.
        stage.run(5 * MS);
        let is_too_much = asked.iter().map(|(size, _)| size).sum::<usize>() > LINE_BYTES;
        for (size, id) in &asked[..if is_too_much { 10 } else { asked.len() }] {
            let object = ObjectView { id: id.clone(), state: Packed::text(&"x".repeat(*size)), ..*view(version) };
            stage.tell(owner, ToClient::View { id: id.clone(), version, object: Some(Box::new(object)) });
        }
        if is_too_much {
            resets += 1;
            stage.session.handle_reset(stage.now, |node| node == owner);
        }
    }
    assert_eq!(shown(stage).into_iter().flatten().count(), sizes.len());
    resets
}

#[test]
fn a_follower_of_more_than_its_line_holds_gets_every_view() {
    assert_eq!(follow_over_a_narrow_line(&mut stage(), 1, &[60_000; 2_000]), 1);
    let small_then_large = [[10; 2_000], [60_000; 2_000]].concat();
    assert!(follow_over_a_narrow_line(&mut stage(), 1, &small_then_large) <= 4);
    assert_eq!(follow_over_a_narrow_line(&mut stage(), 1, &[10; 20_000]), 0);
}

#[test]
fn so_does_one_whose_objects_have_grown_when_their_owner_changes() {
    let mut stage = stage();
    follow_over_a_narrow_line(&mut stage, 1, &[10; 2_000]);
    stage.fail_over("a");
    let (shard, &Shard { owner, reign, .. }) = (stage.map.shard_of("a").id, &*stage.shard("a"));
    stage.session.handle_reset(stage.now, |_| true);
    stage.tell(owner, ToClient::Owner { shard, reign, clock_ms: 0, map_version: stage.map.version });
    assert!(follow_over_a_narrow_line(&mut stage, 2, &[60_000; 2_000]) <= 4);
}

#[test]
fn a_peek_that_a_not_found_has_overtaken_asks_the_owner() {
    let mut stage = stage();
    let (first, second) = (peek(&mut stage), peek(&mut stage));
    stage.tell(1, ToClient::Peeked { number: 2, outcome: Err(Code::NotFound.because("it is gone")) });
    stage.tell(1, ToClient::Peeked { number: 1, outcome: Ok(Reply::Object(view(5))) });
    stage.run(10 * MS);
    assert_eq!(stage.code(second), Some(Code::NotFound));
    assert!(!stage.outcomes.contains_key(&first), "it shows the object alive");
    assert_eq!(stage.requests_sent(), 1);
    stage.run(3 * SECOND);
    assert_eq!(stage.code(first), Some(Code::Timeout));
}

#[test]
fn follows_that_a_split_has_moved_leave_their_shard_room_for_new_ones() {
    let mut stage = stage();
    let old = stage.map.shard_of("a").clone();
    let regions = Vec::from_iter((0..200).map(|n| format!("r{n}")).filter(|id| stage.map.shard_of(id).id == old.id));
    let before = stage.map.clone();
    stage.split("a");
    let after = std::mem::replace(&mut stage.map, before);
    let [stays, moves] =
        [true, false].map(|stays| regions.iter().find(|id| (after.shard_of(id).id == old.id) == stays));
    let (stays, moves) = (stays.unwrap(), moves.unwrap());

    // One large view makes the guess for the others large.
    let ids = Vec::from_iter((0..400).map(|n| format_name!("{moves}:{n}")));
    stage.session.follow(stage.now, ids[0].clone()).unwrap();
    stage.run(500 * MS);
    let large = ObjectView { id: ids[0].clone(), state: Packed::text(&"x".repeat(60_000)), ..*view(1) };
    let owner = stage.shard("a").owner;
    stage.tell(owner, ToClient::View { id: ids[0].clone(), version: 1, object: Some(Box::new(large)) });
    ids.iter().for_each(|id| stage.session.follow(stage.now, id.clone()).unwrap());
    stage.run(10 * MS);
    stage.map = after.clone();
    stage.tell(owner, ToClient::Map(directory::MapNews::Whole(after)));
    stage.run(500 * MS);

    stage.session.follow(stage.now, stays.as_str().into()).unwrap();
    stage.run(500 * MS);
    let asks = |sent: &ToNode| matches!(sent, ToNode::FollowChanges { ids, .. } if ids.iter().any(|id| id == stays));
    assert!(stage.sent.iter().any(|(_, sent)| asks(sent)));
}
