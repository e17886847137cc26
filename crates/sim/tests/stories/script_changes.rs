//! Objects whose script is deleted, replaced or not yet at hand.

use crate::strangers::{Plaza, event, made_by};
use crate::world::{World, world};
use lanternfall_model::protocol::Op;
use lanternfall_model::{Code, MS, SECOND, script_object_id};
use lanternfall_sim::Cluster;
use serde_json::json;

fn purse(init: &str) -> String {
    format!(
        "return {{ state_version = 2, _init = function(self) {init} end,
        _upgrade = function(self) self.state.cents *= 100 end,
        make = function() world.sleep(3000) world.spawn({{ name = 'own', script = 'purse', state = {{ cents = 5 }} }}) end,
        look = function(self) return {{ self.state.ready or false, self.state.cents }} end }}"
    )
}

const READY: &str = "self.state.ready = true";

fn delete_script(cluster: &mut Cluster, name: &str) {
    cluster.call(&script_object_id("operator", name), Op::Delete).unwrap();
    cluster.run_for(SECOND);
}

/// The object says that it has no script, and starts once that is back.
fn starts_after_the_deletion(cluster: &mut Cluster, id: &str) {
    for _ in 0..2 {
        assert_eq!(cluster.event(id, "look", json!(null)).unwrap_err().code, Code::NotFound);
        cluster.fail_over(id);
    }
    cluster.deploy("purse", &purse(READY)).unwrap();
    cluster.run_for(SECOND);
    assert_eq!(cluster.event(id, "look", json!(null)), Ok(json!([true, 5])));
}

#[test]
fn an_init_that_has_failed_is_still_owed_after_its_script_was_deleted() {
    let cluster = &mut world();
    cluster.deploy("purse", &purse("error('typo')")).unwrap();
    cluster.create("r:kid", Some("purse"), json!({ "cents": 5 }), &[]).unwrap();
    assert_eq!(cluster.event("r:kid", "look", json!(null)).unwrap_err().code, Code::ScriptError);
    delete_script(cluster, "purse");
    starts_after_the_deletion(cluster, "r:kid");
}

#[test]
fn so_is_that_of_an_object_that_was_spawned_meanwhile() {
    for (maker, child) in [("maker", "r:kid"), ("purse", "r:own")] {
        let cluster = &mut world();
        let spawn = "world.spawn({ name = 'kid', script = 'purse', state = { cents = 5 } })";
        cluster.deploy("maker", &format!("return {{ make = function() world.sleep(3000) {spawn} end }}")).unwrap();
        cluster.deploy("purse", &purse(READY)).unwrap();
        cluster.create("r:first", Some("purse"), json!({}), &[]).unwrap();
        cluster.create("r:maker", Some(maker), json!({}), &[]).unwrap();
        let making = cluster.begin_event("r:maker", "make", json!(null));
        cluster.run_for(100 * MS);
        delete_script(cluster, "purse");
        cluster.wait(making).unwrap();
        starts_after_the_deletion(cluster, child);
    }
}

#[test]
fn what_old_code_with_no_init_spawns_meanwhile_is_upgraded() {
    let cluster = &mut world();
    cluster.deploy("purse", &purse("").replace("state_version = 2, _init", "unused")).unwrap();
    cluster.create("r:maker", Some("purse"), json!({}), &[]).unwrap();
    let making = cluster.begin_event("r:maker", "make", json!(null));
    cluster.run_for(100 * MS);
    delete_script(cluster, "purse");
    cluster.wait(making).unwrap();
    cluster.deploy("purse", &purse("").replace("_init", "unused")).unwrap();
    cluster.run_for(SECOND);
    cluster.event("r:own", "look", json!(null)).unwrap();
    assert_eq!(cluster.field("r:own", "cents"), 500);
}

#[test]
fn an_init_that_is_half_done_outlasts_its_scripts_deletion() {
    let cluster = &mut world();
    let source = |end: &str| {
        format!(
            "return {{ look = function(self) return self.state.ready end, _init = function(self)
            world.write('bank', {{ add = {{ n = 1 }} }}) {end} end }}"
        )
    };
    cluster.create("bank", None, json!({ "n": 0 }), &[]).unwrap();
    cluster.deploy("purse", &source("error('typo')")).unwrap();
    cluster.create("r:kid", Some("purse"), json!({}), &[]).unwrap();
    cluster.run_for(SECOND);
    delete_script(cluster, "purse");
    cluster.deploy("purse", &source(READY)).unwrap();
    cluster.run_for(SECOND);
    assert_eq!(cluster.event("r:kid", "look", json!(null)), Ok(json!(true)));
    assert_eq!(cluster.field("bank", "n"), 1);
}

#[test]
fn sends_that_wait_for_new_code_keep_their_order_under_a_new_owner() {
    const RENT: &str = "rent = function(self) self.state.rented = true world.sleep(100000) end, look = function() end";
    for is_restored in [false, true] {
        let mut cluster = world();
        cluster.deploy("room", &format!("return {{ {RENT} }}")).unwrap();
        let sends = "for n = 1, 5 do world.send('inn:room', 'credit', n) end";
        cluster.deploy("payer", &format!("return {{ go = function() {sends} end }}")).unwrap();
        cluster.create("inn:room", Some("room"), json!({}), &[]).unwrap();
        cluster.create("bank:payer", Some("payer"), json!({}), &[]).unwrap();
        cluster.begin_event("inn:room", "rent", json!(null));
        cluster.run_for(100 * MS);
        let new = "state_version = 2, _upgrade = function(self) self.state.log = '' end,
            credit = function(self, event) self.state.log ..= event.args end";
        cluster.deploy("room", &format!("return {{ {RENT}, {new} }}")).unwrap();
        cluster.run_for(SECOND);
        cluster.call_as_another("inn:room", event("look", json!(null))).unwrap();
        cluster.event("bank:payer", "go", json!(null)).unwrap();
        cluster.run_for(SECOND);
        match is_restored {
            true => cluster = crate::restore::restored(&mut cluster),
            false => cluster.fail_over("inn:room"),
        }
        cluster.run_for(110 * SECOND);
        assert_eq!(cluster.field("inn:room", "log"), "12345", "restored: {is_restored}");
    }
}

fn set_script(name: &str) -> Op {
    Op::SetScript { script: name.into(), init: false }
}

/// The object's shard has used none of the scripts.
fn with_unused_scripts() -> Cluster {
    let mut cluster = world();
    for name in ["first", "second"] {
        cluster.deploy(name, &format!("return {{ name = function() return '{name}' end }}")).unwrap();
    }
    cluster.create("r:x", Some("kit"), json!({ "n": 1 }), &[]).unwrap();
    cluster
}

#[test]
fn a_change_of_script_does_not_get_the_error_of_another() {
    // The second must come while the first one's script is being looked for.
    for (names, gap) in (0..8).flat_map(|gap| [(["typo", "first"], gap), (["first", "typo"], gap)]) {
        let cluster = &mut with_unused_scripts();
        let changes = names.map(|name| {
            cluster.run_for(gap * MS / 8);
            cluster.begin("r:x", set_script(name))
        });
        assert_eq!(changes.map(|change| cluster.wait(change).is_ok()), names.map(|name| name == "first"));
    }
}

#[test]
fn a_clients_later_requests_stay_behind_its_change_of_script() {
    let cluster = &mut with_unused_scripts();
    let names = ["first", "second", "first"];
    let asked = names.map(|name| {
        cluster.begin("r:x", set_script(name));
        cluster.begin_event("r:x", "name", json!(null))
    });
    assert_eq!(asked.map(|event| cluster.wait_for_result(event)), names.map(|name| Ok(json!(name))));
}

#[test]
fn a_deleted_scripts_repeating_timers_and_watches_wait_for_a_script_and_do_not_fail() {
    const CLOCK: &str = r#"return {
        wind = function(_, event) world.every(100, "tick"); world.watch(event.args, "see") end,
        tick = function(self) self.state.ticks += 1 end,
        see = function(self, event) self.state.seen = event.view.state.n end,
    }"#;
    for (name, fails_over) in [("clock", false), ("clock", true), ("other", false), ("other", true)] {
        let cluster = &mut world();
        let (sun, id) = (cluster.object_on(2, "sun", &[]), cluster.id_on(1, "clock"));
        cluster.deploy("clock", CLOCK).unwrap();
        cluster.create(&id, Some("clock"), json!({ "ticks": 0 }), &[]).unwrap();
        cluster.event(&id, "wind", json!(sun)).unwrap();
        delete_script(cluster, "clock");
        let ticks = cluster.field(&id, "ticks").as_u64().unwrap();
        cluster.set_n(&sun, 7);
        if fails_over {
            cluster.fail_over(&id);
        }
        cluster.run_for(5 * SECOND);
        assert_eq!(cluster.logs.iter().find(|line| line.is_error).map(|line| &line.text), None);
        cluster.deploy(name, CLOCK).unwrap();
        if name != "clock" {
            cluster.call(&id, Op::SetScript { script: name.into(), init: false }).unwrap();
        }
        cluster.run_for(2 * SECOND);
        let more = cluster.field(&id, "ticks").as_u64().unwrap() - ticks;
        assert!((10..=22).contains(&more), "{more} ticks with {name}");
        assert_eq!(cluster.field(&id, "seen"), 7, "{name}");
    }
}

fn gets_ready_on_another_script(cluster: &mut Cluster, id: &str) {
    cluster.deploy("mended", &purse(READY)).unwrap();
    cluster.call(id, Op::SetScript { script: "mended".into(), init: false }).unwrap();
    assert_eq!(cluster.event(id, "look", json!(null)).unwrap()[0], true);
}

#[test]
fn an_init_that_has_failed_is_owed_to_the_next_script() {
    let cluster = &mut world();
    cluster.deploy("purse", &purse("error('typo')")).unwrap();
    cluster.create("r:kid", Some("purse"), json!({ "cents": 5 }), &[]).unwrap();
    assert_eq!(cluster.event("r:kid", "look", json!(null)).unwrap_err().code, Code::ScriptError);
    gets_ready_on_another_script(cluster, "r:kid");
}

#[test]
fn a_standing_offer_is_no_data_that_would_stop_an_init() {
    let cluster = &mut world();
    cluster.deploy("purse", &purse("")).unwrap();
    cluster.create("ada", None, json!({}), &[("coins", 5)]).unwrap();
    cluster.create("r:window", Some("purse"), json!({}), &[]).unwrap();
    let offer = serde_json::from_value(json!({ "give": { "coins": 1 }, "lasts_ms": 60_000 })).unwrap();
    let look = Op::Event { name: "look".into(), args: Default::default(), avatar: Some("ada".into()), offer };
    cluster.call("r:window", look).unwrap();
    gets_ready_on_another_script(cluster, "r:window");
}

const MAKER: &str = "return { make = function() return world.spawn({ name = 'kid', script = 'stall' }) end }";

/// The operator has a `stall`, and so has Mallory, who deletes hers once `r:old` runs it.
fn plaza_with_a_deleted_stall() -> Plaza {
    let mut plaza = Plaza::new();
    plaza.cluster.deploy("stall", &rental("common", 1)).unwrap();
    change_own_stall(&mut plaza, Op::Deploy { source: rental("own", 1) });
    make_for_mallory(&mut plaza.cluster, "r:old", "stall");
    change_own_stall(&mut plaza, Op::Delete);
    plaza
}

fn change_own_stall(plaza: &mut Plaza, op: Op) {
    let request = plaza.as_mallory(&script_object_id("mallory", "stall"), op);
    plaza.cluster.wait(request).unwrap();
    plaza.cluster.run_for(SECOND);
}

fn make_for_mallory(cluster: &mut Cluster, id: &str, script: &str) {
    cluster.call(id, Op::Create(Box::new(made_by("mallory", script, json!({}))))).unwrap();
}

fn codes_of<const N: usize>(cluster: &mut Cluster, ids: [&str; N]) -> [Result<serde_json::Value, Code>; N] {
    ids.map(|id| cluster.event(id, "which", json!(null)).map_err(|error| error.code))
}

#[test]
fn a_new_object_gets_the_operators_script_once_its_creators_is_deleted() {
    let (plaza, ids) = (&mut plaza_with_a_deleted_stall(), ["r:old", "r:new"]);
    let (gone, common) = (|| Err(Code::NotFound), || Ok(json!("common")));
    make_for_mallory(&mut plaza.cluster, "r:new", "stall");
    assert_eq!(codes_of(&mut plaza.cluster, ids), [gone(), common()]);
    plaza.cluster.fail_over("r:new");
    assert_eq!(codes_of(&mut plaza.cluster, ids), [gone(), common()]);
    assert_eq!(codes_of(&mut crate::restore::restored(&mut plaza.cluster), ids), [gone(), common()]);

    change_own_stall(plaza, Op::Deploy { source: rental("again", 1) });
    assert_eq!(codes_of(&mut plaza.cluster, ids), [Ok(json!("again")), Ok(json!("again"))]);
    change_own_stall(plaza, Op::Delete);
    make_for_mallory(&mut plaza.cluster, "r:newest", "stall");
    let ids = ["r:old", "r:new", "r:newest"];
    assert_eq!(codes_of(&mut plaza.cluster, ids), [gone(), gone(), common()]);
    assert_eq!(codes_of(&mut crate::restore::restored(&mut plaza.cluster), ids), [gone(), gone(), common()]);
}

#[test]
fn so_does_one_that_is_spawned_or_given_that_script_in_any_shard() {
    let cluster = &mut plaza_with_a_deleted_stall().cluster;
    cluster.deploy("maker", MAKER).unwrap();
    for id in ["r:maker", "s:maker", "t:maker", "u:maker"] {
        make_for_mallory(cluster, id, "maker");
        let kid = cluster.event(id, "make", json!(null)).unwrap();
        assert_eq!(codes_of(cluster, [kid.as_str().unwrap()]), [Ok(json!("common"))]);
        cluster.call(id, set_script("stall")).unwrap();
        assert_eq!(codes_of(cluster, [id]), [Ok(json!("common"))]);
    }
}

#[test]
fn naming_a_script_that_the_operator_has_deleted_uses_up_no_names() {
    for mut plaza in [Plaza::new(), plaza_with_a_deleted_stall()] {
        let cluster = &mut plaza.cluster;
        for script in ["stall", "lamp"] {
            cluster.deploy(script, &rental(script, 1)).unwrap();
        }
        make_for_mallory(cluster, "r:first", "stall");
        make_for_mallory(cluster, "r:plain", "stall");
        cluster.call(&script_object_id("operator", "stall"), Op::Delete).unwrap();
        cluster.run_for(SECOND);
        let create = Op::Create(Box::new(made_by("mallory", "stall", json!({}))));
        for (id, op) in [("r:late", create), ("r:plain", set_script("stall"))] {
            assert_eq!(cluster.call(id, op).unwrap_err().code, Code::NotFound);
        }
        make_for_mallory(cluster, "r:lamp", "lamp");

        cluster.deploy("stall", &rental("again", 1)).unwrap();
        make_for_mallory(cluster, "r:late", "stall");
        assert_eq!(codes_of(cluster, ["r:first", "r:late"]), [Ok(json!("again")), Ok(json!("again"))]);
    }
}

#[test]
fn a_spawn_that_has_no_script_starts_as_soon_as_one_is_deployed() {
    let source = "return { _init = function(self) self.state.is_ready = true end }";
    for (was_deleted, is_own) in [(true, true), (true, false), (false, true)] {
        let plaza = &mut Plaza::new();
        if was_deleted {
            change_own_stall(plaza, Op::Deploy { source: rental("own", 1) });
            make_for_mallory(&mut plaza.cluster, "r:old", "stall");
            change_own_stall(plaza, Op::Delete);
        }
        plaza.cluster.deploy("maker", MAKER).unwrap();
        make_for_mallory(&mut plaza.cluster, "r:maker", "maker");
        let kid = plaza.cluster.event("r:maker", "make", json!(null)).unwrap();
        plaza.cluster.run_for(9 * SECOND);
        if is_own {
            change_own_stall(plaza, Op::Deploy { source: source.into() });
        } else {
            plaza.cluster.deploy("stall", source).unwrap();
            plaza.cluster.run_for(SECOND);
        }
        assert_eq!(plaza.cluster.field(kid.as_str().unwrap(), "is_ready"), true, "{was_deleted}, {is_own}");
    }
}

#[test]
fn a_restored_start_takes_the_mended_code_of_the_operators_script() {
    let stall = |step: &str| {
        format!(
            "return {{ _init = function(self) self.state.n = 1 world.sleep(10) {step} end, which = function() end }}"
        )
    };
    let cluster = &mut plaza_with_a_deleted_stall().cluster;
    cluster.deploy("stall", &stall("error('typo')")).unwrap();
    make_for_mallory(cluster, "r:new", "stall");
    cluster.run_for(SECOND);
    let cluster = &mut crate::restore::restored(cluster);
    assert_eq!(codes_of(cluster, ["r:new"]), [Err(Code::ScriptError)]);
    cluster.deploy("stall", &stall("self.state.is_ready = true")).unwrap();
    cluster.run_for(SECOND);
    assert_eq!(codes_of(cluster, ["r:new"]), [Ok(json!(null))]);
    assert_eq!(cluster.field("r:new", "is_ready"), true);
}

#[test]
fn members_know_a_leaf_of_the_operators_script_after_the_creators_is_deleted() {
    let cluster = &mut plaza_with_a_deleted_stall().cluster;
    let relay = "return { call = function(self) self.state.n = 1 world.call('r:new', 'which') end, set = function(self) self.state.n = 2 end }";
    cluster.deploy("relay", relay).unwrap();
    make_for_mallory(cluster, "r:new", "stall");
    // The other members then have replicas of both scripts.
    for node in 1..=5 {
        make_for_mallory(cluster, &format!("{}:main", cluster.id_on(node, "stall")), "stall");
    }
    let owner = cluster.owner_of("r:new").unwrap();
    let near = format!("{}:main", cluster.id_on(owner % 5 + 1, "relay"));
    make_for_mallory(cluster, &near, "relay");
    cluster.run_for(SECOND);
    cluster.pause(owner, 60 * SECOND);
    let began = cluster.now();
    let [_, set] = ["call", "set"].map(|event| cluster.begin_event(&near, event, json!(null)));
    cluster.wait(set).unwrap();
    assert!(cluster.now() < began + 250 * MS, "it took {} ms", (cluster.now() - began) / MS);
}

fn rental(label: &str, version: u32) -> String {
    format!(
        "return {{ state_version = {version}, _upgrade = function() end, which = function() return '{label}' end,
        rent = function(self) self.state.is_let = true world.sleep(60000) end }}"
    )
}

fn rent_stall(cluster: &mut Cluster) {
    cluster.begin_event("r:stall", "rent", json!(null));
    cluster.run_for(SECOND);
}

fn code_of_stall(cluster: &mut Cluster) -> Result<serde_json::Value, Code> {
    cluster.event("r:stall", "which", json!(null)).map_err(|error| error.code)
}

fn rented_stall_that_becomes_a_shop() -> Cluster {
    let mut cluster = world();
    for (name, label, version) in [("stall", "stall", 1), ("shop", "old shop", 1), ("shop", "shop", 2)] {
        cluster.force_deploy(name, &rental(label, version)).unwrap();
    }
    cluster.create("r:stall", Some("stall"), json!({}), &[]).unwrap();
    rent_stall(&mut cluster);
    cluster.call("r:stall", Op::SetScript { script: "shop".into(), init: false }).unwrap();
    cluster
}

#[test]
fn a_waiting_upgrade_does_not_serve_the_past_of_a_new_script() {
    let cluster = &mut rented_stall_that_becomes_a_shop();
    assert_ne!(code_of_stall(cluster), Ok(json!("old shop")));
    cluster.run_for(60 * SECOND);
    assert_eq!(code_of_stall(cluster), Ok(json!("shop")));
}

#[test]
fn an_object_is_served_while_the_upgrade_to_a_new_script_waits() {
    is_served_by(&mut rented_stall_that_becomes_a_shop(), "stall");
}

/// Also after a failover, and after a restore.
fn is_served_by(cluster: &mut Cluster, label: &str) {
    assert_eq!(code_of_stall(cluster), Ok(json!(label)));
    cluster.fail_over("r:stall");
    assert_eq!(code_of_stall(cluster), Ok(json!(label)), "after a failover");
    assert_eq!(code_of_stall(&mut crate::restore::restored(cluster)), Ok(json!(label)), "after a restore");
}

fn deploy_rentals(cluster: &mut Cluster, versions: &[(&str, &str, u32)]) {
    for (name, label, version) in versions {
        cluster.force_deploy(name, &rental(label, *version)).unwrap();
        cluster.run_for(SECOND);
    }
}

#[test]
fn a_sleeper_from_before_the_worlds_upgrade_does_not_revive_its_script() {
    use lanternfall_sim::rolling::{NEWER, OLDER};
    let to_shop: fn(&mut Cluster) = |cluster| drop(cluster.call("r:stall", set_script("shop")).unwrap());
    let finish: fn(&mut Cluster) = |cluster| crate::rolling::finish(cluster);
    for steps in [[finish, to_shop], [to_shop, finish]] {
        let setup = lanternfall_sim::Setup { formats: OLDER, ..lanternfall_sim::Setup::new(5, 1) };
        let cluster = &mut crate::world::world_of(setup);
        deploy_rentals(cluster, &[("stall", "stall", 1), ("shop", "small shop", 1)]);
        cluster.create("r:stall", Some("stall"), json!({}), &[]).unwrap();
        crate::rolling::roll(cluster, NEWER);
        rent_stall(cluster);
        steps.into_iter().for_each(|step| step(cluster));
        deploy_rentals(cluster, &[("shop", "shop", 2)]);
        assert_eq!(code_of_stall(cluster), Ok(json!("small shop")));
        cluster.fail_over("r:stall");
        assert_eq!(code_of_stall(cluster), Ok(json!("small shop")));
        assert_eq!(code_of_stall(&mut crate::restore::restored(cluster)), Ok(json!("small shop")));
    }
}

#[test]
fn a_waiting_upgrade_is_served_by_the_script_that_took_over_last() {
    let cluster = &mut rented_stall_that_becomes_a_shop();
    deploy_rentals(cluster, &[("kiosk", "kiosk", 1)]);
    for script in ["kiosk", "shop"] {
        cluster.call("r:stall", set_script(script)).unwrap();
    }
    is_served_by(cluster, "kiosk");
    deploy_rentals(cluster, &[("shop", "small shop", 1), ("shop", "shop", 2)]);
    is_served_by(cluster, "small shop");
}

#[test]
fn a_sleepers_code_serves_once_its_script_has_dropped_it_unless_it_had_been_replaced() {
    for (last, expected) in [("stall", Ok(json!("stall"))), ("mended stall", Err(Code::Conflict))] {
        let cluster = &mut world();
        deploy_rentals(cluster, &[("stall", "stall", 1)]);
        cluster.create("r:stall", Some("stall"), json!({}), &[]).unwrap();
        rent_stall(cluster);
        deploy_rentals(cluster, &[("stall", last, 1)]);
        deploy_rentals(cluster, &Vec::from_iter((2..12).map(|version| ("stall", "later", version))));
        assert_eq!(code_of_stall(cluster), expected);
    }
}

#[test]
fn a_sleepers_dropped_code_still_serves_after_a_restore() {
    let cluster = &mut world();
    deploy_rentals(cluster, &[("stall", "stall", 1)]);
    cluster.create("r:stall", Some("stall"), json!({}), &[]).unwrap();
    rent_stall(cluster);
    deploy_rentals(cluster, &Vec::from_iter((2..12).map(|version| ("stall", "later", version))));
    assert_eq!(code_of_stall(cluster), Ok(json!("stall")));
    let restored = &mut crate::restore::restored(cluster);
    assert_eq!(code_of_stall(restored), Ok(json!("stall")));
    assert_eq!(code_of_stall(&mut crate::restore::restored(restored)), Ok(json!("stall")));
}

#[test]
fn a_waiting_upgrade_serves_the_operators_script_only_if_the_object_has_run_it() {
    for has_own in [true, false] {
        let mut plaza = Plaza::new();
        plaza.cluster.deploy("stall", &rental("common", 1)).unwrap();
        if has_own {
            change_own_stall(&mut plaza, Op::Deploy { source: rental("first", 1) });
        }
        plaza.cluster.call("r:stall", Op::Create(Box::new(made_by("mallory", "stall", json!({}))))).unwrap();
        rent_stall(&mut plaza.cluster);
        if has_own {
            change_own_stall(&mut plaza, Op::Delete);
        }
        change_own_stall(&mut plaza, Op::Deploy { source: rental("second", 2) });
        let expected = if has_own { Err(Code::Conflict) } else { Ok(json!("common")) };
        assert_eq!(code_of_stall(&mut plaza.cluster), expected);
    }
}

#[test]
fn two_creators_copies_of_a_script_keep_their_own_rules_for_tables() {
    const TILL: &str = "return { count = function(self)
        self.state.line = { 'ada', 'bo' }
        local line, count = self.state.line, 0
        world.sleep(1, { hold = true })
        table.clear(self.state.line)
        for _ in line do count += 1 end
        return count
    end }";
    let mut plaza = Plaza::new();
    let stored = Op::RestoreScript { source: TILL.into(), is_unversioned: false };
    plaza.cluster.call(&script_object_id("operator", "till"), stored).unwrap();
    let request = plaza.as_mallory(&script_object_id("mallory", "till"), Op::Deploy { source: TILL.into() });
    let cluster = &mut plaza.cluster;
    cluster.wait(request).unwrap();
    cluster.create("r:old", Some("till"), json!({}), &[]).unwrap();
    cluster.call("r:new", Op::Create(Box::new(made_by("mallory", "till", json!({}))))).unwrap();
    for _ in 0..2 {
        assert_eq!(["r:old", "r:new"].map(|id| cluster.event(id, "count", json!(null)).unwrap()), [2, 0]);
        cluster.fail_over("r:old");
    }
}

#[test]
fn a_handler_that_began_on_code_which_its_shard_had_forgotten_outlasts_its_owner() {
    let cluster = &mut world();
    deploy_rentals(cluster, &[("stall", "stall", 1)]);
    cluster.create("r:stall", Some("stall"), json!({}), &[]).unwrap();
    rent_stall(cluster);
    cluster.deploy("stall", &rental("mended stall", 1).replace("is_let", "is_let_again")).unwrap();
    deploy_rentals(cluster, &[("stall", "shop", 2)]);
    cluster.run_for(15 * SECOND);
    rent_stall(cluster);
    is_served_by(cluster, "mended stall");
}

#[test]
fn a_stored_version_that_is_deployed_again_keeps_its_rule_for_tables() {
    let cluster = &mut world();
    let (id, source) = (script_object_id("operator", "stall"), rental("stall", 1));
    let stored = cluster.call(&id, Op::RestoreScript { source: source.clone(), is_unversioned: false }).unwrap();
    cluster.deploy("stall", &rental("mistake", 1)).unwrap();
    assert_eq!(cluster.call(&id, Op::Deploy { source }).unwrap(), stored, "the rule is part of the hash");
}
