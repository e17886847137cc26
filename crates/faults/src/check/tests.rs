//! Each checker passes an honest record, and fails it once it has been doctored.

mod extras;
mod goods;

use super::check;
use crate::cast::{PLENTY, PRICE};
use crate::driver::event;
use crate::load::create;
use crate::load::shops::{RECOUNTS, Round};
use crate::record::{Backup, Call, Entry, Fault, Route};
use crate::timed::outage::Outage;
use lanternfall_model::protocol::{ObjectView, Op, Outcome, Reply, Write};
use lanternfall_model::{Code, Items, MS, Name, Packed, SECOND};
use lanternfall_serial::{Market, Route as Way, Visit};
use serde_json::{Value as Json, json};

/// Requests one after another, a second apart, numbered from 1.
#[derive(Default)]
struct Story {
    entries: Vec<Entry>,
    token: u64,
}

fn result(result: Json, version: u64) -> Outcome {
    Ok(Reply::Result { result: Packed::from_json(&result), version })
}

fn view(state: Json, items: &[(&str, u64)], version: u64) -> Outcome {
    let (id, creator, state, items) =
        ("".into(), "".into(), Packed::from_json(&state), Items::of(items.iter().copied()));
    Ok(Reply::Object(Box::new(ObjectView { id, script: None, creator, state, items, version, age_ms: 0 })))
}

fn buy(buyer: &str, args: Json) -> Op {
    Op::Event { name: "buy".into(), args: Packed::from_json(&args), avatar: Some(buyer.into()), offer: None }
}

fn saw(version: u64, value: u64, age_ms: u64) -> Json {
    json!([{"id": "register.0", "version": version, "value": value, "age_ms": age_ms, "bound": 1500}])
}

impl Story {
    fn add(&mut self, token: u64, object: &str, op: Op, outcome: Outcome) {
        self.token += 1;
        assert_eq!(token, self.token);
        let (route, object, outcome, sent) =
            (Route::Library { client: 0 }, object.into(), Some(outcome), token * SECOND);
        let call = Call {
            request: token,
            route,
            object,
            op,
            keyed: false,
            bound: None,
            timeout_ms: 2_000,
            sent,
            done: sent + MS,
            outcome,
        };
        self.entries.push(Entry::Call(call));
    }

    fn make(&mut self, token: u64, object: &str, items: &[(&str, u64)]) {
        self.add(token, object, create(None, json!({}), items), Ok(Reply::Version(1)));
    }

    fn read(&mut self, token: u64, object: &str, outcome: Outcome) {
        self.add(token, object, Op::Get { items: true }, outcome);
    }

    fn call(&mut self, token: u64) -> &mut Call {
        let mut calls =
            self.entries.iter_mut().filter_map(|entry| if let Entry::Call(call) = entry { Some(call) } else { None });
        calls.find(|call| call.request == token).unwrap()
    }

    fn answer(&mut self, token: u64, outcome: Outcome) {
        self.call(token).outcome = Some(outcome);
    }

    fn backup(&mut self) -> &mut Result<Vec<(Name, u64, Items)>, String> {
        let backup = |entry| if let &mut Entry::Backup(ref mut backup) = entry { Some(backup) } else { None };
        &mut self.entries.iter_mut().find_map(backup).unwrap().objects
    }

    fn backed_up(&mut self, object: &str) -> &mut (Name, u64, Items) {
        self.backup().as_mut().unwrap().iter_mut().find(|saved| saved.0 == object).unwrap()
    }

    /// Request 9 again, by HTTP, under the key that a node made for it.
    fn resend_made_key(&mut self, age_s: u64, outcome: Outcome) {
        let (sent, route, outcome) = ((9 + age_s) * SECOND, Route::Http { node: 2 }, Some(outcome));
        let resend = Call { route, keyed: true, sent, done: sent + MS, outcome, ..self.call(9).clone() };
        self.entries.push(Entry::Call(resend));
    }

    fn edit(&mut self, token: u64, field: &str, value: Json) {
        let Some(Ok(Reply::Object(view))) = &mut self.call(token).outcome else { panic!("{token} is no read") };
        view.state = view.state.patched(&Packed::from_json(&json!({field: value})));
    }
}

fn honest() -> Story {
    let (mut story, none) = (Story::default(), json!({}));
    let plain = |name| event(name, json!({}));
    story.make(1, "book.0", &[]);
    story.make(2, "inbox.0", &[]);
    story.add(3, "book.0", plain("post"), result(json!(1), 2));
    story.add(4, "book.0", plain("post"), result(json!(2), 3));
    story.add(5, "book.0", plain("append"), Err(Code::Timeout.because("")));
    story.add(6, "book.0", plain("spoil"), Err(Code::ScriptError.because("")));
    story.add(7, "book.0", plain("append"), Err(Code::Overloaded.because("")));

    story.make(8, "register.0", &[]);
    story.add(9, "register.0", Op::Write(Write::default()), Ok(Reply::Version(2)));
    story.add(10, "observer.0", plain("look"), result(json!({"saw": saw(1, 8, 1_200)}), 1));
    let write = event("write", json!({"peer": "register.0", "bound": 1500}));
    story.add(11, "observer.0", write, result(json!({"wrote": 3, "saw": saw(3, 11, 0)}), 1));
    story.add(12, "observer.0", plain("look"), result(json!({"saw": saw(3, 11, 1_400)}), 1));
    story.add(13, "register.0", plain("get"), result(json!(11), 3));
    story.make(14, "watcher.0", &[]);

    story.make(15, "booth.0", &[("apple", PLENTY)]);
    story.make(16, "regular.0", &[("coins", PLENTY)]);
    story.add(17, "booth.0", buy("regular.0", none.clone()), result(json!({"serial": 1}), 2));
    let paid = [("apple", 1), ("coins", PLENTY - PRICE)];
    story.read(18, "regular.0", view(none.clone(), &paid, 2));
    story.add(19, "stall.0", plain("cheat"), result(json!({"cheat": "denied"}), 1));

    story.make(20, "errand.0", &[]);
    story.make(21, "depot.0", &[]);
    story.add(22, "errand.0", event("run", json!({"kind": "call"})), result(json!("ok"), 3));
    story.make(23, "counter.0", &[]);
    story.add(24, "counter.0", plain("add"), result(json!(1), 2));
    story.add(25, "counter.0", plain("add"), result(json!(2), 3));
    story.make(26, "alarm.0", &[]);
    story.add(27, "alarm.0", event("set", json!({"delay_ms": 500})), result(json!(1), 2));
    story.add(28, "alarm.0", event("set", json!({"delay_ms": 500})), result(json!(2), 4));

    let resend = Call { route: Route::Http { node: 2 }, sent: 28 * SECOND, done: 29 * SECOND, ..story.call(3).clone() };
    let saved = [
        ("book.0", 3, Items::NONE),
        ("inbox.0", 3, Items::NONE),
        ("watcher.0", 2, Items::NONE),
        ("booth.0", 2, Items::of([("apple", PLENTY - 1), ("coins", PRICE)])),
        ("regular.0", 2, Items::of(paid)),
    ];
    let saved = saved.map(|(id, version, items)| (id.into(), version, items));
    story.entries.extend([
        Entry::Call(resend),
        Entry::Following { follower: 1, object: "register.0".into() },
        Entry::View { follower: 1, at: 12 * SECOND, object: "register.0".into(), version: 3, state: None },
        Entry::Emit { follower: 1, at: 4 * SECOND, object: "book.0".into(), data: Packed::number(3.0) },
        Entry::Emit { follower: 1, at: 5 * SECOND, object: "book.0".into(), data: Packed::number(4.0) },
        Entry::Fault(Fault { kind: "kill".into(), began: 6 * SECOND, healed: 23 * SECOND, ..Fault::default() }),
        Entry::Backup(Backup { began: 18 * SECOND, done: 19 * SECOND, objects: Ok(saved.into()) }),
        Entry::Rest { at: 29 * SECOND },
    ]);
    story.read(29, "book.0", view(json!({"lines": [3, 4, 5]}), &[], 4));
    story.read(30, "inbox.0", view(json!({"lines": [3, 4]}), &[], 3));
    story.read(31, "register.0", view(json!({"value": 11}), &[], 3));
    story.read(32, "watcher.0", view(json!({"target": "register.0", "seen": 3}), &[], 3));
    story.read(33, "booth.0", view(json!({"sold": 1}), &[("apple", PLENTY - 1), ("coins", PRICE)], 2));
    story.read(34, "regular.0", view(none, &paid, 2));
    story.read(35, "errand.0", view(json!({"began22": ["a"], "ended22": [{"stamp": "a", "how": "ok"}]}), &[], 3));
    story.read(36, "depot.0", view(json!({"marked22": 1}), &[], 2));
    story.read(37, "counter.0", view(json!({"count": 2}), &[], 3));
    story.read(38, "alarm.0", view(json!({"sets": 2, "rings": 2, "ticks": 100, "period_ms": 100}), &[], 200));
    story.read(39, "alarm.0", view(json!({"sets": 2, "rings": 2, "ticks": 110, "period_ms": 100}), &[], 210));
    story.make(40, "nursery.0", &[]);
    story.add(41, "nursery.0", plain("breed"), result(json!(1), 2));
    story.read(42, "nursery.0", view(json!({"bred": 1, "hatched": 1, "left": 1}), &[], 4));
    recount(&mut story, 0, 1);
    story
}

/// A shop gives a pearl away, and then counts its own and the buyer's. The buyer's count is `seen`.
fn recount(story: &mut Story, number: u64, seen: u64) {
    let Round { market, visits } = Round::draw(RECOUNTS, number, "r");
    let mut add = |id: &str, op, outcome| story.add(story.token + 1, id, op, outcome);
    let creations = market.creations("shop");
    creations.iter().for_each(|(id, op)| add(id, op.clone(), Ok(Reply::Version(1))));
    let tag_of = |handler| {
        let fits = |it: &Visit| (it.shop, it.buyer, it.handler, it.route) == (0, 0, handler, Way::Event);
        visits.iter().position(fits).expect("the round has such a visit")
    };
    let report = |handler, trail: &str| format!("<{} 0 {}:{trail}>", tag_of(handler), trail.len());
    let (gift, count) = (report(1, "0?1;0=1;"), report(0, &format!("0?0;0=59;1?0;1={seen};")));
    let shop = &market.shops[0];
    for (tag, answer) in [(tag_of(1), &gift), (tag_of(0), &count)] {
        add(&shop.id, market.event(&visits[tag], tag), result(json!(answer), 2));
    }
    for (id, op) in creations {
        let Op::Create(made) = op else { unreachable!() };
        let state = if *id == shop.book { json!({ "lines": gift }) } else { made.state.to_json() };
        let held = |item: &'static str, moved| (item, made.items.count(item.as_bytes()).strict_add_signed(moved));
        let moved = i64::from(*id == shop.buyers[0]) - i64::from(*id == shop.id);
        add(id, Op::Get { items: true }, view(state, &[held("coins", 0), held("apples", 0), held("pearls", moved)], 2));
    }
    market.shops.iter().for_each(|shop| add(&shop.id, Market::list_stores(), result(json!({}), 2)));
}

#[test]
fn a_fresh_count_from_before_the_shop_s_own() {
    caught("serial", |story| recount(story, 1, 0));
}

#[track_caller]
fn caught(checker: &str, doctor: impl FnOnce(&mut Story)) {
    let mut story = honest();
    doctor(&mut story);
    let report = check(&story.entries);
    assert!(report.broken().contains(&checker), "{checker} saw nothing:\n{report}");
}

#[test]
fn an_honest_record_passes_every_checker() {
    let report = check(&honest().entries);
    assert!(report.broken().is_empty() && report.untested().is_empty(), "{report}");
}

#[test]
fn a_request_that_timed_out_need_not_apply() {
    let mut story = honest();
    story.edit(29, "lines", json!([3, 4]));
    assert_eq!(check(&story.entries).broken(), [""; 0]);
}

#[test]
fn lost_doubled_and_refused_requests() {
    caught("saved-once", |story| story.edit(29, "lines", json!([3, 5])));
    caught("saved-once", |story| story.edit(29, "lines", json!([3, 4, 5, 5])));
    caught("saved-once", |story| story.edit(29, "lines", json!([3, 4, 5, 7])));
    caught("one-outcome", |story| story.answer(3, Err(Code::Conflict.because(""))));
}

#[test]
fn requests_out_of_order() {
    caught("one-order", |story| story.edit(29, "lines", json!([3, 5, 4])));
    caught("one-order", |story| {
        story.call(3).done = 10 * SECOND;
        story.edit(29, "lines", json!([4, 3, 5]));
    });
    caught("sends", |story| story.edit(30, "lines", json!([4, 3])));
    caught("sends", |story| story.edit(30, "lines", json!([3])));
}

#[test]
fn histories_with_no_linearization() {
    caught("linearizable", |story| story.answer(13, result(json!(9), 2)));
    caught("linearizable", |story| story.answer(13, result(json!(11), 4)));
    caught("linearizable", |story| story.answer(13, Err(Code::NotFound.because(""))));
    caught("linearizable", |story| story.call(9).op = Op::Write(Write { if_version: Some(7), ..Write::default() }));
}

#[test]
fn a_write_with_no_answer_may_be_seen_but_not_then_unseen() {
    let unanswered = |story: &mut Story| story.answer(11, Err(Code::Timeout.because("")));
    let mut story = honest();
    unanswered(&mut story);
    assert!(!check(&story.entries).broken().contains(&"linearizable"));
    caught("linearizable", |story| {
        unanswered(story);
        story.answer(31, view(json!({"value": 9}), &[], 2));
    });
}

#[test]
fn a_write_that_only_a_replica_showed_has_happened() {
    // Request 12 reads it from a replica. Request 13 then overwrites it, on condition of its version.
    let story_with = |if_version| {
        let mut story = honest();
        story.answer(11, Err(Code::Timeout.because("")));
        story.call(13).op = Op::Write(Write { if_version: Some(if_version), ..Write::default() });
        story.answer(13, Ok(Reply::Version(4)));
        story.answer(31, view(json!({"value": 13}), &[], 4));
        check(&story.entries).broken()
    };
    assert!(!story_with(3).contains(&"linearizable"));
    assert!(story_with(2).contains(&"linearizable"));
}

#[test]
fn views_that_are_too_old() {
    caught("versions", |story| story.answer(12, result(json!({"saw": saw(2, 9, 1_400)}), 1)));
    caught("versions", |story| {
        story.entries.push(Entry::View {
            follower: 1,
            at: 13 * SECOND,
            object: "register.0".into(),
            version: 2,
            state: None,
        });
    });
    caught("own-writes", |story| story.answer(11, result(json!({"wrote": 3, "saw": saw(2, 9, 0)}), 1)));
    caught("ages", |story| story.answer(10, result(json!({"saw": saw(1, 8, 990)}), 1)));
    caught("ages", |story| story.answer(10, result(json!({"saw": saw(1, 8, 1_501)}), 1)));
    caught("ages", |story| story.answer(13, result(json!(9), 2)));
}

#[test]
fn unsaved_things_shown() {
    caught("only-saved-shown", |story| story.answer(12, result(json!({"saw": saw(3, 77, 0)}), 1)));
    caught("only-saved-shown", |story| story.answer(12, result(json!({"saw": saw(4, 77, 0)}), 1)));
    caught("only-saved-shown", |story| story.edit(29, "lines", json!([4, 5])));
    caught("turns", |story| story.edit(30, "lines", json!([3, 4, 6])));
}

#[test]
fn broken_transfers() {
    let unpaid = || view(json!({}), &[("apple", 1), ("coins", PLENTY)], 2);
    caught("all-or-nothing", |story| story.answer(34, unpaid()));
    caught("conserved", |story| story.answer(34, unpaid()));
    caught("all-or-nothing", |story| story.answer(17, result(json!({"failed": "timeout"}), 2)));
    caught("all-or-nothing", |story| story.edit(33, "sold", json!(2)));
    caught("never-in-half", |story| story.answer(18, view(json!({}), &[("coins", PLENTY)], 1)));
    caught("never-in-half", |story| story.answer(18, unpaid()));
    caught("offers", |story| story.answer(19, result(json!({"cheat": "worked"}), 1)));
}

#[test]
fn handlers_that_do_not_finish_once() {
    caught("handlers-finish", |story| story.edit(35, "ended22", Json::Null));
    caught("handlers-finish", |story| story.edit(35, "began22", json!(["a", "a"])));
    caught("handlers-finish", |story| story.edit(35, "began22", json!(["other code"])));
    caught("handlers-finish", |story| story.edit(36, "marked22", json!(2)));
    caught("handlers-finish", |story| story.edit(35, "overlap", json!(22)));
    caught("no-lost-update", |story| story.answer(25, result(json!(1), 3)));
    caught("no-lost-update", |story| story.edit(37, "count", json!(1)));
}

#[test]
fn timers_and_watches_that_fail() {
    caught("timers", |story| story.edit(39, "rings", json!(1)));
    caught("timers", |story| story.edit(39, "ticks", json!(100)));
    caught("timers", |story| story.edit(39, "ticks", json!(200)));
    caught("timers", |story| story.call(27).op = event("set", json!({"delay_ms": 1_100})));
    caught("watches", |story| story.edit(32, "seen", json!(2)));
    caught("watches", |story| story.entries.retain(|entry| !matches!(entry, Entry::View { .. })));
}

#[test]
fn spawns_and_emits_that_are_lost_or_doubled() {
    caught("spawns", |story| story.edit(42, "hatched", json!(2)));
    caught("spawns", |story| story.edit(42, "left", json!(0)));
    caught("spawns", |story| story.answer(41, Err(Code::Overloaded.because(""))));
    caught("emits", |story| story.edit(29, "lines", json!([3, 5, 4])));
}

#[test]
fn only_an_old_key_that_a_node_made_expires() {
    let expired = || Err(Code::Expired.because(""));
    let mut story = honest();
    story.resend_made_key(130, expired());
    assert_eq!(check(&story.entries).broken(), [""; 0]);
    caught("keys", |story| story.resend_made_key(100, expired()));
    caught("keys", |story| story.answer(5, expired()));
    caught("keys", |story| {
        story.resend_made_key(130, expired());
        story.call(9).keyed = true;
    });
    caught("one-outcome", |story| story.resend_made_key(200, Ok(Reply::Version(4))));
}

#[test]
fn backups_that_are_not_whole() {
    caught("backups", |story| story.backed_up("book.0").1 = 2);
    caught("backups", |story| story.backed_up("book.0").1 = 5);
    caught("backups", |story| story.backed_up("regular.0").2 = Items::of([("coins", PLENTY)]));
    caught("backups", |story| drop(story.backup().as_mut().unwrap().remove(0)));
    caught("backups", |story| *story.backup() = Err("no owner".into()));
}

#[test]
fn a_backup_that_lacks_a_markets_goods() {
    let mut story = honest();
    let (objects, began) = (story.backup().clone(), 1_000 * SECOND);
    story.entries.push(Entry::Backup(Backup { began, done: began, objects }));
    let report = check(&story.entries);
    let mut violations = report.0.iter().flat_map(|(_, findings)| &findings.violations);
    assert!(violations.any(|it| it.contains("the market of")), "{report}");
}

#[test]
fn a_failure_that_is_felt_for_as_long_as_it_lasts() {
    caught("carries-on", |story| story.answer(13, Err(Code::Timeout.because(""))));
    caught("carries-on", |story| story.answer(17, result(json!({"failed": "timeout"}), 2)));
    caught("carries-on", |story| story.answer(12, result(json!({"look_failed": "stale"}), 1)));
}

#[test]
fn hangs_and_a_world_that_stays_broken() {
    caught("no-hangs", |story| story.call(5).done += 6 * SECOND);
    caught("progress", |story| story.answer(37, Err(Code::Timeout.because(""))));
    caught("progress", |story| story.answer(22, Err(Code::ScriptError.because("replay mismatch"))));
    caught("progress", |story| story.answer(22, Err(Code::Stale.because("too old").after_effect())));
    caught("progress", |story| story.entries.push(Entry::NodeFailed { at: 0, node: 1, why: "ended".into() }));
}

#[test]
fn outages_that_spread_or_last() {
    let misses = |doctor: fn(&mut Story)| {
        let mut story = Story::default();
        for (token, (door, visitor)) in (1..).zip([("far", "far"), ("far", "far"), ("hit", "far"), ("far", "hit")]) {
            story.add(token, door, event("admit", json!({"peer": visitor})), result(Json::Null, 1));
            let sent = SECOND + token * 100 * MS;
            (story.call(token).sent, story.call(token).done) = (sent, sent + MS);
        }
        doctor(&mut story);
        let (nodes, owners) = (vec![1], [("hit".into(), 1), ("far".into(), 2)].into());
        Outage::of(&Fault { nodes, owners, began: 1_150 * MS, healed: 4 * SECOND, ..Fault::default() }, &story.entries)
            .misses()
    };
    assert_eq!(misses(|_| {}), [""; 0]);
    assert_eq!(misses(|story| story.call(3).done += SECOND), ["back within 1 s"]);
    assert_eq!(misses(|story| story.answer(2, Err(Code::Stale.because("")))), ["no bystander errors"]);
    assert_eq!(misses(|story| story.call(2).done += 2 * MS), ["bystanders' p99 at most doubles"]);
    assert_eq!(misses(|story| story.call(4).done += SECOND), ["answer or timeout by the deadline"]);
}
