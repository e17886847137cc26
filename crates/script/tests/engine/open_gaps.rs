//! Sleepers that the check or the guard still misjudges.

use crate::rig::*;
use lanternfall_known_bug::known_bug;
use lanternfall_script::lint;
use serde_json::json;

/// A rival makes `n` 5 during the first sleep.
fn beside_a_rival(body: &str, had_effect: bool) -> Step {
    let mut rig = Rig::new(body, json!({"n": 2}));
    rig.host.had_effect = had_effect;
    let handler = rig.start().waits();
    rig.set(json!({"n": 5}));
    rig.resume(handler, 0)
}

#[test]
fn a_flag_that_keeps_no_rival_out_does_not_excuse_a_later_handler() {
    let source = "return { take = function(self) self.state.stock -= 1 end, buy = function(self, event)
        if self.state.stock < 1 or self.state.last == event.args then return end
        self.state.last = event.args
        world.sleep(1)
        world.send(self.id, 'take')
    end }";
    known_bug(2213, "it is accepted", || assert!(!lint("s", source).is_empty(), "it is accepted"));
}

#[test]
fn a_search_for_something_else_does_not_repeat_a_test() {
    let body = "for _, it in self.state.list do if it == event.avatar then return end end
        world.sleep(1)
        for _, it in self.state.list do if it == 'closed' then return end end
        table.insert(self.state.list, event.avatar)";
    known_bug(2214, "it is accepted", || assert!(!lint("s", &handler(body)).is_empty(), "it is accepted"));
}

#[test]
fn a_right_stored_sleeper_is_not_stopped() {
    for body in [
        "self.state.n += 1; local number = self.state.n; world.sleep(1); world.emit('ready', number, { keep = true })",
        "for _ = 1, 1 do if self.state.n <= 1 then break end
            world.sleep(1); self.state.n = math.max(1, self.state.n * 0.9) end",
    ] {
        let outcome = beside_a_rival(body, true).outcome();
        known_bug(2215, "changed while", || assert_eq!(outcome, Ok(json!(null))));
    }
}

#[test]
fn a_sleeper_that_has_only_shown_a_value_does_not_sleep_anew() {
    let step = beside_a_rival("print(self.state.n, world.now()); world.sleep(1); self.state.n += 10", false);
    let has_ended = matches!(step, Step::Done(_));
    known_bug(2216, "it starts again", || assert!(has_ended, "it starts again"));
}
