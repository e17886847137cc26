//! An offer's `want` must not pick among a handler's random outcomes.

use crate::rig::*;
use lanternfall_model::{Code, Items, Offer};
use serde_json::json;

const PAY: &str = "world.trade({ with = 'ada', take = { coins = 10 }, give = { dragon = 1 } })";

fn rig(body: &str, want: Items) -> Rig {
    let mut rig = Rig::new(&body.replace("PAY", PAY), json!({}));
    rig.event.offer = Some(Offer { give: Items::of([("coins", 10)]), want });
    rig
}

fn dragon() -> Items {
    Items::of([("dragon", 1)])
}

#[test]
fn a_trade_after_a_draw_is_denied_if_the_offer_wants_anything() {
    for body in [
        "math.random(10); PAY",
        "math.randomseed(world.now()); math.random(); PAY",
        "world.all({ function() math.random() end, function() PAY end })",
    ] {
        assert_error(rig(body, dragon()).run(), Code::Denied, "after math.random");
        rig(body, Items::NONE).run().unwrap();
    }
}

#[test]
fn a_draw_after_the_payment_or_before_a_gift_is_free_to_happen() {
    let mut rig = rig("PAY; math.random(); world.trade({ with = 'ada', give = { pebble = 1 } })", dragon());
    // The second handler gets the first one's parts.
    (0..2).for_each(|_| _ = rig.run().unwrap());
}

#[test]
fn a_replay_remembers_the_draw() {
    let mut rig = rig("math.random(); world.call('a', 'f'); PAY", dragon());
    let mut handler = rig.start().waits();
    rig.engine.take_notes(&mut handler, &mut rig.notes);
    rig.engine = lanternfall_script::Engine::new(None);
    let handler = rig.replay(&rig.script.clone(), &rig.notes.clone()).unwrap();
    assert_error(rig.resume(handler, 0).outcome(), Code::Denied, "after math.random");
}
