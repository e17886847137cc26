//! Writes that also change stores, a `state_version` or unique items.

use crate::world::{World, world};
use lanternfall_client::Call;
use lanternfall_model::mending::{Mend, UniqueMint};
use lanternfall_model::protocol::{Key, Op, Reply, Supply, Write};
use lanternfall_model::stores::{Found, StoreQuery};
use lanternfall_model::{Code, MS, Name, Packed, Principal, SECOND};
use lanternfall_sim::Cluster;
use lanternfall_sim::cluster::Crash;
use serde_json::{Value as Json, json};

const BANK: &str = "return {
    double = function(self, event)
        local accounts = world.store('accounts')
        local balance = accounts:get('ada')
        world.call(event.args, 'nap')
        accounts:set('ada', 2 * balance)
        return 2 * balance
    end,
    nap = function(self) self.state.naps = (self.state.naps or 0) + 1 world.sleep(500) end,
}";

fn setting(entries: &[(&str, Json)]) -> Mend {
    let entry = |(key, value): &(&str, Json)| ("accounts".into(), Name::from(*key), Packed::from_json(value));
    Mend { entries: entries.iter().map(entry).collect(), ..Mend::default() }
}

fn accounts(cluster: &mut Cluster, id: &str) -> Json {
    let page = StoreQuery::Page { after: Name::default(), limit: 100 };
    let Ok(Reply::Stored { found, .. }) = cluster.call(id, Op::Store(Box::new(("accounts".into(), page)))) else {
        panic!()
    };
    let Found::Entries(entries) = *found else { panic!() };
    entries.into_iter().map(|(key, value)| (key.to_string(), value.to_json())).collect()
}

fn banks() -> (Cluster, Name, Name) {
    let mut cluster = world();
    cluster.deploy("bank", BANK).unwrap();
    let [bank, slow] = [1, 2].map(|node| Name::from(format!("{}:bank", cluster.id_on(node, "town"))));
    [&bank, &slow].into_iter().for_each(|id| _ = cluster.create(id, Some("bank"), json!({}), &[]).unwrap());
    cluster.call(&bank, setting(&[("ada", json!(5)), ("bo", json!(1))]).into_op()).unwrap();
    (cluster, bank, slow)
}

#[test]
fn a_keyed_write_of_a_field_two_keys_and_a_unique_item_applies_once_wherever_its_owner_is_killed() {
    for after_us in (0..6_000).step_by(500) {
        let (mut cluster, bank, _) = banks();
        let write = Write { add: Packed::from_json(&json!({ "n": 1 })), ..Write::default() };
        let mint_unique =
            Some(UniqueMint { name: "wren/sword".into(), properties: Packed::from_json(&json!({ "edge": 7 })) });
        let mend = Mend {
            supply: Supply { write, ..Supply::default() },
            mint_unique,
            ..setting(&[("bo", Json::Null), ("cy", json!([1]))])
        };
        let call = Call::new(bank.clone(), mend.into_op()).key(Key::Caller("mend".into())).timeout_ms(20_000);
        let clients = [(); 2].map(|()| cluster.add_client(Principal::operator(), false));
        let first = cluster.submit(clients[0], call.clone());
        cluster.run_for(after_us);
        cluster.crash(1, Crash::PowerLoss);
        let second = cluster.submit(clients[1], call);
        let [first, second] = [first, second].map(|request| cluster.wait(request).unwrap());
        assert_eq!(first, second);
        let Reply::Result { result: item, version } = first else { panic!("no item is named") };
        let Ok(Reply::Object(view)) = cluster.call(&bank, Op::Get { items: true }) else { panic!() };
        assert_eq!((view.state.to_json(), view.version), (json!({ "n": 1 }), version));
        assert_eq!(view.items.properties().to_json(), json!({ item.to_json().as_str().unwrap(): { "edge": 7 } }));
        assert_eq!(accounts(&mut cluster, &bank), json!({ "ada": 5, "cy": [1] }));
    }
}

#[test]
fn a_write_to_a_key_that_a_waiting_handler_has_read_applies_after_that_handler() {
    let (mut cluster, bank, slow) = banks();
    let double = cluster.begin_event(&bank, "double", json!(slow));
    cluster.run_for(100 * MS);
    cluster.call_as_another(&bank, setting(&[("bo", json!(2))]).into_op()).unwrap();
    let to_version_two = Mend { state_version: Some(2), ..setting(&[("cy", json!(3))]) };
    assert_eq!(cluster.call_as_another(&bank, to_version_two.into_op()).unwrap_err().code, Code::Conflict);
    assert!(cluster.outcome(double).is_none(), "a write to another key has waited");

    cluster.call_as_another(&bank, setting(&[("ada", json!(100))]).into_op()).unwrap();
    assert!(matches!(cluster.wait(double), Ok(Reply::Result { result, .. }) if result.to_json() == 10));
    assert_eq!(accounts(&mut cluster, &bank), json!({ "ada": 100, "bo": 2 }));
}

#[test]
fn a_write_of_which_one_part_fails_changes_nothing() {
    let (mut cluster, bank, _) = banks();
    let failing = Write { if_version: Some(1), ..Write::default() };
    let stale = Mend { supply: Supply { write: failing, ..Supply::default() }, ..setting(&[("ada", json!(0))]) };
    let entries = (0..70).map(|number| (format!("store{number}").into(), "key".into(), Packed::number(1.0))).collect();
    let set = Write { set: Packed::from_json(&json!({ "n": 1 })), ..Write::default() };
    let too_many_stores = Mend { supply: Supply { write: set, ..Supply::default() }, entries, ..Mend::default() };
    let before = cluster.call(&bank, Op::Get { items: true });
    for (mend, code) in [(stale, Code::Conflict), (too_many_stores, Code::Limit)] {
        assert_eq!(cluster.call(&bank, mend.into_op()).unwrap_err().code, code);
        assert_eq!(cluster.call(&bank, Op::Get { items: true }), before);
    }
}

#[test]
fn a_lower_state_version_runs_the_upgrade_again_and_lasts_through_a_failover() {
    let mut cluster = world();
    let source = "return { state_version = 2, _upgrade = function(self) self.state.n += 1 end, ask = function(self) return self.state.n end }";
    cluster.deploy("till", source).unwrap();
    cluster.create("town:till", Some("till"), json!({ "n": 0 }), &[]).unwrap();
    let set = |cluster: &mut Cluster, version| {
        cluster.call("town:till", Mend { state_version: Some(version), ..Mend::default() }.into_op()).unwrap()
    };
    assert_ne!(set(&mut cluster, 2), set(&mut cluster, 1), "a change of it must raise the version");
    cluster.fail_over("town:till");
    assert_eq!(cluster.event("town:till", "ask", Json::Null).unwrap(), 1);

    set(&mut cluster, 3);
    assert_eq!(cluster.event("town:till", "ask", Json::Null).unwrap_err().code, Code::Conflict);
    cluster.run_for(20 * SECOND);
    set(&mut cluster, 2);
    assert_eq!(cluster.event("town:till", "ask", Json::Null).unwrap(), 1);
}
