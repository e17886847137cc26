//! Creators who take all that they can of one thing, until the operator deletes their objects at the end of the load.
//!
//! Their own requests may be refused in any way, and are not recorded. What matters is what becomes of everyone else's.

use super::{Extra, Lane, create, script_name};
use crate::driver::event;
use crate::record::{Entry, Greed};
use anyhow::Result;
use futures_util::future::{join_all, try_join_all};
use lanternfall_client::{Call, Client, ClusterFile};
use lanternfall_model::protocol::Op;
use lanternfall_model::{Code, Name, format_name};
use serde_json::{Value as Json, json};
use std::time::{Duration, Instant};
use tokio::time::sleep;

const GLUTTON: &str = "glutton";
const SOURCE: &str = include_str!("../../scripts/glutton.luau");
const REMOVAL_TIME: Duration = Duration::from_secs(30);
/// Enough that most shards have one.
const GREETERS: u64 = 48;
const RUNAWAYS: u64 = 250;

async fn make(client: &Client, id: &Name, state: Json) -> Result<()> {
    client.request(Call::new(id.clone(), create(Some(GLUTTON), state, &[])).timeout_ms(60_000)).await?;
    Ok(())
}

async fn raise(client: &Client, id: &Name, name: &str, args: Json) {
    drop(client.request(Call::new(id.clone(), event(name, args))).await);
}

pub async fn start(lane: &mut Lane, cluster: &ClusterFile, greed: Extra) -> Result<()> {
    let (driver, name) = (lane.driver.clone(), format!("{greed:?}").to_lowercase());
    let creator = Client::connect(&cluster.with_token(driver.http.make_creator(&name).await?)).await?;
    creator.with_timeout(Duration::from_secs(60)).deploy(&script_name(GLUTTON), SOURCE).await?;
    lane.deploy(GLUTTON, SOURCE).await?;
    let id = |region: u64, number: u64| format_name!("{name}-{}-{region}:{number}", driver.run);
    let objects = match greed {
        Extra::Runaway => (0..RUNAWAYS).map(|number| id(0, number)).collect(),
        _ => vec![id(0, 0), id(1, 0)],
    };
    let state = |id| json!({"is_trap": greed == Extra::Trap && id == &objects[1]});
    try_join_all(objects.iter().map(|id| make(&creator, id, state(id)))).await?;
    let greeters: Vec<_> = (0..GREETERS).filter(|_| greed == Extra::Trap).map(|number| id(2 + number, 0)).collect();
    try_join_all(greeters.iter().map(|id| make(&driver.clients[0], id, json!({})))).await?;

    lane.spawn(|lane| async move {
        let (driver, began) = (&lane.driver, lane.driver.record.now());
        let indulging = async {
            indulge(greed, &creator, &objects).await;
            // As any script does that answers a stranger.
            for greeter in &greeters {
                raise(&driver.clients[0], greeter, "pester", json!({"id": objects[1], "times": 1})).await;
            }
        };
        driver.stop.run_until_cancelled(indulging).await;
        driver.stop.cancelled().await;
        let ended = driver.record.now();
        let removal = try_join_all(objects.iter().map(|id| remove(&driver.clients[0], id))).await.map(drop);
        driver.record.push(Entry::Greed(Greed { name, began, ended, removal }));
    });
    Ok(())
}

async fn indulge(greed: Extra, creator: &Client, objects: &[Name]) {
    let (first, second) = (&objects[0], &objects[1]);
    match greed {
        Extra::Sleepers => raise(creator, first, "breed_sleepers", Json::Null).await,
        Extra::Runaway => drop(join_all(objects.iter().map(|id| raise(creator, id, "run_away", Json::Null))).await),
        Extra::Trap => {
            for _ in 0..11 {
                raise(creator, first, "pester", json!({"id": second, "times": 1_000})).await;
            }
        }
        Extra::Hoard => loop {
            // The answers are kept until the slow call before them has had its own.
            raise(creator, first, "ask", json!({"id": second, "name": "dawdle"})).await;
            for _ in 0..110 {
                join_all((0..10).map(|_| raise(creator, first, "ask", json!({"id": second, "name": "page"})))).await;
            }
            sleep(Duration::from_secs(60)).await;
        },
        Extra::Values | Extra::Starts | Extra::Throng => unreachable!("those are no gluttons"),
    }
}

pub(super) async fn remove(operator: &Client, id: &Name) -> Result<(), String> {
    let began = Instant::now();
    loop {
        match operator.request(Call::new(id.clone(), Op::Delete)).await {
            Err(error) if error.code != Code::NotFound && began.elapsed() > REMOVAL_TIME => {
                return Err(format!("{id}: {error}"));
            }
            Err(error) if error.code != Code::NotFound => sleep(Duration::from_millis(200)).await,
            _ => return Ok(()),
        }
    }
}
