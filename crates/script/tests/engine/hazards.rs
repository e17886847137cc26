//! The warnings and notes of `check`.

use crate::rig::handler;
use lanternfall_script::{Finding, notes, warnings};

/// The lines of `body` where something is found, from 1, and the texts.
fn found_in(body: &str, search: fn(&str) -> Vec<Finding>) -> Vec<(u32, String)> {
    let trade = "world.trade({ with = event.avatar, take = { coins = 1 } })";
    let source = handler(&body.replace("TRADE", trade).replace("CALL", "world.call('a', 'f')"));
    search(&source).into_iter().map(|it| (it.line - 1, it.message)).collect()
}

fn warned(body: &str) -> Vec<(u32, String)> {
    found_in(body, warnings)
}

#[test]
fn a_value_that_is_kept_across_a_sleep_or_lock_and_written_back_is_pointed_out() {
    for (body, line, path) in [
        ("local n = self.state.n\nworld.sleep(1)\nself.state.n = n + 1", 3, "self.state.n "),
        (
            "local n = self.state.n\nworld.lock('a')\nprint(self.state.n)\nself.state.n = math.max(n, 1)",
            4,
            "self.state.n ",
        ),
        (
            "local s = self.state\nlocal n = s.t[event.avatar] or 0\npcall(world.sleep, 1)\ns.t[event.avatar] = n + 1",
            4,
            "self.state.t[...] ",
        ),
        (
            "local t = self.state.t\nif event.args then world.sleep(1) end\nself.state.t = { x = t.x + 1 }",
            3,
            "self.state.t ",
        ),
        (
            "local n = self.state.seats[2]\nTRADE\nworld.sleep(1)\nself.state.seats[2] = not n",
            4,
            "self.state.seats[2] ",
        ),
        ("local n = self.state.n\nfor _ = 1, 2 do\nself.state.n = n\nworld.sleep(1)\nend", 3, "self.state.n "),
    ] {
        let found = warned(body);
        assert!(matches!(&found[..], [(at, text)] if *at == line && text.contains(path)), "{body}: {found:?}");
    }
}

#[test]
fn a_write_that_the_guard_cannot_judge_is_pointed_out() {
    for body in [
        "local n = self.state.n\nworld.sleep(1)\nself.state.n = math.max(n + 1, self.state.n)",
        "if self.state.n > 0 then return end\nworld.sleep(1)\nif self.state.n < 9 then self.state.n = 1 end",
        "local n = self.state.copy\nworld.sleep(1)\nself.state.n = n + 1",
    ] {
        let found = warned(body);
        assert!(matches!(&found[..], [(3, text)] if text.contains("is not refused")), "{body}: {found:?}");
    }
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

#[test]
fn a_store_is_held_to_the_same_rules() {
    for (body, warning) in [
        ("local n = s:get('n'); world.sleep(1); s:set('n', n + 1)", Some("a store's key")),
        ("s:set(event.avatar, s:get(event.avatar) + world.call('a', 'f'))", None),
        ("TRADE; world.read('a'); s:set('sold', true)", None),
        ("local n = s:get('n'); world.sleep(1); s:set('m', n); s:set('n', s:get('n') - n)", None),
        ("TRADE; s:set('sold', true); self.state.last = world.read('a').version", None),
    ] {
        let found = warned(&format!("local s = world.store('s'); {body}"));
        assert_eq!(found.len(), warning.iter().len(), "{body}: {found:?}");
        assert!(warning.is_none_or(|warning| found[0].1.contains(warning)), "{body}: {found:?}");
    }
}

#[test]
fn safe_code_gets_no_warning() {
    for body in [
        "local left = self.state.left; world.read('a'); TRADE; self.state.left = left - 1",
        "self.state.n += CALL",
        "local left = self.state.left; TRADE; world.read('a'); TRADE; self.state.left = left - 1",
        "self.state.n += world.count('a', 'coins')",
        "local n = self.state.n; world.sleep(1); self.state.n += 1; self.state.before = n",
        "local n = self.state.n; world.sleep(1); self.state.n -= n",
        "if self.state.n > 0 then return end; world.sleep(1); if self.state.n > 0 then return end; self.state.n = 1",
        "if self.state.owner then return end; world.sleep(1); if not self.state.owner then self.state.owner = 1 end",
        "world.lock('n'); local n = self.state.n; world.call('a', 'f'); self.state.n = n + 1",
        "local n = self.state.n; if n > 0 then world.sleep(1); return end; self.state.n = n + 1",
        "local n = self.state.t[event.avatar]; world.sleep(1); self.state.t[event.args] = n",
        "for _ = 1, 2 do local n = self.state.n; self.state.n = n + 1; world.sleep(1) end",
        "TRADE; self.state.left -= 1; local view = world.read('a'); self.state.last = view.version",
        "TRADE; return world.count(event.avatar, 'coins')",
    ] {
        assert_eq!(warned(body), [], "{body}");
    }
}
