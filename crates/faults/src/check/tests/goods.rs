//! The same for the checker of mints and burns.

use super::{Story, result, view};
use crate::cast::{PLENTY, PRICE};
use crate::check::check;
use crate::driver::event;
use crate::record::{Backup, Entry};
use lanternfall_model::protocol::{Outcome, Reply};
use lanternfall_model::{Code, Items, Packed, SECOND};
use serde_json::{Value as Json, json};

fn sword(name: &str, order: u64) -> Items {
    Items::unique(name, Packed::from_json(&json!({"order": order})))
}

fn items_read(story: &mut Story, token: u64) -> &mut Items {
    let Some(Ok(Reply::Object(view))) = &mut story.call(token).outcome else { panic!("{token} is no read") };
    &mut view.items
}

fn knight_with(sword: &Items) -> Items {
    Items::of([("coins", PLENTY - 2 * PRICE)]).plus(sword)
}

/// Two swords are sold, a third cracks, and the first is melted.
fn honest() -> Story {
    let mut story = Story::default();
    story.make(1, "smith.0", &[]);
    story.make(2, "affiliate.0", &[]);
    story.make(3, "knight.0", &[("coins", PLENTY)]);
    story.add(4, "smith.0", event("forge", json!({"order": 4})), result(json!("sword#a"), 2));
    story.add(5, "smith.0", event("forge", json!({"order": 5})), result(json!("sword#b"), 3));
    story.add(6, "smith.0", event("spoil", json!({"order": 6})), Err(Code::ScriptError.because("")));
    story.add(7, "smith.0", event("melt", json!({"sword": "sword#a"})), result(Json::Null, 4));
    story.entries.push(Entry::Rest { at: 8 * SECOND });
    let ends = [
        ("smith.0", Items::of([("coins", 2 * (PRICE - 1)), ("slag", 1)])),
        ("affiliate.0", Items::of([("coins", 2)])),
        ("knight.0", knight_with(&sword("sword#b", 5))),
    ];
    for (token, (id, items)) in (8..).zip(&ends) {
        story.read(token, id, view(json!({}), &[], 4));
        *items_read(&mut story, token) = items.clone();
    }
    let objects = Ok(ends.map(|(id, items)| (id.into(), 4, items)).into());
    story.entries.push(Entry::Backup(Backup { began: 11 * SECOND, done: 12 * SECOND, objects }));
    story
}

#[track_caller]
fn caught(doctor: impl FnOnce(&mut Story)) {
    let mut story = honest();
    doctor(&mut story);
    assert!(check(&story.entries).broken().contains(&"goods"));
}

#[test]
fn an_honest_record_passes_it() {
    let report = check(&honest().entries);
    assert!(report.broken().is_empty() && report.0.iter().any(|(name, _)| *name == "goods"), "{report}");
}

#[test]
fn a_sale_that_misses_a_party() {
    caught(|story| *items_read(story, 9) = Items::of([("coins", 1)]));
    caught(|story| story.backed_up("affiliate.0").2 = Items::of([("coins", 1)]));
    caught(|story| story.backed_up("knight.0").2 = knight_with(&Items::NONE));
}

#[test]
fn swords_that_repeat_change_or_outlast_their_end() {
    caught(|story| story.answer(6, result(json!("sword#a"), 3)));
    caught(|story| *items_read(story, 10) = knight_with(&sword("sword#b", 4)));
    caught(|story| *items_read(story, 10) = knight_with(&sword("sword#a", 4)));
    caught(|story| *items_read(story, 8) = items_read(story, 8).plus(&sword("sword#c", 6)));
}

/// The checkers that fail once request 6 is a melt of `sword`, in a world that was restored with the smith at version 3.
fn broken_by_melt(sword: &str, unsaved: &[&str], outcome: Outcome) -> Vec<&'static str> {
    let mut story = honest();
    story.call(6).op = event("melt", json!({"sword": sword}));
    story.answer(6, outcome);
    let unsaved_swords = unsaved.iter().map(|sword| sword.to_string()).collect();
    story.entries.push(Entry::Restored { unsaved_swords, versions: [("smith.0".into(), 3)].into() });
    check(&story.entries).broken()
}

#[test]
fn a_restored_world_lacks_just_the_swords_that_were_forged_after_its_backup() {
    let lacking = || Err(Code::Insufficient.because(""));
    assert!(broken_by_melt("sword#late", &["sword#late"], lacking()).is_empty());
    assert_eq!(broken_by_melt("sword#late", &[], lacking()), ["progress"]);
    assert_eq!(broken_by_melt("sword#late", &["sword#late"], result(Json::Null, 4)), ["goods"]);
    assert!(broken_by_melt("sword#early", &["sword#early"], result(Json::Null, 3)).is_empty());
}
