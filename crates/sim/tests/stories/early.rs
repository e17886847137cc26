//! Answers that follow from a receipt alone, and are given before the handler's end is saved.

use crate::half_done::half_done;
use crate::strangers::event;
use crate::world::{World, world};
use lanternfall_client::Call;
use lanternfall_model::protocol::Key;
use lanternfall_model::{MS, Name, SECOND};
use lanternfall_sim::Cluster;
use lanternfall_sim::cluster::{Crash, RequestId};
use lanternfall_world::PeerMessage;
use serde_json::json;

fn is_receipt(message: &PeerMessage) -> bool {
    matches!(message, PeerMessage::Receipts { .. })
}

/// The caller's shard has had its receipt, and can save nothing more.
fn with_an_unsaved_end(handler: &str, key: Option<Key>) -> (Cluster, RequestId, [Name; 2]) {
    let mut cluster = world();
    let (caller, other) = (cluster.object_on(1, "caller", &[]), cluster.object_on(5, "other", &[]));
    cluster.hold(is_receipt);
    let call = Call::new(caller.clone(), event(handler, json!(other))).timeout_ms(20_000);
    let request = cluster.submit(0, key.into_iter().fold(call, Call::key));
    cluster.await_held();
    (2..=4).for_each(|node| cluster.network.cut_one_way(1, node));
    cluster.stop_intercepting();
    cluster.release_held();
    cluster.run_for(50 * MS);
    (cluster, request, [caller, other])
}

#[test]
fn an_early_answer_stands_though_the_next_owner_times_out() {
    for gets_receipt in [true, false] {
        let (mut cluster, request, [caller, other]) = with_an_unsaved_end("call_and_sum", None);
        assert!(cluster.outcome(request).is_some());
        if !gets_receipt {
            cluster.hold(is_receipt);
        }
        cluster.crash(1, Crash::PowerLoss);
        cluster.run_for(15 * SECOND);
        cluster.let_go();
        let has_timed_out = cluster.logs.iter().any(|line| line.text.contains("timeout"));
        assert_eq!(has_timed_out, !gets_receipt, "the next owner runs the last turn again");
        assert_eq!((cluster.wait_for_result(request), cluster.field(&other, "n")), (Ok(json!(1)), json!(1)));
        assert_eq!(half_done(&mut cluster, &caller), []);
        assert_eq!(cluster.event(&caller, "call_add", json!(other)), Ok(json!(2)));
    }
}

#[test]
fn an_answer_waits_if_a_pcall_or_a_key_could_see_a_timeout_in_its_place() {
    for (handler, key) in [("call_or_note", None), ("call_add", Some(Key::Caller("order".into())))] {
        let (cluster, request, _) = with_an_unsaved_end(handler, key);
        assert!(cluster.outcome(request).is_none(), "{handler}");
    }
}

const BELL: &str = r#"
    local bell = {}
    local function write(id, opts) return world.write(id, { add = { n = 1 } }, opts) end
    function bell.write(_, event) return write(event.args.id, event.args.opts) end
    function bell.call(_, event) local n = world.call(event.args.id, "add") return n end
    function bell.quiet(_, event) write(event.args.id) end
    function bell.constant(_, event) write(event.args.id) return 7 end
    function bell.sum(_, event) return 1 + write(event.args.id) end
    function bell.second(_, event) return event.args.id, write(event.args.id) end
    function bell.guarded(_, event) return pcall(write, event.args.id) end
    function bell.direct(_, event) return pcall(world.call, event.args.id, "add") end
    function bell.branch(_, event) return world.all({ function() return write(event.args.id) end }) end
    function bell.locked(_, event) world.lock("rope") return write(event.args.id) end
    function bell.counts(self, event) self.state.rung = true return write(event.args.id, event.args.opts) end
    function bell.records(self, event) write(event.args.id, event.args.opts) self.state.rung = false end
    function bell.fails(_, event) return world.call(event.args.id, "missing") end
    function bell.watch(_, event) world.watch(event.args.id, "_seen") end
    function bell._seen(self, event) self.state.first = self.state.first or event.view.state.n end
    function bell.read(_, event) return world.read(event.args.id, event.args.opts).state.n end
    return bell"#;

/// The client has talked to both owners.
fn with_a_bell() -> (Cluster, Name, Name) {
    let mut cluster = world();
    cluster.deploy("bell", BELL).unwrap();
    let (bell, other) = (cluster.id_on(1, "bell"), cluster.object_on(5, "other", &[]));
    cluster.create(&bell, Some("bell"), json!({}), &[]).unwrap();
    (cluster, bell, other)
}

#[test]
fn the_receiver_answers_only_for_a_handler_that_passes_its_receipt_on() {
    let (mut cluster, bell, other) = with_a_bell();
    let mut answer = |handler| {
        cluster.hold(is_receipt);
        let request = cluster.begin_event(&bell, handler, json!({ "id": other }));
        cluster.run_for(100 * MS);
        let early = cluster.outcome(request).is_some().then(|| cluster.wait_for_result(request).unwrap());
        cluster.let_go();
        (early, cluster.get(&other).unwrap().version)
    };
    let (result, version) = answer("write");
    assert_eq!(result, Some(json!(version)));
    assert_eq!([answer("call").0, answer("quiet").0], [Some(json!(2)), Some(json!(null))]);
    for handler in ["constant", "sum", "second", "guarded", "direct", "branch", "locked", "fails"] {
        assert_eq!(answer(handler).0, None, "{handler}");
    }
}

#[test]
fn an_object_sees_a_write_that_only_its_client_knows_to_be_done() {
    for fails_over in [false, true] {
        let (mut cluster, bell, other) = with_a_bell();
        let loose = json!({ "max_age_ms": 60_000 });
        assert_eq!(cluster.read_n(&bell, &other, loose.clone()), Ok(json!(0)));
        cluster.hold(|message| matches!(message, PeerMessage::Letters(_)));
        let opts = json!({ "timeout_ms": 30_000 });
        let write = cluster.begin_event(&bell, "write", json!({ "id": other, "opts": opts }));
        cluster.await_held();
        if fails_over {
            cluster.crash(1, Crash::PowerLoss);
            cluster.run_for(SECOND);
        }
        cluster.hold(|message| matches!(message, PeerMessage::Receipts { .. } | PeerMessage::Feed(_)));
        cluster.release_held();
        cluster.run_for(20 * MS);
        assert!(cluster.outcome(write).is_some_and(Result::is_ok));
        let read = cluster.begin_event(&bell, "read", json!({ "id": other, "opts": loose }));
        cluster.run_for(100 * MS);
        assert_eq!(cluster.outcome(read), None, "it waits for the receipt");
        cluster.hold(|message| matches!(message, PeerMessage::Feed(_)));
        cluster.release_held();
        assert_eq!(cluster.wait_for_result(read), Ok(json!(1)));
    }
}

#[test]
fn a_watch_that_begins_during_such_a_write_shows_no_view_from_before_it() {
    let (mut cluster, bell, other) = with_a_bell();
    cluster.hold(|message| matches!(message, PeerMessage::Letters(_)));
    cluster.begin_event(&bell, "write", json!({ "id": other, "opts": { "timeout_ms": 30_000 } }));
    cluster.await_held();
    cluster.event(&bell, "watch", json!({ "id": other })).unwrap();
    cluster.run_for(100 * MS);
    cluster.let_go();
    cluster.run_for(100 * MS);
    assert_eq!(cluster.field(&bell, "first"), json!(1));
}

#[test]
fn a_client_ignores_a_receiver_whose_caller_may_have_timed_out() {
    let (mut cluster, bell, other) = with_a_bell();
    cluster.hold(|message| matches!(message, PeerMessage::Letters(_)));
    let write = cluster.begin_event(&bell, "write", json!({ "id": other, "opts": { "timeout_ms": 400 } }));
    cluster.run_for(250 * MS);
    cluster.hold(is_receipt);
    cluster.release_held();
    assert_eq!(cluster.wait(write).map_err(|error| error.code), Err(lanternfall_model::Code::Timeout));
    assert_eq!(cluster.field(&other, "n"), json!(1));
}

#[test]
fn a_late_receipt_lists_only_the_events_whose_clients_had_the_error() {
    for (handler, succeeds) in [("write", true), ("counts", false), ("records", false)] {
        let (mut cluster, bell, other) = with_a_bell();
        cluster.hold(is_receipt);
        let answer = cluster.event(&bell, handler, json!({ "id": other, "opts": { "timeout_ms": 300 } }));
        cluster.run_for(SECOND);
        let listed = half_done(&mut cluster, &bell).len();
        let expected = if succeeds { (None, 0) } else { (Some(true), 1) };
        assert_eq!((answer.err().map(|error| error.had_effect), listed), expected, "{handler}");
    }
}

#[test]
fn the_next_owner_knows_that_a_refused_call_was_all_that_its_handler_did() {
    let (mut cluster, bell, other) = with_a_bell();
    cluster.hold(is_receipt);
    let request = cluster.begin_event(&bell, "fails", json!({ "id": other }));
    cluster.await_held();
    cluster.crash(1, Crash::PowerLoss);
    cluster.let_go();
    let error = cluster.wait(request).unwrap_err();
    assert_eq!((error.code, error.had_effect), (lanternfall_model::Code::NotFound, false));
    assert_eq!(half_done(&mut cluster, &bell), []);
}
