//! An offer's `want` must not pick among a handler's random outcomes.

use crate::rig::*;
use lanternfall_model::{Code, Items, Offer};
use serde_json::json;

const PAY: &str = "world.trade({ with = 'ada', take = { coins = 10 }, give = { dragon = 1 } })";

fn rig(body: &str, want: Items) -> Rig {
    let mut rig = Rig::new(&body.replace("PAY", PAY), json!({}));
    rig.event.offer = Some(Offer::new(Items::of([("coins", 10)]), want));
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

#[test]
fn a_second_try_settles_a_timeout_only_while_its_key_must_remember_the_first() {
    for (hours, is_settled) in [(1, true), (25, false)] {
        let call = "world.call, 'a', 'f', nil, { key = 'k' }";
        let body = format!("world.sleep(9e7); pcall({call}); world.sleep({hours} * 36e5); pcall({call}); PAY");
        let mut rig = rig(&body, dragon());
        let handler = rig.start().waits();
        let handler = rig.resume(handler, 0).waits();
        let (ticket, _) = rig.host.waiting.remove(0);
        let turn = rig.engine.resume(handler, ticket, Err(Code::Timeout.because("late")), &mut rig.host);
        let step = rig.settle(turn);
        assert_eq!(
            rig.finish(step).map(drop).map_err(|it| it.code),
            if is_settled { Ok(()) } else { Err(Code::Denied) }
        );
    }
}
