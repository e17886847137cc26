//! The checker on histories that are written by hand.

use super::Act::{self, *};
use super::Part::Ledger;
use super::Target::{self, Cast, Next};
use super::{Guild, Line, OBJECTS, Object, VAULTS, Visit};
use lanternfall_model::protocol::ObjectView;
use lanternfall_model::{Code, Items, Packed, format_name};
use serde_json::json;

const MEMBER: Object = 1;
const VAULT: Object = VAULTS.start;
/// An answer that never came.
const LOST: &str = "lost";

fn line(id: usize, act: Act) -> Line {
    Line { id, act }
}

/// The callee's one line has the id, and the call itself that id plus 100.
fn call(target: Target, id: usize, act: Act) -> Line {
    line(id + 100, Call(target, vec![line(id, act)]))
}

/// Run N is of handler N, and its counts weigh 2^N. `remains` has the log and total of each object that has changed.
fn judge(handlers: [Vec<Line>; 2], answers: [&str; 2], remains: &[(Object, &str, u64)]) -> Result<usize, String> {
    let visit = |run: usize| Visit {
        handler: run,
        cast: [MEMBER, MEMBER + 1, VAULT],
        bits: (0..10).map(|line| (line, run as u32)).collect(),
        patience_ms: 1,
    };
    let ids = Vec::from_iter((0..OBJECTS).map(|object| format_name!("o{object}")));
    let guild = Guild { ids, next: [VAULT; OBJECTS], handlers: handlers.into(), visits: vec![visit(0), visit(1)] };
    let view = |object: Object| {
        let (_, log, total) = remains.iter().find(|it| it.0 == object).unwrap_or(&(0, "", 0));
        let (id, state) = (guild.ids[object].clone(), Packed::from_json(&json!({ "log": log, "total": total })));
        ObjectView { id, script: None, creator: "ann".into(), state, items: Items::NONE, version: 1, age_ms: 0 }
    };
    let answers = answers.map(|it| if it == LOST { Err(Code::Timeout.because(LOST)) } else { Ok(it.to_owned()) });
    guild.check(&answers, &Vec::from_iter((0..OBJECTS).map(view)))
}

#[track_caller]
fn assert_fails(verdict: Result<usize, String>, reason: &str) {
    assert!(verdict.as_ref().is_err_and(|fault| fault.contains(reason)), "{verdict:?}");
}

#[test]
fn an_update_that_is_lost_two_calls_deep_is_found() {
    let relay = |slot, inner: Line| line(inner.id + 100, Call(Cast(slot), vec![inner]));
    let bump = vec![relay(0, call(Next, 1, Glance(Ledger))), relay(1, call(Next, 2, Stamp(Ledger)))];
    let judge = |answers| judge([bump.clone(), bump.clone()], answers, &[(VAULT, "0 2 0;1 2 0;", 0)]);
    assert_eq!(judge(["1 0 0;", "1 6 0;"]), Ok(1));
    assert_fails(judge(["1 0 0;", "1 0 0;"]), "no order");
    assert_fails(judge(["1 0 0;", "1 5 0;"]), "which is lost");
    assert_fails(judge(["1 0 0;", "1 12 0;"]), "came before");
}

#[test]
fn an_audit_may_see_half_a_move_only_if_its_last_write_timed_out() {
    let handlers =
        [vec![line(1, Write(Cast(0))), line(2, Write(Next))], vec![line(3, View(Cast(0))), line(4, View(Next))]];
    let judge = |answers| judge(handlers.clone(), answers, &[(MEMBER, "", 1), (VAULT, "", 1)]);
    assert_eq!(judge(["", "3 0 0;4 0 0;"]), Ok(1));
    assert_eq!(judge(["", "3 0 1;4 0 1;"]), Ok(1));
    assert_fails(judge(["", "3 0 1;4 0 0;"]), "no order");
    assert_eq!(judge([LOST, "3 0 1;4 0 0;"]), Ok(1));
    assert_fails(judge([LOST, "3 0 0;4 0 1;"]), "no order");
}

#[test]
fn a_leafs_view_may_miss_a_write_only_if_the_hall_lets_go_for_both() {
    let (write, peek) = (vec![line(1, Stamp(Ledger)), line(2, Write(Next))], call(Cast(0), 3, View(Next)));
    let judge = |peeker| judge([write.clone(), peeker], ["", "3 0 0;"], &[(0, "0 1 0;1 1 0;", 0), (VAULT, "", 1)]);
    assert_eq!(judge(vec![line(1, Stamp(Ledger)), peek.clone()]), Ok(1));
    assert_fails(judge(vec![line(1, Stamp(Ledger)), peek, line(4, Call(Cast(1), Vec::new()))]), "no order");
}

#[test]
fn only_a_closing_view_may_show_a_later_handler() {
    let judge = |more: &[Line]| {
        let handler = [&[line(1, Write(Cast(0))), line(2, View(Cast(0)))], more].concat();
        judge([handler.clone(), handler], ["2 0 3;"; 2], &[(MEMBER, "", 3)])
    };
    assert_eq!(judge(&[]), Ok(0));
    assert_fails(judge(&[line(3, Call(Next, Vec::new()))]), "no order");
}

#[test]
fn a_use_applies_exactly_once() {
    let handlers = [vec![call(Next, 1, Stamp(Ledger))], vec![line(2, Write(Next))]];
    let judge = |log, total| judge(handlers.clone(), ["", ""], &[(VAULT, log, total)]);
    assert_eq!(judge("0 1 0;", 2), Ok(1));
    assert_fails(judge("", 2), "no trace");
    assert_fails(judge("0 1 0;", 0), "no trace");
    assert_fails(judge("0 1 0;0 1 0;", 2), "twice");
    assert_fails(judge("0 1 0;", 6), "visits explain");
    assert_fails(judge("0 1 0;1 1 0;", 2), "no visit makes");
}
