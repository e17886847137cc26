//! Answers that follow from a receipt alone, and are given before the handler's end is saved.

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
        let (mut cluster, request, [caller, other]) = with_an_unsaved_end("call_add", None);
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
