//! A lock has one holder, and a request with no effect ends at its deadline.

use crate::world::{World, world_of};
use lanternfall_client::Call;
use lanternfall_model::{Code, MS, Principal, SECOND};
use lanternfall_sim::Cluster;
use lanternfall_sim::cluster::{RequestId, Setup, event_op};
use lanternfall_world::PeerMessage;
use serde_json::{Value as Json, json};

const DESK: &str = r#"
    local desk = {}
    function desk.keep() world.lock("other"); world.sleep(1500) end
    function desk.first() world.lock("till"); world.lock("other") end
    function desk.second(self, event)
        return world.all({
            function() world.lock("till"); return self.state.inside end,
            function()
                world.sleep(event.args)
                for _ = 1, 3000000 do end
                self.state.mark = 3
            end,
        })[1]
    end
    function desk.third(self)
        world.lock("till"); self.state.inside = true; world.sleep(1200); self.state.inside = false
    end
    function desk.claim(self, event) self.state.mark = 1; world.call(event.args, "slow"); self.state.mark = 2 end
    function desk.slow() world.sleep(700) end

    function desk.order(self, event) local _ = self.state.mark; world.call(event.args, "work") end
    function desk.work(self) world.call(self.state.clerk, "plain"); self.state.done += 1 end
    function desk.hold(self)
        self.state.held = 1
        world.sleep(700, { hold = true })
        self.state.held = 2
    end
    function desk.plain() end
    return desk"#;

fn office(setup: Setup) -> Cluster {
    let mut cluster = world_of(setup);
    cluster.deploy("desk", DESK).unwrap();
    for id in ["town:desk", "town:clerk"] {
        make(&mut cluster, id);
    }
    cluster
}

fn make(cluster: &mut Cluster, id: &str) {
    let state = json!({ "inside": false, "mark": 0, "done": 0, "clerk": "town:clerk" });
    cluster.create(id, Some("desk"), state, &[]).unwrap();
    cluster.event(id, "plain", json!(null)).unwrap();
}

/// Each comes from a client of its own, 20 ms after the one before.
fn ask(cluster: &mut Cluster, name: &str, args: Json, timeout_ms: u32) -> RequestId {
    let client = cluster.add_client(Principal::operator(), false);
    let request =
        cluster.submit(client, Call::new("town:desk", event_op(name, args, None, None)).timeout_ms(timeout_ms));
    cluster.run_for(20 * MS);
    request
}

#[test]
fn a_lock_that_comes_during_a_turn_is_kept_when_that_turn_is_undone() {
    for sleep_ms in (440..500).step_by(4) {
        let cluster = &mut office(Setup { step_gap: MS, ..Setup::new(5, 1) });
        ask(cluster, "keep", json!(null), 5_000);
        ask(cluster, "first", json!(null), 500);
        let second = ask(cluster, "second", json!(sleep_ms), 5_000);
        ask(cluster, "third", json!(null), 5_000);
        ask(cluster, "claim", json!("town:clerk"), 5_000);
        assert_eq!(cluster.wait_for_result(second), Ok(json!(false)), "two were inside, after {sleep_ms} ms");
    }
}

#[test]
fn a_caller_that_is_turned_away_keeps_its_deadline() {
    let cluster = &mut office(Setup::new(5, 1));
    let owner = cluster.owner_of("town:desk").unwrap();
    let far = owner % 5 + 1;
    let bank = cluster.id_on(far, "bank");
    make(cluster, &bank);
    cluster.network.slow(&[owner], &[far], 20 * MS);
    let order = ask(cluster, "order", json!(bank), 300);
    ask(cluster, "hold", json!(null), 5_000);
    assert_eq!(cluster.wait(order).map_err(|error| error.code), Err(Code::Timeout));
    cluster.run_for(3 * SECOND);
    assert_eq!(cluster.field(&bank, "done"), json!(0), "it applied after its deadline");
}

#[test]
fn an_avatars_event_that_is_turned_away_after_its_deadline_ends_there() {
    let cluster = &mut office(Setup::new(5, 1));
    let owner = cluster.owner_of("town:desk").unwrap();
    let bank = cluster.id_on(owner % 5 + 1, "bank");
    make(cluster, &bank);
    cluster.create("ada", None, json!({}), &[]).unwrap();
    cluster.hold(|message| matches!(message, PeerMessage::Receipts { .. }));
    let order = Call::new("town:desk", event_op("order", json!(bank), Some("ada"), None)).timeout_ms(100);
    let order = cluster.submit(0, order);
    cluster.run_for(300 * MS);
    cluster.let_go();
    assert_eq!(cluster.wait(order).map_err(|error| error.code), Err(Code::Timeout));
    cluster.run_for(SECOND);
    assert_eq!(cluster.field(&bank, "done"), json!(0));
}
