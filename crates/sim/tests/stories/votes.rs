//! A trade whose handler is kept from running does not keep the other side's items on hold.

use crate::world::{World, world_of};
use lanternfall_client::Call;
use lanternfall_model::protocol::Op;
use lanternfall_model::{MS, SECOND};
use lanternfall_sim::Setup;
use serde_json::json;

/// `give` gets its vote just as all the others have been woken.
const ROGUE: &str = "return {
    go = function(self, event)
        world.send(self.id, 'give', event.args)
        for _ = 1, 150 do world.send(self.id, 'toil') end
    end,
    give = function(self, event)
        world.sleep(1000)
        local ok = pcall(world.trade, { with = event.args.to, give = { coins = 1 } }, { timeout_ms = event.args.ms })
        self.state.gave = ok
    end,
    toil = function() world.sleep(1000); for _ = 1, 1500000 do end end,
}";

#[test]
fn a_busy_creators_gift_keeps_no_avatar_from_being_read() {
    for timeout_ms in [100, 60_000] {
        let mut cluster = world_of(Setup { step_gap: 5 * MS, ..Setup::new(5, 1) });
        cluster.deploy("rogue", ROGUE).unwrap();
        let (rogue, ada) = (cluster.id_on(1, "rogue"), cluster.object_on(3, "ada", &[]));
        cluster.create(&rogue, Some("rogue"), json!({}), &[("coins", 1)]).unwrap();
        cluster.event(&rogue, "go", json!({ "to": ada, "ms": timeout_ms })).unwrap();
        for _ in 0..30 {
            let read = cluster.submit(0, Call::new(ada.clone(), Op::Get { items: true }).timeout_ms(400));
            cluster.wait(read).expect("the avatar can be read");
            cluster.run_for(50 * MS);
        }
        cluster.run_for(10 * SECOND);
        let gave = cluster.field(&rogue, "gave").as_bool().unwrap();
        assert!(gave || timeout_ms == 100);
        assert_eq!([cluster.count(&ada, "coins"), cluster.count(&rogue, "coins")], [gave.into(), u64::from(!gave)]);
    }
}
