//! What `compile` and `lint` accept and refuse.

use crate::rig::*;
use lanternfall_model::Code;
use lanternfall_script::{Purpose, compile, compile_for, lint};
use serde_json::json;

#[test]
fn a_fault_is_refused_with_its_line() {
    for (source, part) in [
        ("local m = {}\nfunction m.f(\nreturn m", "s:3: Expected"),
        ("local m = {}\nlocal x = nil + 1\nreturn m", "s:2: attempt to perform arithmetic"),
        ("local m = {}\nfunction m.f() end\n", "s:2: a script must return"),
        ("\nlocal t = world.now()\nreturn {}", "s:2: world calls and math.random work only inside a handler"),
        ("\nlocal t = math.random()\nreturn {}", "s:2: world calls and math.random"),
        ("\nworld.all({ print })\nreturn {}", "s:2: world calls"),
        ("\nwhile true do end", "s:2: a script's top-level code may use"),
        ("local t = {}\nfor i = 1, 100 do t[i] = table.create(10000, 0) end return {}", "s:2: a script's top-level"),
        ("return {\nmax_age_ms = 'soon' }", "s:2: max_age_ms must be"),
        ("\nreturn setmetatable({}, { __mode = 'v' })", "s:2: weak tables"),
        ("return {}\n\0 garbage", "s:2: the source has a NUL"),
    ] {
        assert_error(compile("s", source), Code::Invalid, part);
    }
    assert_error(compile("s", &"-- x\n".repeat(20_000)), Code::Limit, "65536 bytes");
    assert_error(compile("no spaces", "return {}"), Code::Invalid, "script name");
}

#[test]
fn a_bom_and_crlf_work_like_a_clean_file() {
    let mut rig = Rig::module("\u{feff}return {\r\n\r\ngo = function() error([[a\r\nb]]) end }\r\n", json!({}));
    assert_error(rig.run(), Code::ScriptError, "s:3: a\nb");
}

#[test]
fn the_hash_covers_the_name_and_the_source() {
    let hash = |name, source| compile(name, source).unwrap().hash;
    assert_eq!(hash("a", "return {}"), hash("a", "return {}"));
    assert_ne!(hash("a", "return {}"), hash("b", "return {}"));
    assert_ne!(hash("a", "return {}"), hash("a", "return { }"));
}

fn with_variable(declaration: &str, body: &str) -> String {
    format!("{declaration}\nreturn {{ go = function(self)\n{body}\nend }}")
}

#[test]
fn changing_a_module_variable_is_refused_at_deploy() {
    for (declaration, body, line) in [
        ("local v = 0", "v += 1", 3),
        ("local v = 0", "pcall(function() v = 2 end)", 3),
        ("v = 0", "v = 1", 3),
        ("", "v = 1", 3),
        ("local v = {}", "v[self.id] = true", 3),
        ("local v = { inner = {} }", "v.inner.x = 1", 3),
        ("local v = {}", "table.insert(v, self.id)", 3),
        ("local v = 0; local function bump() v += 1 end", "bump()", 1),
        ("local count = (function() local v = 0; return function() v += 1 end end)()", "count()", 1),
        ("local t = setmetatable({}, (function(v) return { __call = function() v += 1 end } end)(0))", "t()", 1),
    ] {
        let part = format!("s:{line}: this changes the module variable `v`, and module variables are constants");
        assert_error(compile("s", &with_variable(declaration, body)), Code::Invalid, &part);
    }
    // Top-level code may take another path on a node, so each load looks again.
    for body in ["v += 1", "pcall(function() v = 2 end)"] {
        let loaded = compile_for(Purpose::Restore, "s", &with_variable("local v = 0", body));
        assert_error(loaded, Code::Invalid, "has left a function that changes a module variable");
    }
    for iterator in ["string.gmatch('a b', '%a')", "{ [string.gmatch('a', '.')] = 1 }"] {
        assert_error(
            compile("s", &with_variable(&format!("local v = {iterator}"), "return v")),
            Code::Invalid,
            "self.state",
        );
    }
}

#[test]
fn a_change_that_deploy_cannot_see_fails_when_it_runs() {
    for (declaration, body) in [
        ("local v = {}; local function put(t) t.x = 1 end", "put(v)"),
        ("v = {}", "v.x = 1"),
        ("local v = setmetatable({}, { __index = {} })", "getmetatable(v).__index.x = 1"),
        ("local v = {}", "setmetatable(v, {})"),
        ("", "string.upper = nil"),
        ("", "getmetatable('').__index = {}"),
        ("", "getmetatable(vector.zero).__index = nil"),
        ("", "getmetatable(world).__index = nil"),
        ("", "getmetatable(select(2, pcall(world.read))).__tostring = nil"),
    ] {
        assert_error(Rig::module(&with_variable(declaration, body), json!({})).run(), Code::ScriptError, "self.state");
    }
}

#[test]
fn top_level_code_may_build_its_constants() {
    let source = "local pairs, floor = pairs, math.floor
        local m, total = {}, 0
        local function register(name, n) total += n; m[name] = function() return floor(total) + double(n) end end
        function double(n) local sum = 0; pcall(function() sum += 2 * n end); return sum end
        for name, n in pairs({ go = 1, other = 2 }) do register(name, n) end
        return m";
    let mut rig = Rig::module(source, json!({}));
    assert_eq!(rig.script.handlers, ["go", "other"]);
    assert_eq!([rig.run().unwrap(), rig.run().unwrap()], [5, 5]);
}

#[test]
fn nothing_reaches_outside_the_sandbox() {
    let names = "os, debug, coroutine, loadstring, getfenv, setfenv, gcinfo, collectgarbage, _G";
    assert_eq!(result_of(&format!("return next({{ {names} }}) == nil")), true);
}

#[test]
fn lint_finds_every_mistake_with_its_line() {
    let source = "local hits = 0
        function helper() end
        return { go = function(self)
            world.raed('a'); helper()
            hits += 1
            return prnt(math.flor(os.time()))
        end }";
    let findings: Vec<_> =
        lint("s", source).into_iter().map(|found| format!("{}: {}", found.line, found.message)).collect();
    assert_eq!(findings.len(), 5, "{findings:?}");
    assert_eq!(findings[0], "4: world.raed does not exist; did you mean world.read?");
    assert!(findings[1].starts_with("5: this changes the module variable `hits`"));
    assert_eq!(findings[2], "6: math.flor does not exist; did you mean math.floor?");
    assert_eq!(findings[3], "6: unknown global `os`; use world.now()");
    assert_eq!(findings[4], "6: unknown global `prnt`; did you mean print?");
    assert_eq!(lint("s", "return {\n+ }")[0].line, 2);
    assert_eq!(lint("s", &handler("for _, v in self.state do world.emit('e', string.upper(v)) end")), []);
}

#[test]
fn a_field_that_a_metamethod_has_changed_is_not_folded() {
    let setter = "setmetatable({}, { __add = set, __index = set, __concat = set })";
    for passing in ["local _ = setter + bag", "local _ = setter[bag]", "setter ..= bag"] {
        let body = format!(
            "local function set(_, other) other.n = 5; return 0 end
            local bag, setter = {{ n = 1 }}, {setter}; {passing}; return bag.n"
        );
        assert_eq!(result_of(&body), 5, "{passing}");
    }
}

#[test]
fn a_restored_handler_gets_the_folding_that_it_had() {
    let source = handler(
        "local bag, setter = { n = 1 }, setmetatable({}, { __add = function(_, other) other.n = 5; return 0 end })
        local _ = setter + bag; return bag.n",
    );
    let resumed = |digest| compile_for(Purpose::Resume(digest), "s", &source).unwrap();
    let mut rig = Rig::module(&source, json!({}));
    let (right, wrong) = (rig.script.code_digest(), resumed(None).code_digest());
    for (digest, result) in [(Some(right), 5), (None, 1), (Some(wrong), 1), (Some(right), 5)] {
        rig.script = resumed(digest);
        assert_eq!(rig.run().unwrap(), result);
    }
    let plain = handler("return 1");
    assert_eq!(compile_for(Purpose::Resume(None), "s", &plain).unwrap().hash, compile("s", &plain).unwrap().hash);
}

/// A release's code is kept under the hash of its name and source, and may be in an engine's cache.
#[test]
fn code_that_folds_otherwise_than_a_releases_does_not_share_its_hash() {
    let source = handler(
        "local bag, setter = { n = 1 }, setmetatable({}, { __add = function(_, other) other.n = 5; return 0 end })
        local _ = setter + bag; return bag.n",
    );
    let released_hash = |source: &str| {
        u128::from_le_bytes(*blake3::hash(format!("s:{source}").as_bytes()).as_bytes().first_chunk().unwrap())
    };
    let mut rig = Rig::module(&source, json!({}));
    rig.script = compile_for(Purpose::Resume(None), "s", &source).unwrap();
    rig.script.hash = released_hash(&source);
    assert_eq!(rig.run().unwrap(), 1);
    rig.script = compile("s", &source).unwrap();
    assert_eq!(rig.run().unwrap(), 5);
    let plain = handler("return getmetatable(setmetatable({}, {})) ~= nil");
    assert_eq!(compile("s", &plain).unwrap().hash, released_hash(&plain));
}

#[test]
fn an_init_that_is_only_inherited_is_refused_at_deploy() {
    let source = "local base = { _init = function() end }\nreturn setmetatable({}, { __index = base })";
    assert_error(compile("s", source), Code::Invalid, "s:2: `_init` is inherited");
    lanternfall_script::compile_for(lanternfall_script::Purpose::Restore, "s", source).unwrap();
    compile("s", &source.replace("({},", "({ _init = base._init },")).unwrap();
}
