//! Events that change nothing keep their keys, but their results take no room that others need.

use crate::strangers::made_by;
use crate::world::{World, world_of};
use lanternfall_client::Call;
use lanternfall_model::limits::Capacities;
use lanternfall_model::protocol::{Key, Op, Outcome, Reply};
use lanternfall_model::{Code, Principal, Role};
use lanternfall_sim::cluster::{ClientIndex, event_op};
use lanternfall_sim::{Cluster, Setup};
use serde_json::{Value as Json, json};

const BUDGET: usize = 2 << 20;
const SHOP: &str = "fair:shop";
const SCRIPT: &str = r#"return {
    visit = function(self)
        if self.state.n == 1 then self.state.sold += 1 end
        if self.state.n == 2 then world.write(self.id, { add = { sold = 1 } }) end
        if self.state.n == 3 then world.send(self.id, "buy") end
        return string.rep(if self.state.n == 4 then "y" else "x", 8000)
    end,
    buy = function(self)
        self.state.sold += 1
        return string.rep("r", 2000)
    end,
}"#;

struct Shop(Cluster, ClientIndex);

impl Shop {
    fn new() -> Shop {
        let capacities = Capacities::for_shards_of(BUDGET);
        let mut cluster = world_of(Setup { capacities, snapshot_after_bytes: 8 << 20, ..Setup::new(5, 1) });
        cluster.deploy("shop", SCRIPT).unwrap();
        cluster.call(SHOP, Op::Create(Box::new(made_by("ann", "shop", json!({ "n": 0, "sold": 0 }))))).unwrap();
        let game = cluster.add_client(Principal::new(Role::Game, "game".into()), false);
        Shop(cluster, game)
    }

    fn ask(&mut self, event: &str, nonce: u128) -> Result<(Json, u64), Code> {
        let call = Call::new(SHOP, event_op(event, json!(null), None, None)).key(Key::Made { born_ms: 0, nonce });
        let request = self.0.submit(self.1, call);
        let outcome: Outcome = self.0.wait(request);
        let Reply::Result { result, version } = outcome.map_err(|error| error.code)? else { panic!("no result") };
        Ok((result.to_json(), version))
    }

    /// Its results are twice the shard's budget.
    fn browse(&mut self) {
        (1_000..1_520).for_each(|nonce| assert_eq!(self.ask("visit", nonce).err(), None, "visit {nonce}"));
    }
}

#[test]
fn browsing_leaves_room_for_purchases_and_each_resend_gets_its_first_answer() {
    let mut shop = Shop::new();
    let first = [shop.ask("visit", 1), shop.ask("buy", 2)];
    shop.browse();
    shop.0.fail_over(SHOP);
    assert!(shop.ask("buy", 3).is_ok());
    assert!([shop.ask("visit", 1), shop.ask("buy", 2)] == first);
    assert_eq!(shop.0.field(SHOP, "sold"), 2);
}

#[test]
fn a_late_copy_of_an_event_whose_result_was_dropped_neither_applies_nor_answers_otherwise() {
    let mut shop = Shop::new();
    let first = shop.ask("visit", 1);
    shop.browse();
    let last = shop.ask("visit", 2);
    for n in 1..=4 {
        shop.0.set_n(SHOP, n);
        assert_eq!(shop.ask("visit", 1).err(), Some(Code::Expired), "{n}");
        assert!(shop.ask("visit", 2) == last, "{n}");
    }
    shop.0.set_n(SHOP, 0);
    assert!(shop.ask("visit", 1) == first);
    assert_eq!(shop.0.field(SHOP, "sold"), 0);
}
