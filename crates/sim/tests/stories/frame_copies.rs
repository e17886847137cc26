//! A late frame's events keep their order, though its client has already sent some of them again.

use crate::world::{World, world};
use lanternfall_client::Call;
use lanternfall_model::protocol::{Key, Op};
use lanternfall_model::{Code, Items, MS, Micros, Offer, Principal, SECOND};
use lanternfall_sim::cluster::event_op;
use serde_json::{Value as Json, json};

const SHOP: &str = r#"return {
    buy = function(self, event)
        world.trade({ with = event.avatar, take = { coins = 1 } })
        self.state.is_paid = true
    end,
    use = function(self) return if self.state.is_paid then "used" else "pay first" end,
}"#;

/// A frame has `buy` and then `use`, which reach the shop `gap` apart while the trade is slow. Gives what `use` said.
/// With `is_parted`, the gateway sends another request in between, as it does between two frames.
fn use_after_buy(is_resent: bool, gap: Micros, is_parted: bool) -> Result<Json, Code> {
    let mut cluster = world();
    cluster.deploy("shop", SHOP).unwrap();
    let (shop, ann) = (cluster.id_on(1, "shop"), cluster.object_on(2, "ann", &[("coins", 1)]));
    cluster.create(&shop, Some("shop"), json!({}), &[]).unwrap();
    let gateway = cluster.add_client(Principal::operator(), true);
    let event = |name: &str, is_of_frame: bool| {
        let offer = (name == "buy").then(|| Offer::new(Items::of([("coins", 1)]), Items::default()));
        let mut call = Call::new(shop.clone(), event_op(name, json!(null), Some(&ann), offer));
        let extra = call.extra.get_or_insert_default();
        extra.acting_for = Some(Principal::operator());
        if is_of_frame {
            extra.mark_as_of_frame();
        }
        call.key(Key::Caller(name.into()))
    };
    cluster.run_for(SECOND);
    cluster.network.slow(&[1], &[2], 400 * MS);
    if is_resent {
        cluster.submit(0, event("buy", false));
        cluster.run_for(20 * MS);
    }
    let bought = cluster.submit(gateway, event("buy", true));
    cluster.run_for(gap);
    if is_parted {
        cluster.submit(gateway, Call::new(shop.clone(), Op::Absence));
    }
    let used = cluster.submit(gateway, event("use", true));
    cluster.wait(bought).unwrap();
    cluster.wait_for_result(used).map_err(|error| error.code)
}

#[test]
fn a_late_frames_events_keep_their_order_though_a_stall_parts_them() {
    assert_eq!(use_after_buy(false, 300 * MS, false), Ok(json!("used")));
    assert_eq!(use_after_buy(true, 200 * MS, false), Err(Code::Overloaded));
    assert_eq!(use_after_buy(true, 300 * MS, false), Err(Code::Overloaded));
}

#[test]
fn a_late_frame_turns_no_event_of_the_next_frame_away() {
    assert_ne!(use_after_buy(true, 20 * MS, true), Err(Code::Overloaded));
}
