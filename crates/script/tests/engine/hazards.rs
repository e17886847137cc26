//! The warnings of `check`.

use crate::rig::handler;
use lanternfall_script::warnings;

/// The lines of `body` that get a warning, from 1, and the warnings' texts.
fn warned(body: &str) -> Vec<(u32, String)> {
    let trade = "world.trade({ with = event.avatar, take = { coins = 1 } })";
    warnings(&handler(&body.replace("TRADE", trade))).into_iter().map(|it| (it.line - 1, it.message)).collect()
}

#[test]
fn a_value_that_is_kept_across_a_wait_and_written_back_is_pointed_out() {
    for (body, line, path) in [
        ("local n = self.state.n\nworld.sleep(1)\nself.state.n = n + 1", 3, "self.state.n "),
        (
            "local n = self.state.n\nworld.lock('a')\nprint(self.state.n)\nself.state.n = math.max(n, 1)",
            4,
            "self.state.n ",
        ),
        ("self.state.n += world.call('a', 'f')", 1, "self.state.n "),
        (
            "local s = self.state\nlocal n = s.t[event.avatar] or 0\npcall(world.write, 'a', {})\ns.t[event.avatar] = n + 1",
            4,
            "self.state.t[...] ",
        ),
        (
            "local t = self.state.t\nif event.args then world.sleep(1) end\nself.state.t = { x = t.x + 1 }",
            3,
            "self.state.t ",
        ),
        ("local n = self.state.seats[2]\nTRADE\nTRADE\nself.state.seats[2] = not n", 4, "self.state.seats[2] "),
        ("local n = self.state.n\nfor _ = 1, 2 do\nself.state.n = n\nworld.sleep(1)\nend", 3, "self.state.n "),
    ] {
        let found = warned(body);
        assert!(matches!(&found[..], [(at, text)] if *at == line && text.contains(path)), "{body}: {found:?}");
    }
}

#[test]
fn a_read_between_a_trade_and_its_record_is_pointed_out() {
    for (body, line) in [
        ("TRADE\nlocal view = world.read(event.avatar)\nself.state.left -= 1", 2),
        ("TRADE\nprint(1)\ntable.insert(self.state.buyers, world.count(event.avatar, 'coins'))", 3),
    ] {
        let found = warned(body);
        assert!(matches!(&found[..], [(at, text)] if *at == line && text.contains("its record")), "{body}: {found:?}");
    }
}

#[test]
fn a_store_is_held_to_the_same_rules() {
    for (body, warning) in [
        ("local n = s:get('n'); world.sleep(1); s:set('n', n + 1)", Some("a store's value")),
        ("s:set(event.avatar, s:get(event.avatar) + world.call('a', 'f'))", Some("a store's value")),
        ("TRADE; world.read('a'); s:set('sold', true)", Some("its record")),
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
        "self.state.n += world.count('a', 'coins')",
        "local n = self.state.n; world.sleep(1); self.state.n += 1; self.state.before = n",
        "local n = self.state.n; world.sleep(1); self.state.n -= n",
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
