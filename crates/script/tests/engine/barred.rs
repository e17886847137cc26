//! Handlers that a deploy would refuse, in a script that was stored before it did. Bugs 2211, 2212 and 4200.

use crate::rig::*;
use lanternfall_model::Code;
use lanternfall_script::{barred_handlers, lint};
use serde_json::json;

const TICKET: &str = "local ticket = self.state.n; world.sleep(1); self.state.n += 1; return ticket";

fn stored(source: &str) -> Rig {
    Rig::module(source, json!({"n": 1, "t": {"a": 1, "b": 1}, "list": [1, 2]})).keeping_tables(false)
}

#[track_caller]
fn assert_never_begins(mut rig: Rig, source: &str) {
    assert!(!barred_handlers(source).is_empty(), "{source}");
    assert!(barred_handlers(source).iter().all(|it| lint("s", source).iter().any(|other| other.line == it.line)));
    let Step::Failed(error, _) = rig.start() else { panic!("it has begun: {source}") };
    assert!(error.code == Code::ScriptError && error.message.contains("has done nothing"), "{error}");
    assert!(rig.patches.is_empty(), "{source}");
}

#[test]
fn a_wrong_one_fails_in_its_first_turn() {
    for body in [
        TICKET,
        "world.call('r:desk', 'insist_on', self.state.n); world.sleep(1); self.state.n += 1",
        "local t = self.state.t; world.sleep(1, { hold = false }); if t.a > 0 then self.state.t.a -= 1 end",
        "local function add() local n = self.state.n; world.call('r:a', 'f'); self.state.n = n + 1 end
        world.all({ add, add })",
    ] {
        let source = handler(&format!("self.state.has_begun = true; {body}"));
        assert_never_begins(stored(&source), &source);
    }
}

/// A guard would stop each of these half-way, since it cannot tell them from wrong ones.
#[test]
fn so_does_a_right_one_that_the_check_cannot_clear() {
    for body in [
        "world.call('r:desk' .. self.state.n % 3, 'log'); world.sleep(1); self.state.n += 1",
        "local cap = world.call('r:desk', 'cap') or 9
        while self.state.n < cap do world.sleep(1); self.state.n = math.min(cap, self.state.n + 1) end",
        "while self.state.n < 5 do world.sleep(1); self.state.n = math.min(5, self.state.n + 1); self.state.at = 1 end",
        "local a = self.state.t.a; world.sleep(1); self.state.t.b += 1; if event.args then self.state.t.a = a end",
    ] {
        assert_never_begins(stored(&handler(body)), &handler(body));
        let mended = handler(&body.replace("sleep(1)", "sleep(1, { hold = true })"));
        assert_eq!((barred_handlers(&mended), stored(&mended).run()), (vec![], Ok(json!(null))), "{body}");
    }
}

#[test]
fn so_does_one_whose_fault_involves_another_handler_or_a_module() {
    for source in [
        "return { go = function(self) local t = self.state.t; world.sleep(1); return t.a end,
            edit = function(self) self.state.t.a += 1 end }",
        "return { take = function(self) self.state.n -= 1 end,
            go = function(self) assert(self.state.n > 0); world.sleep(1); world.send(self.id, 'take') end }",
        &format!("return require('./desk')\0module desk\n{}", handler(TICKET)),
    ] {
        assert_never_begins(stored(source), source);
    }
}

#[test]
fn so_does_one_with_a_computed_name() {
    let source = format!("local all = {{}}; all[string.lower('GO')] = function(self) {TICKET} end; return all");
    assert_never_begins(stored(&source), &source);
}

#[test]
fn the_scripts_other_handlers_run_and_so_does_a_path_that_does_not_wait() {
    let source = format!(
        "return {{ go = function(self, event) if not event.args then return 'idle' end; {TICKET} end,
            nap = function(self) world.sleep(1); self.state.n += 1; return self.state.n end,
            _init = function(self) {TICKET} end }}"
    );
    let mut rig = stored(&source);
    for (name, result) in [("go", json!("idle")), ("nap", json!(2)), ("_init", json!(2))] {
        rig.event.name = name.into();
        assert_eq!(rig.run(), Ok(result), "{name}");
    }
}

/// Its tables last one turn, so the loop goes through a copy.
#[test]
fn a_loop_that_shortens_its_own_list_runs_as_it_did() {
    let source = handler("for _ in self.state.list do world.call('r:a', 'f'); table.remove(self.state.list, 1) end");
    assert!(!lint("s", &source).is_empty() && barred_handlers(&source).is_empty());
    let mut rig = stored(&source);
    rig.run().unwrap();
    assert_eq!(rig.state()["list"], json!([]));
}

#[test]
fn one_that_began_before_the_finish_ends_after_it_with_or_without_a_failover() {
    let body = "local ticket = self.state.n; self.state.paid = true; world.sleep(1); world.sleep(1)
        self.state.n += 1; return ticket";
    for fails_over in [false, true] {
        let mut rig = stored(&handler(body)).before_the_finish();
        let mut sleeper = rig.start().waits();
        rig.host.runs_refused_handlers = false;
        rig.engine.take_notes(&mut sleeper, &mut rig.notes);
        let sleeper = rig.as_format(sleeper, fails_over.then_some(rig.notes[0]));
        assert_eq!(rig.finish(Step::Waits(sleeper)), Ok(json!(1)));
        rig.patches.clear();
        assert_never_begins(rig, &handler(body));
    }
}
