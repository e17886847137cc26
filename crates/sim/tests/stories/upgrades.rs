//! `state_version` and `_upgrade`, through failovers, splits, rollbacks and backups.

use crate::restore::{back_up, restore, restored};
use crate::world::{World, world, world_of};
use fastrand::Rng;
use lanternfall_model::limits::Capacities;
use lanternfall_model::protocol::Wanted;
use lanternfall_model::protocol::{Op, Write};
use lanternfall_model::{Code, MS, OPERATOR, Packed, SECOND, script_object_id};
use lanternfall_sim::Cluster;
use lanternfall_sim::cluster::forced_op;
use lanternfall_sim::cluster::{Crash, Setup, event_op};
use lanternfall_world::PeerMessage;
use serde_json::{Value as Json, json};

const ID: &str = "hall:a";
const GIVER: &str = "hall:giver";
const WITHOUT: &str = "return { state_version = 2, go = function(self) self.state.trail ..= 'unfit ' end }";

/// Its `trail` has each upgrade, and the version of the script that ran each other handler.
fn deploy(cluster: &mut Cluster, version: u32, in_upgrade: &str) {
    let source = format!(
        "local function note(self) self.state.trail ..= '{version} '; return self.state.trail end
        return {{
            state_version = {version}, go = note, _note = note,
            _upgrade = function(self, event)
                {in_upgrade}
                self.state.trail ..= `{{event.args.from}}>{{event.args.to}} `
            end,
            later = function() world.after(3000, '_note') end,
            follow = function(_, event) world.watch(event.args, '_note') end,
            tell = function(_, event) world.send(event.args, 'go') end,
            nap = function(self, event) note(self); world.sleep(event.args); return note(self) end,
            doze = function(self, event) world.lock('bed'); world.sleep(event.args); return note(self) end,
            poll = function(self) note(self); repeat world.sleep(500) until self.state.is_up; note(self) end,
            await_trail = function(self) while self.state.trail == '' do world.sleep(500) end; return note(self) end,
            breed = function(self)
                note(self); world.sleep(500)
                return world.spawn({{ name = 'child', script = 'aged', state = {{ trail = 'born{version} ' }} }})
            end,
            rouse = function(self) self.state.is_up = true end,
            recur = function(self) note(self); world.sleep(500); world.call(self.id, 'go'); return note(self) end,
            give = function(self, event) world.trade({{ with = event.args, give = {{ gem = 1 }} }}); return note(self) end,
        }}"
    );
    cluster.force_deploy("aged", &source).unwrap();
    cluster.run_for(100 * MS);
}

fn create(cluster: &mut Cluster, id: &str) {
    cluster.create(id, Some("aged"), json!({ "trail": "" }), &[("gem", 1)][..usize::from(id == GIVER)]).unwrap();
}

fn first_version() -> Cluster {
    let mut cluster = world();
    deploy(&mut cluster, 1, "");
    create(&mut cluster, ID);
    cluster
}

fn go(cluster: &mut Cluster, id: &str) -> Json {
    cluster.event(id, "go", json!(null)).unwrap()
}

#[test]
fn an_upgrade_runs_once_before_the_next_event_and_never_for_a_new_object() {
    let mut cluster = first_version();
    deploy(&mut cluster, 2, "");
    deploy(&mut cluster, 3, "");
    assert_eq!(cluster.field(ID, "trail"), "");
    create(&mut cluster, "hall:new");
    assert_eq!(
        [go(&mut cluster, ID), go(&mut cluster, ID), go(&mut cluster, "hall:new")],
        ["1>3 3 ", "1>3 3 3 ", "3 "]
    );

    let roll_back = |cluster: &mut Cluster| {
        cluster.call(&script_object_id(OPERATOR, "aged"), forced_op(Wanted::Previous)).unwrap();
        cluster.run_for(100 * MS);
        cluster.event("hall:new", "go", json!(null)).map_err(|error| error.code)
    };
    assert_eq!([roll_back(&mut cluster), roll_back(&mut cluster)], [Err(Code::Conflict), Ok(json!("3 3 "))]);

    cluster.call(ID, Op::Delete).unwrap();
    deploy(&mut cluster, 1, "");
    create(&mut cluster, ID);
    deploy(&mut cluster, 2, "");
    assert_eq!(go(&mut cluster, ID), "1>2 2 ");
}

#[test]
fn what_old_code_spawns_of_its_own_script_is_upgraded_too() {
    let mut cluster = first_version();
    let breeding = cluster.begin_event(ID, "breed", json!(null));
    cluster.run_for(100 * MS);
    deploy(&mut cluster, 2, "");
    let child = cluster.wait_for_result(breeding).unwrap();
    assert_eq!(go(&mut cluster, child.as_str().unwrap()), "born1 1>2 2 ");
}

#[test]
fn timers_and_watches_wait_for_it_too() {
    let mut cluster = first_version();
    let watched = cluster.object_on(2, "watched", &[]);
    cluster.event(ID, "follow", json!(watched)).unwrap();
    cluster.event(ID, "later", json!(null)).unwrap();
    cluster.run_for(500 * MS);
    deploy(&mut cluster, 2, "world.sleep(50)");
    cluster.run_for(4 * SECOND);
    deploy(&mut cluster, 3, "world.sleep(50)");
    cluster.set_n(&watched, 1);
    cluster.run_for(SECOND);
    assert_eq!(cluster.field(ID, "trail"), "1 1>2 2 2>3 3 ");
}

#[test]
fn a_failed_upgrade_answers_events_until_a_deploy_mends_it() {
    let mut cluster = first_version();
    cluster.event(ID, "later", json!(null)).unwrap();
    deploy(&mut cluster, 2, "error('broken')");
    for _ in 0..2 {
        let error = cluster.event(ID, "go", json!(null)).unwrap_err();
        assert!(error.code == Code::ScriptError && error.message.contains("_upgrade of hall:a failed"), "{error}");
        cluster.run_for(5 * SECOND);
    }
    let mut restored = restore(&back_up(&mut cluster, &mut Rng::with_seed(1)), &mut Rng::with_seed(1));
    for cluster in [&mut cluster, &mut restored] {
        deploy(cluster, 2, "");
        go(cluster, ID);
        assert_eq!(cluster.field(ID, "trail"), "1>2 2 2 ");
    }
}

#[test]
fn it_runs_once_wherever_its_owner_crashes_or_a_backup_is_taken() {
    for after_ms in (0..24).step_by(2) {
        let mut cluster = first_version();
        deploy(&mut cluster, 2, "self.state.trail ..= 'begun '; world.sleep(10)");
        let events = [(); 2].map(|()| cluster.begin_event(ID, "go", json!(null)));
        cluster.run_for(after_ms * MS / 2);
        let owner = cluster.owner_of(ID).unwrap();
        cluster.crash(owner, Crash::PowerLoss);
        cluster.start(owner);
        assert_eq!(events.map(|event| cluster.wait_for_result(event).unwrap()), ["begun 1>2 2 ", "begun 1>2 2 2 "]);

        deploy(&mut cluster, 3, "self.state.trail = 'begun '; world.sleep(2000)");
        assert!(cluster.poll_until(10 * SECOND, Cluster::is_ready));
        cluster.begin_event(ID, "later", json!(null));
        let random = &mut Rng::with_seed(after_ms);
        let mut restored = restore(&back_up(&mut cluster, random), random);
        assert_eq!(go(&mut restored, ID), "begun 2>3 3 ");
    }
}

#[test]
fn versions_survive_splits_and_snapshots() {
    let mut cluster = first_version();
    let ids: Vec<String> = (0..40).map(|number| format!("r{number}:a")).collect();
    ids.iter().for_each(|id| create(&mut cluster, id));
    deploy(&mut cluster, 2, "");
    ids.iter().step_by(2).for_each(|id| _ = go(&mut cluster, id));
    let shards = cluster.map().shards.len();
    cluster.join_five();
    cluster.run_for(40 * SECOND);
    assert!(cluster.map().shards.len() > shards);
    for (at, id) in ids.iter().enumerate() {
        assert_eq!(go(&mut cluster, id), ["1>2 2 2 ", "1>2 2 "][at % 2]);
    }
}

#[test]
fn an_upgrade_waits_for_a_handler_that_has_had_an_effect() {
    for fault in ["none", "failover", "restore"] {
        let mut cluster = first_version();
        cluster.begin_event(ID, "nap", json!(8_000));
        deploy(&mut cluster, 2, "");
        cluster.begin_event(ID, "later", json!(null));
        cluster.run_for(100 * MS);
        match fault {
            "failover" => cluster.fail_over(ID),
            "restore" => cluster = restored(&mut cluster),
            _ => {}
        }
        assert!(go(&mut cluster, ID).as_str().unwrap().starts_with("1 1 1>2 2 "), "{fault}");
    }
}

#[test]
fn plain_requests_pass_the_events_that_wait_with_an_upgrade() {
    let mut cluster = first_version();
    cluster.begin_event(ID, "nap", json!(8_000));
    deploy(&mut cluster, 2, "");
    cluster.begin_event(ID, "go", json!(null));
    cluster.set_n(ID, 1);
    assert_eq!(cluster.field(ID, "trail"), "1 ");
}

#[test]
fn an_avatars_events_keep_their_order_around_a_delete_that_passes_them_and_waits() {
    let mut cluster = first_version();
    let giver = cluster.id_on(cluster.owner_of(ID).unwrap() % 5 + 1, "giver");
    cluster.create(&giver, Some("aged"), json!({ "trail": "" }), &[("gem", 1)]).unwrap();
    cluster.hold(|message| matches!(message, PeerMessage::Commit { .. }));
    cluster.event(&giver, "give", json!(ID)).unwrap();
    cluster.begin_event(ID, "nap", json!(500));
    deploy(&mut cluster, 2, "");
    let go = || event_op("go", json!(null), Some("ada"), None);
    let [first, _, second] = [go(), Op::Delete, go()].map(|op| cluster.begin(ID, op));
    cluster.run_for(600 * MS);
    cluster.let_go();
    assert_eq!([first, second].map(|event| cluster.wait_for_result(event).unwrap()), ["1 1 1>2 2 ", "1 1 1>2 2 2 "]);
}

#[test]
fn a_write_does_not_pass_one_that_came_before_the_upgrade_began_to_wait() {
    let mut cluster = first_version();
    deploy(&mut cluster, 2, "world.sleep(500)");
    cluster.begin_event(ID, "go", json!(null));
    cluster.begin(ID, Op::Write(Write { set: Packed::from_json(&json!({ "n": 1 })), ..Write::default() }));
    cluster.run_for(100 * MS);
    cluster.set_n(ID, 2);
    cluster.run_for(SECOND);
    assert_eq!(cluster.field(ID, "n"), 2);
}

#[test]
fn a_call_back_runs_on_the_code_of_the_handler_that_the_upgrade_waits_for() {
    let mut cluster = first_version();
    let recurring = cluster.begin_event(ID, "recur", json!(null));
    deploy(&mut cluster, 2, "");
    assert_eq!(go(&mut cluster, ID), "1 1 1 1>2 2 ");
    assert_eq!(cluster.wait_for_result(recurring).unwrap(), "1 1 1 ");
}

#[test]
fn a_handler_that_outlasts_any_event_keeps_its_object_on_the_earlier_code() {
    let mut cluster = first_version();
    cluster.begin_event(ID, "nap", json!(70_000));
    deploy(&mut cluster, 2, "");
    assert_eq!(go(&mut cluster, ID), "1 1 ");
    assert!(cluster.logs.iter().any(|line| line.text.contains("_upgrade waits for a run of nap")));
    cluster.run_for(70 * SECOND);
    assert_eq!(go(&mut cluster, ID), "1 1 1 1>2 2 ");

    // This one waits for an event, which waits for the upgrade.
    cluster.begin_event(ID, "poll", json!(null));
    deploy(&mut cluster, 3, "");
    cluster.begin_event(ID, "later", json!(null));
    cluster.run_for(65 * SECOND);
    cluster.event(ID, "rouse", json!(null)).unwrap();
    cluster.run_for(SECOND);
    assert!(go(&mut cluster, ID).as_str().unwrap().ends_with("2 2>3 3 "));
}

#[test]
fn a_draft_starts_again_on_the_new_code() {
    let mut cluster = first_version();
    create(&mut cluster, GIVER);
    let node = cluster.owner_of(GIVER).unwrap() % 5 + 1;
    let taker = cluster.object_on(node, "taker", &[]);
    cluster.hold(|message| matches!(message, PeerMessage::Prepare(_)));
    let gift = cluster.begin_event(GIVER, "give", json!(taker));
    deploy(&mut cluster, 2, "world.lock('bed')");
    assert_eq!(go(&mut cluster, GIVER), "1>2 2 ");
    cluster.let_go();
    assert_eq!(cluster.wait_for_result(gift).unwrap(), "1>2 2 2 ");
    assert_eq!([cluster.count(GIVER, "gem"), cluster.count(&taker, "gem")], [0, 1]);

    let dozing = cluster.begin_event(GIVER, "doze", json!(500));
    deploy(&mut cluster, 3, "world.lock('bed')");
    assert_eq!(go(&mut cluster, GIVER), "1>2 2 2 2>3 3 ");
    assert_eq!(cluster.wait_for_result(dozing).unwrap(), "1>2 2 2 2>3 3 3 ");
}

#[test]
fn an_avatars_drafts_start_again_in_order() {
    let mut cluster = first_version();
    create(&mut cluster, GIVER);
    let node = cluster.owner_of(GIVER).unwrap() % 5 + 1;
    let taker = cluster.object_on(node, "taker", &[]);
    cluster.hold(|message| matches!(message, PeerMessage::Prepare(_)));
    let events = ["give", "go"].map(|name| cluster.begin(GIVER, event_op(name, json!(taker), Some("ada"), None)));
    deploy(&mut cluster, 2, "");
    assert_eq!(go(&mut cluster, GIVER), "1>2 2 ");
    cluster.let_go();
    assert_eq!(events.map(|event| cluster.wait_for_result(event).unwrap()), ["1>2 2 2 ", "1>2 2 2 2 "]);
}

#[test]
fn a_timers_draft_waits_out_an_upgrade_through_a_failover_and_a_restore() {
    let source = |version| {
        format!(
            "return {{
                state_version = {version}, go = function() end, later = function() world.after(0, '_doze') end,
                _doze = function(self) world.sleep(1000); self.state.trail ..= '{version} ' end,
                _upgrade = function(self) self.state.trail ..= '('; world.sleep(15000); self.state.trail ..= ') ' end,
            }}"
        )
    };
    let mut cluster = world();
    cluster.deploy("aged", &source(1)).unwrap();
    create(&mut cluster, ID);
    cluster.event(ID, "later", json!(null)).unwrap();
    cluster.deploy("aged", &source(2)).unwrap();
    cluster.begin_event(ID, "go", json!(null));
    cluster.run_for(100 * MS);
    cluster.fail_over(ID);
    for cluster in [&mut restored(&mut cluster), &mut cluster] {
        cluster.run_for(20 * SECOND);
        assert_eq!(cluster.field(ID, "trail"), "() 2 ");
    }
}

#[test]
fn older_code_is_refused_and_sends_and_timers_wait_for_newer() {
    let mut cluster = first_version();
    deploy(&mut cluster, 2, "");
    cluster.event(ID, "later", json!(null)).unwrap();
    deploy(&mut cluster, 1, "");
    create(&mut cluster, "far:sender");
    cluster.event("far:sender", "tell", json!(ID)).unwrap();
    cluster.run_for(40 * SECOND);
    cluster.fail_over(ID);
    for cluster in [&mut restored(&mut cluster), &mut cluster] {
        let error = cluster.event(ID, "go", json!(null)).unwrap_err();
        assert!(error.code == Code::Conflict && error.message.contains("is newer than script aged"), "{error}");
        deploy(cluster, 2, "");
        cluster.run_for(SECOND);
        assert_eq!(cluster.field(ID, "trail"), "1>2 2 2 ");
    }
}

#[test]
fn sends_to_a_closed_object_hold_up_no_others_and_keep_their_order() {
    let capacities = Capacities { letter_window: 2, queued_messages: 5, ..Capacities::default() };
    let mut cluster = world_of(Setup { capacities, ..Setup::new(5, 1) });
    let source = |version| {
        format!(
            "return {{
                state_version = {version}, _upgrade = function() end,
                note = function(self, event) self.state.trail ..= event.args end,
                tell = function(_, event) for n = 1, 5 do world.send(event.args, 'note', n) end end,
            }}"
        )
    };
    cluster.force_deploy("aged", &source(2)).unwrap();
    create(&mut cluster, ID);
    cluster.force_deploy("aged", &source(1)).unwrap();
    cluster.run_for(100 * MS);
    ["hall:open", "far:sender"].iter().for_each(|id| create(&mut cluster, id));
    for id in [ID, "hall:open"] {
        cluster.event("far:sender", "tell", json!(id)).unwrap();
        cluster.run_for(SECOND);
    }
    assert_eq!([cluster.field(ID, "trail"), cluster.field("hall:open", "trail")], ["", "12345"]);
    cluster.fail_over(ID);
    cluster.force_deploy("aged", &source(2)).unwrap();
    cluster.run_for(SECOND);
    assert_eq!(cluster.field(ID, "trail"), "12345");
}

#[test]
fn a_deploy_that_raises_the_version_needs_an_upgrade() {
    let mut cluster = first_version();
    for deploy in [Cluster::deploy, Cluster::force_deploy] {
        let error = deploy(&mut cluster, "aged", WITHOUT).unwrap_err();
        assert!(error.code == Code::Invalid && error.message.contains("needs an `_upgrade`"), "{error}");
    }
    assert_eq!(go(&mut cluster, ID), "1 ");
}

#[test]
fn newer_code_with_no_upgrade_is_refused_however_it_came() {
    let script = script_object_id(OPERATOR, "aged");
    for way in ["restored", "deleted first", "upgrade removed"] {
        let mut cluster = first_version();
        cluster.event(ID, "later", json!(null)).unwrap();
        match way {
            "restored" => {
                _ = cluster.call(&script, Op::RestoreScript { source: WITHOUT.into(), is_unversioned: false }).unwrap()
            }
            "deleted first" => _ = cluster.call(&script, Op::Delete).unwrap(),
            _ => deploy(&mut cluster, 2, ""),
        }
        cluster.deploy("aged", WITHOUT).unwrap();
        cluster.run_for(5 * SECOND);
        let error = cluster.event(ID, "go", json!(null)).unwrap_err();
        assert!(error.code == Code::Conflict && error.message.contains("has no `_upgrade`"), "{way}: {error}");
        deploy(&mut cluster, 2, "");
        assert_eq!(go(&mut cluster, ID), "1>2 2 2 ", "{way}");
    }
}

#[test]
fn a_draft_that_has_waited_for_one_upgrade_waits_for_the_next() {
    let mut cluster = first_version();
    let waiting = cluster.begin_event(ID, "await_trail", json!(null));
    deploy(&mut cluster, 2, "world.sleep(1000)");
    cluster.begin_event(ID, "rouse", json!(null));
    deploy(&mut cluster, 3, "world.sleep(1000)");
    assert_eq!(cluster.wait_for_result(waiting).unwrap(), "1>2 2>3 3 ");
}

#[test]
fn an_init_that_a_deploy_gives_a_new_version_waits_for_the_earlier_code() {
    let source = |version, in_init| {
        format!(
            "return {{
                state_version = {version}, _upgrade = function() end, go = function(self) return self.state.trail end,
                _init = function(self) {in_init}; self.state.trail ..= 'init{version} ' end,
            }}"
        )
    };
    let mut cluster = first_version();
    let napping = cluster.begin_event(ID, "nap", json!(3_000));
    cluster.deploy("other", &source(1, "error('broken')")).unwrap();
    cluster.call(ID, Op::SetScript { script: "other".into(), init: true }).unwrap();
    cluster.deploy("other", &source(2, "local _")).unwrap();
    assert_eq!(cluster.wait_for_result(napping).unwrap(), "1 1 ");
    assert_eq!(go(&mut cluster, ID), "1 1 init2 ");
}

#[test]
fn an_upgrade_can_move_a_whole_state_into_a_store() {
    let mut cluster = first_version();
    let accounts: serde_json::Map<_, _> = (0..8_000).map(|n| (format!("{n:x}"), json!(n % 100))).collect();
    cluster.create("hall:bank", Some("aged"), json!({ "trail": "", "accounts": accounts }), &[]).unwrap();
    let upgrade = "local store = world.store('accounts')
        for name, coins in self.state.accounts do store:set(name, coins) end
        self.state.accounts, self.state.trail = nil, `{store:get('0')} {store:get('1f3f')} `";
    deploy(&mut cluster, 2, upgrade);
    assert_eq!(go(&mut cluster, "hall:bank"), "0 99 1>2 2 ");
}
