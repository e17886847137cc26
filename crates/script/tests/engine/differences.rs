//! A loop that waits may read its own large field or key in every turn.

use crate::rig::{Rig, Step};
use lanternfall_model::Packed;
use serde_json::{Map, json};

const MEMBERS: usize = 300;

#[test]
fn a_payday_notes_only_what_is_new_and_replays() {
    let member = |at| (format!("member-{at:04}"), json!({ "wage": 1, "note": "x".repeat(100) }));
    let members = Map::from_iter((1..=MEMBERS).map(member));
    for rows in ["self.state.members", "world.store('books'):get('members')"] {
        for step in ["", "row.is_paid = true", "for _ in self.state do end"] {
            let body = format!(
                "local paid = 0
                for at = 1, {MEMBERS} do
                    local row = {rows}[string.format('member-%04d', at)]
                    paid += row.wage
                    {step}
                    world.call('hall:bank', 'pay')
                end
                return paid"
            );
            let mut rig = Rig::new(&body, json!({ "members": members }));
            rig.host.store.set("members".into(), Packed::from_json(&json!(members)));
            let (mut step, mut turns) = (rig.start(), 0);
            while let Step::Waits(mut handler) = step {
                rig.engine.take_notes(&mut handler, &mut rig.notes);
                turns += 1;
                if turns == MEMBERS / 2 {
                    rig.engine.discard(handler);
                    handler = rig.replay(&rig.script.clone(), &rig.notes.clone()).unwrap();
                }
                step = rig.resume(handler, 0);
            }
            assert_eq!(step.outcome().map_err(|error| format!("{body}: {error}")), Ok(json!(MEMBERS)));
            assert!(rig.notes.len() < 200_000, "{body}: {} bytes", rig.notes.len());
        }
    }
}
