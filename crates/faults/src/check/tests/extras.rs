//! The same for the checkers of the extra loads.

use super::{Story, result, view};
use crate::check::check;
use crate::driver::event;
use crate::record::{Backup, Entry, Fault, Greed};
use lanternfall_model::protocol::{Op, Reply};
use lanternfall_model::{Code, Items, SECOND};
use serde_json::{Value as Json, json};

const CHECKERS: [&str; 4] = ["values", "starts", "fair-shares", "one-moment"];

fn honest() -> Story {
    let (mut story, plain) = (Story::default(), |name| event(name, Json::Null));
    story.make(1, "attic.0", &[]);
    story.make(2, "plot.0", &[]);
    story.make(3, "seedling.0", &[]);
    story.add(4, "attic.0", event("in_store", json!([-0.0, null])), result(Json::Null, 2));
    story.add(5, "seedling.0", Op::SetScript { script: "next".into(), init: false }, Ok(Reply::Version(2)));
    story.add(6, "seedling.0", plain("ping"), Err(Code::Timeout.because("dry")));
    let saved = ["attic.0", "plot.0"].map(|id| (id.into(), 1, Items::NONE));
    story.entries.extend([
        Entry::Backup(Backup { began: SECOND / 2, done: 4 * SECOND, objects: Ok(saved.into()) }),
        Entry::Greed(Greed { name: "hoard".into(), began: 0, ended: 7 * SECOND, removal: Ok(()) }),
        Entry::Fault(Fault { kind: "calm".into(), repaired: 7 * SECOND, ..Fault::default() }),
        Entry::Rest { at: 7 * SECOND },
    ]);
    story.add(7, "attic.0", plain("show"), result(json!([-0.0, null]), 2));
    story.add(8, "seedling.0", plain("ping"), result(json!(true), 3));
    story.read(9, "attic.0", view(json!({}), &[], 2));
    story.read(10, "plot.0", view(json!({"seedling.0": 1}), &[], 2));
    let seedling = json!({"plot": "plot.0", "shape": "slow_call", "starts_in": "_upgrade", "starts": 1});
    story.read(11, "seedling.0", view(seedling, &[], 3));
    story
}

fn broken(doctor: impl FnOnce(&mut Story)) -> Vec<&'static str> {
    let mut story = honest();
    doctor(&mut story);
    check(&story.entries).broken()
}

#[track_caller]
fn caught(checker: &str, doctor: impl FnOnce(&mut Story)) {
    assert!(broken(doctor).contains(&checker), "{checker} saw nothing");
}

#[test]
fn an_honest_record_passes_them() {
    let report = check(&honest().entries);
    let is_tested = |checker| report.0.iter().any(|(name, findings)| *name == checker && findings.claims > 0);
    assert!(report.broken().is_empty() && CHECKERS.into_iter().all(is_tested), "{report}");
}

#[test]
fn values_that_change_vanish_or_spoil_a_backup() {
    caught("values", |story| story.answer(7, result(json!([0, null]), 2)));
    caught("values", |story| story.answer(7, result(Json::Null, 2)));
    caught("values", |story| story.answer(7, Err(Code::Invalid.because("too deep"))));
    caught("values", |story| story.answer(4, Err(Code::Limit.because("too deep"))));
    caught("backups", |story| story.entries.push(Entry::Unrestorable { why: "line 5 is damaged".into() }));
}

#[test]
fn a_backup_with_the_later_of_two_changes_alone() {
    caught("one-moment", |story| drop(story.backup().as_mut().unwrap().remove(0)));
}

#[test]
fn starts_that_repeat_or_never_end() {
    caught("starts", |story| story.edit(10, "seedling.0", json!(2)));
    caught("starts", |story| story.edit(10, "seedling.0", json!(0)));
    caught("starts", |story| story.edit(11, "starts", json!(2)));
    caught("starts", |story| story.edit(11, "starts", json!(0)));
    caught("starts", |story| story.answer(8, Err(Code::Timeout.because("dry"))));
}

#[test]
fn greed_that_others_feel() {
    let refuse = |story: &mut Story| story.answer(5, Err(Code::Overloaded.because("")));
    caught("fair-shares", refuse);
    caught("fair-shares", |story| *story.backup() = Err("all eight tries failed".into()));
    caught("fair-shares", |story| {
        story.entries.push(Entry::Greed(Greed { name: "trap".into(), began: 0, ended: 0, removal: Err("no".into()) }));
    });
    let during_a_fault = broken(|story| {
        refuse(story);
        story.entries.push(Entry::Fault(Fault { kind: "kill".into(), repaired: 5 * SECOND, ..Fault::default() }));
    });
    assert_eq!(during_a_fault, [""; 0]);
}
