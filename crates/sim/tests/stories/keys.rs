//! Which refusals an idempotency key keeps.

use crate::world::{World, world};
use lanternfall_client::Call;
use lanternfall_model::protocol::{Key, Op, Relay, Transfer};
use lanternfall_model::{Code, Error, Items, MS, Name, OPERATOR, Principal, SECOND, script_object_id};
use lanternfall_sim::Cluster;
use lanternfall_sim::cluster::{RequestId, Setup, create_op, event_op};
use lanternfall_sim::rolling::{NEWER, OLDER};
use lanternfall_world::PeerMessage;
use serde_json::json;

/// Sends it under one key, from a session of its own.
fn begin(cluster: &mut Cluster, id: &str, op: &Op, relay: Relay) -> RequestId {
    let mut call = Call::new(id, op.clone()).key(Key::Caller("order".into())).timeout_ms(20_000);
    call.extra.get_or_insert_default().relay = relay;
    let client = cluster.add_client(Principal::operator(), false);
    cluster.submit(client, call)
}

fn end(cluster: &mut Cluster, request: RequestId) -> Result<(), Code> {
    cluster.wait(request).map(drop).map_err(|error| error.code)
}

fn ask(cluster: &mut Cluster, id: &str, op: &Op) -> Result<(), Code> {
    let request = begin(cluster, id, op, Relay::None);
    end(cluster, request)
}

/// An id whose owner cannot fetch the script `kit`, and the request that makes it.
fn far_from_its_script() -> (Cluster, Name, Op) {
    let mut cluster = world();
    let id = cluster.id_on(cluster.owner_of(&script_object_id(OPERATOR, "kit")).unwrap() % 5 + 1, "door");
    cluster.hold(|message| matches!(message, PeerMessage::Fetch(_) | PeerMessage::WantCopy(_)));
    (cluster, id, create_op(Some("kit"), json!({}), &[]))
}

#[test]
fn a_create_that_could_not_fetch_its_script_runs_when_it_is_sent_again() {
    let (mut cluster, id, create) = far_from_its_script();
    assert_eq!(ask(&mut cluster, &id, &create), Err(Code::Refused));
    cluster.let_go();
    assert_eq!([(); 2].map(|()| ask(&mut cluster, &id, &create)), [Ok(()); 2]);
}

#[test]
fn a_second_copy_is_refused_only_once_the_first_can_no_longer_apply() {
    for (first, code) in [(Some(7), Code::Refused), (Some(8), Code::Timeout), (None, Code::Timeout)] {
        let (mut cluster, id, create) = far_from_its_script();
        first.into_iter().for_each(|number| _ = begin(&mut cluster, &id, &create, Relay::First(number)));
        cluster.run_for(SECOND);
        let second = begin(&mut cluster, &id, &create, Relay::Second(7));
        let error = cluster.wait(second).unwrap_err();
        assert_eq!((error.code, error == Error::in_doubt()), (code, code == Code::Timeout), "after {first:?}");
    }
}

/// An object whose `visit` or `_init` raises this code until its `n` is 1.
fn moody(raises_in: &str, code: Code) -> Cluster {
    let mut cluster = world();
    let raise = "if self.state.n ~= 1 then error({ code = self.state.code, message = 'not now' }) end";
    let others = if raises_in == "visit" { "" } else { "visit = function() end" };
    cluster.deploy("moody", &format!("return {{ {raises_in} = function(self) {raise} end, {others} }}")).unwrap();
    cluster.create("moody", Some("moody"), json!({ "code": code.as_str() }), &[]).unwrap();
    cluster.run_for(100 * MS);
    cluster
}

#[test]
fn a_key_keeps_only_final_refusals_and_those_of_its_own_handler() {
    use Code::*;
    let free = [("_init", Stale), ("_init", Refused), ("_init", Timeout), ("_init", Overloaded), ("visit", Overloaded)];
    for (raises_in, code) in free.into_iter().chain([("_init", Denied), ("visit", Refused), ("visit", Stale)]) {
        let (mut cluster, visit) = (moody(raises_in, code), event_op("visit", json!(null), None, None));
        assert_eq!(ask(&mut cluster, "moody", &visit), Err(code));
        cluster.set_n("moody", 1);
        cluster.run_for(5 * SECOND);
        let expected = if free.contains(&(raises_in, code)) { Ok(()) } else { Err(code) };
        assert_eq!(ask(&mut cluster, "moody", &visit), expected, "{raises_in} raised {code:?}");
    }
}

#[test]
fn a_resend_gives_a_transfer_more_time() {
    let mut cluster = crate::world::world();
    let (bank, to) = (cluster.object_on(1, "bank", &[("coins", 1)]), cluster.object_on(2, "ada", &[]));
    let transfer = Transfer { to, give: Items::of([("coins", 1)]), take: Items::NONE };
    cluster.hold(|message| matches!(message, PeerMessage::Prepare(_)));
    let [_, resend] = [1_000, 10_000].map(|timeout_ms| {
        let mut call = Call::new(bank.clone(), Op::Transfer(Box::new(transfer.clone()))).timeout_ms(timeout_ms);
        call.extra.get_or_insert_default().timeout_ms = Some(timeout_ms);
        let client = cluster.add_client(Principal::operator(), false);
        let request = cluster.submit(client, call.key(Key::Caller("order".into())));
        cluster.run_for(300 * MS);
        request
    });
    cluster.run_for(3 * SECOND);
    cluster.let_go();
    cluster.wait(resend).unwrap();
}

/// Bug 6500.
#[test]
fn a_key_means_the_same_in_quotes() {
    let mut cluster = Cluster::ready(Setup::new(5, 1));
    cluster.deploy("till", "return { ring = function(self) self.state.n += 1 return self.state.n end }").unwrap();
    cluster.create("r:till", Some("till"), json!({ "n": 0 }), &[]).unwrap();
    let ring = |cluster: &mut Cluster, key: &str| {
        let call = Call::new("r:till", event_op("ring", json!(null), None, None)).key(Key::Caller(key.into()));
        let client = cluster.add_client(Principal::operator(), false);
        let request = cluster.submit(client, call);
        cluster.wait_for_result(request).unwrap()
    };
    let keys = ["\"new\"", "new", "next", "\"next\""];
    assert_eq!(keys.map(|key| ring(&mut cluster, key)), [1, 1, 2, 2]);
}

/// Bugs 11411 and 11419.
#[test]
fn a_long_key_means_the_same_in_quotes_even_to_a_client_that_has_not_heard_of_the_finish() {
    let mut cluster = Cluster::ready(Setup { formats: OLDER, ..Setup::new(5, 1) });
    cluster.deploy("till", "return { ring = function(self) self.state.n += 1 return self.state.n end }").unwrap();
    cluster.create("r:till", Some("till"), json!({ "n": 0 }), &[]).unwrap();
    let client = cluster.add_client(Principal::operator(), false);
    let ring_all = |cluster: &mut Cluster, keys: &[&String]| {
        let ring = |key: &&String| {
            Call::new("r:till", event_op("ring", json!(null), None, None)).key(Key::Caller((*key).clone()))
        };
        let requests = Vec::from_iter(keys.iter().map(|key| cluster.submit(client, ring(key))));
        Vec::from_iter(requests.into_iter().map(|request| cluster.wait_for_result(request).unwrap()))
    };
    let [old, short, long] = [("o", 300), ("s", 255), ("l", 999)].map(|(letter, length)| letter.repeat(length));
    let [quoted_old, quoted_short, quoted_long] = [&old, &short, &long].map(|key| format!("\"{key}\""));
    assert_eq!(ring_all(&mut cluster, &[&quoted_old, &"behind".into(), &quoted_old]), [1, 2, 1]);
    crate::rolling::roll(&mut cluster, NEWER);
    assert_eq!(ring_all(&mut cluster, &[&quoted_old]), [1]);
    crate::rolling::finish(&mut cluster);
    let keys = [&quoted_short, &short, &long, &quoted_long, &quoted_old];
    assert_eq!(ring_all(&mut cluster, &keys), [3, 3, 4, 4, 1]);
}
