//! A surge gets purchases refused, and none half done.

use crate::cluster::{Cluster, wait_for};
use crate::library::connect;
use crate::world;
use lanternfall_client::{Client, Event};
use lanternfall_model::{Error, Items};
use serde_json::json;
use std::time::Duration;
use tokio::task::JoinSet;

/// Each step of the loop counts as a nanosecond or more, so the bank's shard books at most `CAPACITY` sales a second.
const SCRIPT: &str = r#"return {
    buy = function(_, event)
        world.trade({ with = event.avatar, take = { coins = 1 } })
        world.call("books:bank", "book", nil, { hold = false })
        world.trade({ with = event.avatar, give = { ticket = 1 } })
    end,
    book = function(self)
        local sum = 0
        for step = 1, 1e6 do sum += step end
        self.state.booked += 1
        return sum
    end,
}"#;
const CAPACITY: usize = 1_000;
const SURGE_SECONDS: usize = 3;
const PARTIES: usize = 40;
const STOCK: u64 = 1_000_000;

async fn buy(game: Client, party: usize) -> Result<(), Error> {
    let purchase = Event::by(&format!("ada{party}")).offer(Items::of([("coins", 1)]), Items::NONE);
    game.event(&format!("fair{party}:shop"), "buy", purchase).await.map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn under_ten_times_the_capacity_every_coin_that_was_taken_has_bought_its_ticket() {
    let cluster = Cluster::start(4);
    cluster.ok(1, "PUT", "/v1/scripts/shop?creator=wren", SCRIPT);
    let shop = json!({ "creator": "wren", "script": "shop", "state": { "booked": 0 }, "items": { "ticket": STOCK } });
    cluster.ok(1, "PUT", "/v1/objects/books:bank", &shop);
    for party in 0..PARTIES {
        cluster.ok(1, "PUT", &format!("/v1/objects/fair{party}:shop"), &shop);
        cluster.ok(1, "PUT", &format!("/v1/objects/ada{party}"), json!({ "items": { "coins": STOCK } }));
    }
    let game = connect(&cluster.file.with_token(world::token(&cluster, "game", "north"))).await;

    let (mut purchases, mut ticks) = (JoinSet::new(), tokio::time::interval(Duration::from_millis(10)));
    for _ in 0..100 * SURGE_SECONDS {
        ticks.tick().await;
        for _ in 0..10 * CAPACITY / 100 {
            purchases.spawn(buy(game.clone(), purchases.len() % PARTIES));
        }
    }
    let outcomes = purchases.join_all().await;
    let errors = Vec::from_iter(outcomes.iter().filter_map(|outcome| outcome.as_ref().err()));
    let (sold, half_done) = (outcomes.len() - errors.len(), Vec::from_iter(errors.iter().filter(|it| it.had_effect)));
    assert!(
        half_done.is_empty(),
        "{} sales ended half-way, beside {sold} whole ones: {}",
        half_done.len(),
        half_done[0]
    );
    assert!(sold > 0 && errors.len() > sold, "{sold} of {} were sold, which is no surge", outcomes.len());

    let total = |item: &str| -> u64 {
        let count = |party| cluster.ok(1, "GET", &format!("/v1/objects/ada{party}"), "")["items"][item].as_u64();
        (0..PARTIES).filter_map(count).sum()
    };
    wait_for("each coin to have bought its ticket", || {
        let (paid, tickets) = (STOCK * PARTIES as u64 - total("coins"), total("ticket"));
        let booked = cluster.ok(1, "GET", "/v1/objects/books:bank", "")["state"]["booked"].clone();
        (paid == tickets && booked == paid && paid >= sold as u64).then_some(())
    });
}
