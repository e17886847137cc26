//! What a deploy over HTTP checks, where it finds modules, and what its resend gets.

use crate::cluster::lanternfall;
use crate::world::{self, Visitor};
use serde_json::json;

const QUEST: &str = "local levels = require('./levels')\nreturn { ask = function() return levels.top end }";

#[test]
fn a_deploy_refuses_what_check_does() {
    let cluster = world::start();
    let operator = Visitor::operator(&cluster, 1);
    for (source, words) in [
        ("return { touch = function() world.after(10, '_clsoe') end, _close = function() end }", "no handler `_clsoe`"),
        ("return { touch = function() wrold.sleep(1) end }", "unknown global `wrold`"),
    ] {
        let answer = operator.send("PUT /v1/scripts/gate", source);
        assert_eq!(answer.failure(), (400, "invalid"));
        assert!(answer.message().contains(words), "{}", answer.message());
    }
}

#[test]
fn a_script_whose_module_was_a_file_can_be_fetched_and_deployed_again() {
    let (cluster, folder) = (world::start(), tempfile::tempdir().unwrap());
    std::fs::write(folder.path().join("levels.luau"), "return { top = 3 }").unwrap();
    std::fs::write(folder.path().join("quest.luau"), QUEST).unwrap();
    let deployed =
        lanternfall().arg("deploy").arg(folder.path().join("quest.luau")).arg("--cluster").arg(cluster.path()).output();
    assert!(deployed.unwrap().status.success());
    let operator = Visitor::operator(&cluster, 1);
    let fetched = operator.get("/v1/scripts/quest");
    let again = operator.send("PUT /v1/scripts/quest", fetched["source"].as_str().unwrap()).ok();
    assert_eq!(again["hash"], fetched["hash"]);
    assert_eq!(operator.send("PUT /v1/scripts/other", QUEST).failure(), (400, "invalid"));
}

#[test]
fn a_resent_deploy_gets_its_first_answer_whatever_has_become_of_its_module() {
    let cluster = world::start();
    let operator = Visitor::operator(&cluster, 1);
    let deploy = |source: &str| operator.keyed("first").send("PUT /v1/scripts/quest", source);
    operator.send("PUT /v1/scripts/levels", "return { top = 1 }").ok();
    let first = deploy(QUEST).ok();
    let large = format!("return {{ top = 3 }} --{}", "x".repeat(65_500));
    for module in ["return { top = 2 }", &large] {
        operator.send("PUT /v1/scripts/levels", module).ok();
        assert_eq!(deploy(QUEST).ok(), first);
    }
    assert_eq!(deploy(&format!("{QUEST}\n")).failure(), (400, "invalid"), "it is another request");
    assert_eq!(operator.keyed("second").send("PUT /v1/scripts/quest", QUEST).failure().1, "limit");
    assert_eq!(operator.get("/v1/scripts/quest")["versions"], json!([first["hash"]]));
}

#[test]
fn modules_in_folders_are_tested_deployed_and_kept_for_a_deploy_over_http() {
    let (cluster, folder) = (world::start(), tempfile::tempdir().unwrap());
    let shop = "local lib, words = require('./lib'), require('../shared/words')
        return { quote = function() return `{lib.apple} {words.money}` end }";
    let test = "test('quote', function()
        sim.spawn('fair:shop', { script = 'shop' })
        expect(sim.send('fair:shop', 'quote'), `{require('./lib').apple} coins`) end)";
    for (file, text) in [
        ("game/shop.lua", shop),
        ("game/shop.test.luau", test),
        ("game/lib/init.luau", "return require('@self/prices')"),
        ("game/lib/prices.lua", "return { apple = #require('../../shared/words').money }"),
        ("shared/words/init.lua", "return { money = 'coins' }"),
    ] {
        let file = folder.path().join(file);
        std::fs::create_dir_all(file.parent().unwrap()).unwrap();
        std::fs::write(file, text).unwrap();
    }
    let game = folder.path().join("game");
    assert!(lanternfall().current_dir(&game).args(["test", "shop.test.luau"]).status().unwrap().success());
    let deployed =
        lanternfall().current_dir(&game).args(["deploy", "shop.lua", "--cluster"]).arg(cluster.path()).status();
    assert!(deployed.unwrap().success());
    let operator = Visitor::operator(&cluster, 1);
    assert_eq!(operator.get("/v1/scripts/shop")["hash"], operator.send("PUT /v1/scripts/shop", shop).ok()["hash"]);
    cluster.ok(1, "PUT", "/v1/objects/fair:shop", json!({ "script": "shop" }));
    assert_eq!(cluster.ok(1, "POST", "/v1/objects/fair:shop/events/quote", "")["result"], "5 coins");
    let other = operator.send("PUT /v1/scripts/other", "return require('./lib/prices')");
    assert!(other.message().contains("deploy once with the command line"));
}

/// Bug 1508.
#[test]
fn a_script_that_another_requires_is_never_skipped_for_its_problems() {
    let (cluster, folder) = (world::start(), tempfile::tempdir().unwrap());
    let deploy = |name: &str, source: &str| {
        let sign = format!("local it = require('./{name}')\nreturn {{ show = function() return type(it) end }}");
        std::fs::write(folder.path().join("sign.luau"), sign).unwrap();
        std::fs::write(folder.path().join(format!("{name}.luau")), source).unwrap();
        let arguments = ["deploy", &format!("{name}.luau"), "sign.luau", "--cluster"];
        lanternfall().current_dir(&folder).args(arguments).arg(cluster.path()).output().unwrap().status.success()
    };
    let unsafe_sleep =
        "return { go = function(self) local n = self.state.n; world.sleep(9); self.state.n = n + 1 end }";
    assert!(!deploy("till", unsafe_sleep));
    assert!(!deploy("stall", "return 5"), "the live stall would keep its old code");
    assert_eq!(Visitor::operator(&cluster, 1).send("GET /v1/scripts/sign", "").status, 404);
    assert!(deploy("price", "return 5"));
}

/// Bug 1508.
#[test]
fn a_required_file_is_a_mere_module_only_if_it_cannot_stand_alone() {
    let folder = tempfile::tempdir().unwrap();
    let door = "local part = require('./part')\nreturn { close = function() part.go() end }";
    std::fs::write(folder.path().join("door.luau"), door).unwrap();
    let passes = |part: &str| {
        std::fs::write(folder.path().join("part.luau"), part).unwrap();
        lanternfall().current_dir(&folder).args(["check", "door.luau", "part.luau"]).output().unwrap().status.success()
    };
    assert!(passes("return { go = function() world.after(100, 'close') end }"));
    let by_another_path = lanternfall().current_dir(&folder).args(["check", "door.luau", "./part.luau"]).output();
    assert!(by_another_path.unwrap().status.success());
    assert!(!passes("return { go = function() world.after(100, 'clos') end }"));
    assert!(!passes("return { state_version = '2', _upgrade = function() end, go = function() end }"));
}

/// Bug 6203.
#[test]
fn a_deploy_replaces_a_live_module_only_with_the_script_that_it_came_from() {
    let (cluster, folder) = (world::start(), tempfile::tempdir().unwrap());
    let operator = Visitor::operator(&cluster, 1);
    let put = |query: &str| operator.send(&format!("PUT /v1/scripts/quest{query}"), format!("-- {query}\n{QUEST}"));
    let levels = |top: u32| format!("return {{ top = {top} }}");
    let top = || {
        let id = format!("/v1/objects/r:quest{}", fastrand::u64(..));
        cluster.ok(1, "PUT", &id, json!({ "script": "quest" }));
        cluster.ok(1, "POST", &format!("{id}/events/ask"), "")["result"].take()
    };
    operator.send("PUT /v1/scripts/levels", levels(1)).ok();
    std::fs::write(folder.path().join("levels.luau"), levels(12)).unwrap();
    std::fs::write(folder.path().join("quest.luau"), QUEST).unwrap();
    let deploy = ["deploy", "quest.luau", "--cluster"];
    assert!(lanternfall().current_dir(&folder).args(deploy).arg(cluster.path()).status().unwrap().success());

    let refused = put("");
    assert!(refused.failure() == (409, "conflict") && refused.message().contains("./levels"), "{}", refused.message());
    assert_eq!(put("?modules=newest").failure(), (400, "invalid"));
    put("?modules=keep").ok();
    assert_eq!(top(), 12);
    put("?modules=replace").ok();
    assert_eq!(top(), 1);
    for (query, new) in [("", 2), ("?modules=keep", 3)] {
        operator.send("PUT /v1/scripts/levels", levels(new)).ok();
        put(query).ok();
        assert_eq!(top(), new);
    }
}

/// Bug 11422.
#[test]
fn an_edit_after_a_rollback_does_not_bring_the_undone_module_back() {
    let cluster = world::start();
    let operator = Visitor::operator(&cluster, 1);
    let put = |edit: &str, query: &str| {
        operator.send(&format!("PUT /v1/scripts/quest{query}"), format!("-- {edit}\n{QUEST}"))
    };
    let set_top = |top: u32| operator.send("PUT /v1/scripts/levels", format!("return {{ top = {top} }}")).ok();
    let top = || {
        let id = format!("/v1/objects/r:quest{}", fastrand::u64(..));
        cluster.ok(1, "PUT", &id, json!({ "script": "quest" }));
        cluster.ok(1, "POST", &format!("{id}/events/ask"), "")["result"].take()
    };
    for new in [12, 0] {
        set_top(new);
        put("first", "").ok();
    }
    operator.send("POST /v1/scripts/quest/rollback", "").ok();
    for edit in ["second", "third"] {
        assert_eq!(put(edit, "").failure(), (409, "conflict"));
        put(edit, "?modules=keep").ok();
        assert_eq!(top(), 12);
    }
    set_top(13);
    put("fourth", "").ok();
    assert_eq!(top(), 13);
}
