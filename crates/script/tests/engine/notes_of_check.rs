//! The notes of `check`.

use crate::rig::handler;
use lanternfall_script::{Finding, notes};

/// The lines of `body` where something is found, from 1, and the texts.
fn found_in(body: &str, search: fn(&str) -> Vec<Finding>) -> Vec<(u32, String)> {
    let trade = "world.trade({ with = event.avatar, take = { coins = 1 } })";
    let source = handler(&body.replace("TRADE", trade).replace("CALL", "world.call('a', 'f')"));
    search(&source).into_iter().map(|it| (it.line - 1, it.message)).collect()
}

#[test]
fn each_call_at_which_rivals_wait_is_named() {
    for (body, line, claimed) in [
        ("if self.state.left == 0 then return end\nCALL\nself.state.left -= 1", 2, "self.state.left"),
        ("local left = self.state.left\nTRADE\nworld.read('a')\nself.state.left = left - 1", 3, "self.state.left"),
        ("local left = self.state.left\nTRADE\nTRADE\nself.state.left = left - 1", 3, "self.state.left"),
        ("self.state.n += CALL", 1, "self.state.n"),
        ("self.state.chair = event.avatar\nCALL\nreturn self.state.chair", 2, "self.state.chair"),
        ("local function ask()\nCALL\nend\nlocal n = self.state.n\npcall(ask)\nself.state.n = n", 2, "self.state.n"),
        ("if self.state[event.avatar] then return end\nCALL\nself.state[event.avatar] = 1", 2, "self.state[...]"),
        ("local s = world.store('won')\nif s:get('a') then return end\nCALL\ns:set('a', 1)", 3, "the store `won`"),
        ("if world.count(self.id, 'a') == 0 then return end\nCALL\nTRADE", 2, "items"),
        ("world.write('a', {})\nworld.destroy()", 1, "this object"),
        ("world.call('a', 'f', 1, { offer = { give = { coins = 1 } } })", 1, "items"),
        ("local price = self.state.price\npcall(world.call, 'a', 'f')\nself.state.sold += price", 2, "not plain"),
        ("self.state.n += 1\nCALL\nCALL", 2, "not plain"),
    ] {
        let found = found_in(body, notes);
        assert!(matches!(&found[..], [(at, text)] if *at == line && text.contains(claimed)), "{body}: {found:?}");
    }
}

#[test]
fn calls_that_hold_up_no_rival_get_no_note() {
    for body in [
        "local price = self.state.price; CALL; self.state.sold += price",
        "self.state.n += 1; return CALL",
        "local left = self.state.left; world.read('a'); TRADE; self.state.left = left - 1",
        "local n = self.state.n; world.sleep(1); self.state.n = n + 1",
        "self.state.n += 1; TRADE; return world.count(event.avatar, 'coins')",
        "local function ask() CALL end; ask(); self.state.n += 1; ask()",
    ] {
        assert_eq!(found_in(body, notes), [], "{body}");
    }
}
