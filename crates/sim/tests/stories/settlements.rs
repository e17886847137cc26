//! One number settles many verdicts, and never one whose hold is still open.

use crate::world::{World, buy, world, world_of};
use lanternfall_model::{MS, SECOND};
use lanternfall_sim::cluster::Fate;
use lanternfall_sim::{Cluster, Setup};
use lanternfall_world::PeerMessage;
use serde_json::json;
use std::{cell::Cell, rc::Rc};

fn open_trades(cluster: &Cluster) -> u64 {
    cluster
        .nodes()
        .into_iter()
        .filter_map(|node| cluster.host(node).status())
        .map(|status| status.gauges.open_trades)
        .sum()
}

#[test]
fn a_burst_of_purchases_is_settled_by_a_few_messages() {
    let (mut cluster, acknowledgements) = (world(), Rc::new(Cell::new(0)));
    let stall = cluster.object_on(1, "stall", &[("apple", 200)]);
    let buyer = cluster.object_on(2, "buyer", &[("coins", 2_000)]);
    let seen = acknowledgements.clone();
    cluster.steer(move |message| {
        seen.set(seen.get() + u32::from(matches!(message, PeerMessage::Settled { .. } | PeerMessage::Applied { .. })));
        Fate::Pass
    });
    for purchase in [(); 200].map(|()| cluster.begin(&stall, buy(&buyer, json!(null)))) {
        cluster.wait(purchase).unwrap();
    }
    cluster.run_for(600 * MS);
    assert_eq!((open_trades(&cluster), cluster.count(&buyer, "apple")), (0, 200));
    assert!(acknowledgements.get() <= 2, "{}", acknowledgements.get());
}

/// A third of the commits never arrive while the others are settled around them, and both sides fail over and split.
/// Every settlement then arrives once more.
#[test]
fn a_verdict_outlasts_failovers_splits_and_stale_settlements_while_its_hold_is_open() {
    for seed in 0..std::env::var("SEEDS").map_or(3, |it| it.parse().unwrap()) {
        let (mut cluster, mut random) = (world_of(Setup { seed, ..Setup::new(5, 1) }), fastrand::Rng::with_seed(seed));
        let mut objects = |name: &str, items| {
            Vec::from_iter((0..10).map(|n| cluster.object_on(1 + n % 5, &format!("{name}{n}-"), &[items])))
        };
        let (stalls, buyers) = (objects("stall", ("apple", 500)), objects("buyer", ("coins", 5_000)));
        let mut fates = random.fork();
        cluster.steer(move |message| match message {
            PeerMessage::Commit { hold, .. } if hold % 3 == 0 => Fate::Drop,
            PeerMessage::Settled { .. } => [Fate::Hold, Fate::PassAndHold][fates.usize(..2)],
            _ => Fate::Pass,
        });
        let mut sales = 0;
        for round in 0..5 {
            let mut buy_any =
                |()| cluster.begin(&stalls[random.usize(..10)], buy(&buyers[random.usize(..10)], json!(null)));
            sales += [(); 40].map(&mut buy_any).into_iter().filter(|it| cluster.wait(*it).is_ok()).count() as u64;
            cluster.run_for(random.u64(..600 * MS));
            match round {
                2 => cluster.join_five(),
                _ => cluster.fail_over(&stalls[random.usize(..10)]),
            }
            cluster.release_held();
            cluster.run_for(2 * SECOND);
        }
        assert!(sales > 100 && open_trades(&cluster) > 0, "seed {seed}: {sales}");
        cluster.let_go();
        cluster.run_for(3 * SECOND);
        assert_eq!(open_trades(&cluster), 0, "seed {seed}");
        let mut total =
            |ids: &[_], item| ids.iter().map(|id: &lanternfall_model::Name| cluster.count(id, item)).sum::<u64>();
        assert_eq!([total(&buyers, "apple"), total(&stalls, "coins")], [sales, 10 * sales], "seed {seed}");
    }
}
