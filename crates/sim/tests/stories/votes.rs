//! A trade whose handler is kept from running does not keep the other side's items on hold.

use crate::world::{World, world_of};
use fastrand::Rng;
use lanternfall_client::Call;
use lanternfall_model::protocol::Op;
use lanternfall_model::{Code, Items, MS, Offer, SECOND};
use lanternfall_sim::Setup;
use lanternfall_sim::cluster::{Fate, event_op};
use lanternfall_world::PeerMessage;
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

#[test]
fn a_trade_beside_a_slow_read_outlasts_its_timeout_unless_its_partner_falls_silent() {
    let source = "return { go = function(_, event)
        world.all({
            function() world.trade({ with = event.args.to, give = { coins = 1 } }) end,
            function() world.read(event.args.far, { fresh = true, timeout_ms = 9000 }) end,
        })
    end }";
    for is_silent in [false, true] {
        let mut cluster = world_of(Setup::new(5, 1));
        cluster.deploy("giver", source).unwrap();
        let (giver, ada) = (cluster.id_on(1, "giver"), cluster.object_on(3, "ada", &[]));
        let far = cluster.object_on(4, "far", &[]);
        cluster.create(&giver, Some("giver"), json!({}), &[("coins", 1)]).unwrap();
        cluster.hold(|message| matches!(message, PeerMessage::Fetch(_)));
        let gift = cluster.begin_event(&giver, "go", json!({ "to": ada, "far": far }));
        cluster.run_for(3 * SECOND);
        let fate = if is_silent { Fate::Drop } else { Fate::Pass };
        cluster.steer(move |it| if matches!(it, PeerMessage::Prepare(_)) { fate } else { Fate::Pass });
        cluster.run_for(400 * MS);
        cluster.release_held();
        let began = cluster.now();
        let error = cluster.wait(gift).err().map(|error| error.code);
        assert!(cluster.now() - began < 3 * SECOND);
        assert_eq!((error, cluster.count(&ada, "coins")), if is_silent { (Some(Code::Timeout), 0) } else { (None, 1) });
    }
}

#[test]
fn a_vote_that_a_long_turn_has_taken_and_given_back_still_lapses() {
    // The first run is a rehearsal, and only the second finds it late enough to read.
    let source = "return { go = function(self, event)
        local is_late = world.now() > self.state.armed + 500
        world.all({
            function()
                world.trade({ with = event.args.to, give = { coins = 1 } })
                for _ = 1, if is_late then 0 else 6000000 do end
            end,
            function()
                self.state.has_looked = true
                if is_late then world.read(event.args.far, { fresh = true, timeout_ms = 9000 }) end
            end,
        })
    end, arm = function(self) self.state.armed = world.now() end }";
    let mut cluster = world_of(Setup { step_gap: 50 * MS, ..Setup::new(5, 1) });
    cluster.deploy("giver", source).unwrap();
    let (giver, ada) = (cluster.id_on(1, "giver"), cluster.object_on(3, "ada", &[]));
    let far = cluster.object_on(4, "far", &[]);
    cluster.create(&giver, Some("giver"), json!({}), &[("coins", 1)]).unwrap();
    cluster.event(&giver, "arm", json!(null)).unwrap();
    cluster.hold(|message| matches!(message, PeerMessage::Fetch(_)));
    let gift = cluster.begin_event(&giver, "go", json!({ "to": ada, "far": far }));
    assert!(cluster.run_until(3 * SECOND, |cluster| !cluster.held().is_empty()), "the second run must read");
    for _ in 0..3 {
        let read = cluster.submit(0, Call::new(ada.clone(), Op::Get { items: true }).timeout_ms(1_200));
        cluster.wait(read).expect("the avatar can be read");
    }
    cluster.let_go();
    cluster.wait(gift).unwrap();
    assert_eq!([cluster.count(&ada, "coins"), cluster.count(&giver, "coins")], [1, 0]);
}

#[test]
fn a_vote_that_lapses_around_a_long_turn_trades_on_both_sides_or_neither() {
    let source = "return { give = function(self, event)
        local is_late = world.now() > self.state.armed + 500
        world.all({
            function()
                world.trade({ with = event.args.to, give = { coins = 1 } }, { timeout_ms = event.args.ms })
                for _ = 1, if is_late then event.args.toil else 6000000 do end
            end,
            function()
                self.state.has_looked = true
                if is_late then world.read(event.args.far, { fresh = true, timeout_ms = 9000 }) end
            end,
        })
        self.state.gave += 1
    end, go = function(self, event)
        self.state.armed = world.now()
        world.send(self.id, 'give', event.args)
    end }";
    for seed in 0..std::env::var("SEEDS").map_or(4, |it| it.parse().unwrap()) {
        let random = &mut Rng::with_seed(seed);
        let mut cluster = world_of(Setup { seed, step_gap: 50 * MS, ..Setup::new(5, 1) });
        cluster.deploy("giver", source).unwrap();
        let (giver, ada) = (cluster.id_on(1, "giver"), cluster.object_on(3, "ada", &[]));
        let far = cluster.object_on(4, "far", &[]);
        cluster.create(&giver, Some("giver"), json!({ "gave": 0 }), &[("coins", 5)]).unwrap();
        cluster.hold(|message| matches!(message, PeerMessage::Fetch(_)));
        let (ms, toil) = ([700, 2_000, 60_000][random.usize(..3)], [0, 2_000_000, 6_000_000][random.usize(..3)]);
        cluster.event(&giver, "go", json!({ "to": ada, "far": far, "ms": ms, "toil": toil })).unwrap();
        cluster.run_for(random.u64(..3 * SECOND));
        cluster.let_go();
        cluster.run_for(random.u64(..SECOND));
        match seed % 4 {
            0 => cluster.fail_over(&giver),
            1 => cluster.fail_over(&ada),
            2 => cluster.join_five(),
            _ => {
                cluster.fail_over(&ada);
                cluster.fail_over(&giver);
            }
        }
        cluster.run_for(30 * SECOND);
        let gave = cluster.field(&giver, "gave").as_u64().unwrap();
        // The longest toil passes a turn's limit, after the turn has been told of its trade.
        assert_eq!(gave, u64::from(toil < 6_000_000), "seed {seed}");
        assert_eq!([cluster.count(&ada, "coins"), cluster.count(&giver, "coins")], [gave, 5 - gave], "seed {seed}");
    }
}

/// A draft that has waited in vain marks its partner's shard as overdue, and none keeps the gate for that shard until it answers.
#[test]
fn buyers_who_are_refused_do_not_outdate_each_other_for_ever_once_their_shard_has_been_late() {
    let source = "return { buy = function(self, event)
        self.state.last_at = world.now()
        return (pcall(world.trade, { with = event.avatar, take = { coins = 1 } }))
    end }";
    for rounds in 1..5 {
        let mut cluster = world_of(Setup::new(5, 1));
        cluster.deploy("shop", source).unwrap();
        let (shop, avatars) = (cluster.id_on(1, "shop"), ["ada", "bob"].map(|name| cluster.object_on(3, name, &[])));
        cluster.create(&shop, Some("shop"), json!({}), &[]).unwrap();
        cluster.hold(|it| matches!(it, PeerMessage::Vote { .. }));
        let offer = Offer { give: Items::of([("coins", 1)]), ..Offer::default() };
        let buy = |avatar: &str| event_op("buy", json!(null), Some(avatar), Some(offer.clone()));
        let purchases = avatars.map(|avatar| cluster.begin(&shop, buy(&avatar)));
        for n in 0..rounds {
            cluster.run_for(10 * MS);
            cluster.set_n(&shop, n);
            cluster.release_held();
        }
        // By now one has had setbacks enough to take the gate.
        cluster.run_for(500 * MS);
        cluster.stop_intercepting();
        cluster.setup.step_gap = MS;
        cluster.release_held();
        cluster.run_for(100 * MS);
        for purchase in purchases {
            assert!(cluster.outcome(purchase).is_some(), "it still runs, after {rounds} rounds");
            assert_eq!(cluster.wait_for_result(purchase), Ok(json!(false)));
        }
    }
}
