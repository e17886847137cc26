//! `require`, and the bundles that bring a script its modules.

use crate::rig::*;
use lanternfall_model::source::Bundler;
use lanternfall_model::{Code, Error};
use lanternfall_script::{compile, lint};
use serde_json::json;

pub fn bundle(source: &str, modules: &[(&str, &str)]) -> Result<String, Error> {
    let mut bundler = Bundler::new("s", source)?;
    while let Some(wanted) = bundler.wanted() {
        let found = modules.iter().find(|(name, _)| wanted == *name).map(|(_, text)| *text);
        bundler.add(found.ok_or_else(|| Code::NotFound.because("it is missing")))?;
    }
    Ok(bundler.finish())
}

fn rig(source: &str, modules: &[(&str, &str)]) -> Rig {
    Rig::module(&bundle(source, modules).unwrap(), json!({}))
}

#[test]
fn a_module_is_loaded_once_and_has_its_own_globals() {
    let modules = [
        ("a", "secret = 1; return { shared = require('./c'), secret = function() return secret end }"),
        ("b", "local c = require './c'; return function() return c end"),
        ("c", "return {}"),
    ];
    let source = "local a = require('./a') -- require('./comment')
        return { go = function() return { a.shared == require('./b')(), a.secret(), secret == nil, [[require('./text')]] } end }";
    assert_eq!(rig(source, &modules).run().unwrap(), json!([true, 1, true, "require('./text')"]));
}

#[test]
fn a_path_starts_from_the_folder_of_the_file_that_holds_it() {
    let modules = [
        ("util", "return { at = 'top' }"),
        ("lib", "return { own = require('@self/util'), beside = require('./util') }"),
        ("lib/util", "return { at = 'lib' }"),
        ("lib/late", "return function() return require('./util').at, require('../util').at end"),
        ("../shared/words", "return require('./more')"),
        ("../shared/more", "return 'up'"),
    ];
    let source = handler(
        "local lib = require('./lib')
        return { lib.own == require('./lib/util'), lib.beside.at, require('../shared/words'), require('./lib/late')() }",
    );
    assert_eq!(rig(&source, &modules).run().unwrap(), json!([true, "top", "up", "lib", "top"]));
}

#[test]
fn a_sleep_is_found_in_a_folder_whose_module_has_a_namesake() {
    let modules = [
        ("nap", "return function() end"),
        ("lib/nap", "return function() world.sleep(1) end"),
        ("lib/all", "return require('./nap')"),
    ];
    let source = handler("require('./nap')(); local n = self.state.n; require('./lib/all')(); self.state.n = n + 1");
    let findings = lint("s", &bundle(&source, &modules).unwrap());
    assert!(findings.len() == 1 && findings[0].message.contains("of lib/nap"), "{findings:?}");
}

#[test]
fn handlers_can_come_from_a_module() {
    let module = "return { go = function(self, event)
        self.state.n = 1; world.sleep(1); local keys = ''
        for key in { b = 1, a = 1 } do keys ..= key end
        return { self.id, event.name, keys } end }";
    let mut rig = rig("return require('./base')", &[("base", module)]);
    assert_eq!(rig.run().unwrap(), json!(["r:me", "go", "ab"]));
}

#[test]
fn an_error_names_the_modules_line_and_the_scripts() {
    let mut rig = rig(&handler("require('./m')()"), &[("m", "\n\n\n\nreturn function() error('no') end")]);
    let Step::Failed(error, place) = rig.start() else { panic!("it did not fail") };
    assert_eq!((&*error.message, place.as_deref()), ("m:5: no", Some("s:2")));
}

#[test]
fn a_fault_in_a_module_is_refused_with_its_place() {
    let source = "\nlocal m = require('./m'); return { go = m }";
    for (module, part) in [
        ("\n\nreturn +", "m:3: Expected"),
        ("\nerror('early')", "m:2: early"),
        ("local x = 1", "m:1: a module must return a value"),
        ("local n = 0\nreturn function() n += 1 end", "m:2: this changes the module variable `n`"),
        ("while true do end", "m:1: a script's top-level code may use"),
        ("\nreturn require('./gone')", "m:2: cannot require ./gone: it is missing"),
        ("return require('./m')", "m:1: cannot require ./m: modules may not require each other in a circle"),
        ("return require('./a b')", "m:1: module name"),
        ("return require('.//etc/up')", "m:1: module name"),
        ("return require('./lib/init')", "m:1: an init file is its folder's module"),
        ("return require('./lib/../m')", "in a circle"),
        ("return 0x0110_0001_0000_0001", "m:1: 0x0110_0001_0000_0001 is beyond 2^53"),
        ("\nreturn 76561198000000001", "m:2: 76561198000000001 is beyond 2^53"),
    ] {
        assert_error(bundle(source, &[("m", module)]).and_then(|it| compile("s", &it)), Code::Invalid, part);
    }
    assert_error(bundle(source, &[("m", &" ".repeat(65_500))]), Code::Limit, "with its modules");
}

#[test]
fn what_a_module_holds_is_frozen() {
    let modules = [("m", "local seen = {}; local function put(t) t.x = 1 end; return function() put(seen) end")];
    assert_error(rig(&handler("require('./m')()"), &modules).run(), Code::ScriptError, "read-only");
}

#[test]
fn the_hash_covers_the_modules() {
    let hash = |module| compile("s", &bundle("return require('./m')", &[("m", module)]).unwrap()).unwrap().hash;
    assert_ne!(hash("return {}"), hash("return { 1 }"));
}

#[test]
fn a_module_that_deploy_could_not_find_is_an_error() {
    assert_fails("return require('./' .. event.name)", Code::Invalid, "in quotes");
    let findings = lint("s", &handler("return require('util')"));
    assert!(findings.len() == 1 && findings[0].line == 2 && findings[0].message.contains("./name"), "{findings:?}");
}

#[test]
fn lint_finds_handlers_that_are_named_and_missing() {
    let source = "local m = require('./m')
        return { _close = m, go = function(self, event)
            world.after(math.max(1, 2), '_clsoe', { 1, 2 })
            world.every(10, '_gone'); world.watch('a', 'Go')
            world.cancel('_cloze'); world.cancel('_from_an_old_version')
            world.send(self.id, '_colse'); world.send('other', 'theirs')
            world.after(1, '_close'); world.after(1, event.args); world.after(1, '_cl' .. 'ose')
        end }";
    let bundle = bundle(source, &[("m", "return function()\nworld.after(1, '_clos')\nend")]).unwrap();
    let findings: Vec<_> = lint("s", &bundle).iter().map(|it| it.to_error("s").message.to_string()).collect();
    let expected = [
        "s:3: the script has no handler `_clsoe`; did you mean _close?",
        "s:4: the script has no handler `Go`; did you mean go?",
        "s:4: the script has no handler `_gone`",
        "s:5: the script has no handler `_cloze`; did you mean _close?",
        "s:6: the script has no handler `_colse`; did you mean _close?",
        "m:2: the script has no handler `_clos`; did you mean _close?",
    ];
    assert_eq!(findings, expected);
}
