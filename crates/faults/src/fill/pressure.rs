//! What takes memory beside the data, all through a fill: logs' backlogs, unread answers and emits, code, frames and histories.

use super::{FILLER, REGIONS, SOURCE, insist, make};
use crate::local::Local;
use anyhow::Result;
use fastrand::Rng;
use lanternfall_client::{Client, Event};
use lanternfall_model::protocol::Create;
use lanternfall_model::{Items, Packed};
use serde_json::json;
use std::time::Duration;
use tokio::task::JoinSet;
use tokio::time::sleep;

const PACE: Duration = Duration::from_millis(50);
/// The oldest is closed when there are more.
const UNREAD_CONNECTIONS: usize = 200;

/// It lasts until the result is dropped. The `creator` has the `token`, and reads nothing of what it asks the first node for.
pub async fn start(
    cluster: &Local,
    (operator, creator, token): (&Client, &Client, &str),
    mut rng: Rng,
) -> Result<JoinSet<()>> {
    let boards = Vec::from_iter((0..rng.usize(10..60)).map(|number| format!("r{number}:board")));
    for id in &boards {
        make(creator, id, Some(FILLER), Packed::NIL).await?;
        insist(|| creator.event(id, "light", Event::default())).await?;
    }
    let mut tasks = JoinSet::new();
    tasks.spawn(read_nothing(cluster.http.holding(token), boards, rng.fork()));
    tasks.spawn(use_much_code(creator.clone(), rng.usize(..200)));
    tasks.spawn(trade_and_move(operator.clone(), rng));
    Ok(tasks)
}

async fn read_nothing(http: crate::http::Http, boards: Vec<String>, mut rng: Rng) {
    let (node, mut unread) = (http.nodes()[0], std::collections::VecDeque::new());
    let batch = String::from_iter(
        boards
            .iter()
            .cycle()
            .take(300)
            .map(|id| format!("{}\n", json!({ "method": "GET", "path": format!("/v1/objects/{id}") }))),
    );
    loop {
        let board = &boards[rng.usize(..boards.len())];
        unread.extend(if rng.u8(..20) == 0 {
            http.batch(node, batch.clone()).await
        } else {
            http.watch(node, board).await
        });
        unread.drain(..unread.len().saturating_sub(UNREAD_CONNECTIONS));
        sleep(PACE).await;
    }
}

/// Each script has a large constant, which its sleeping handler keeps loaded.
async fn use_much_code(creator: Client, scripts: usize) {
    for number in 0..scripts {
        let (name, id) = (format!("code{number}"), format!("r{number}:code"));
        let source = format!(
            "local big = table.create(50000, {number})\n{}",
            SOURCE.replace("asleep = true", "asleep = big[1]")
        );
        _ = creator.deploy(&name, &source).await;
        _ = make(&creator, &id, Some(&name), Packed::NIL).await;
        _ = creator.with_timeout(PACE).event(&id, "sleep", Event::default()).await;
    }
}

/// Each transfer has many kinds, so the shards' histories fill soon.
async fn trade_and_move(operator: Client, mut rng: Rng) {
    let kinds = Vec::from_iter((0..200).map(|kind| format!("a-kind-of-item-{kind}")));
    let each = |count| Items::of(kinds.iter().map(|kind| (kind.as_str(), count)));
    let traders = Vec::from_iter((0..100).map(|number| format!("trader{number}")));
    for id in &traders {
        _ = operator.create(id, Create { items: each(1_000_000), ..Create::default() }).await;
    }
    let positions = serde_json::Map::from_iter((0..500).map(|it| (format!("avatar{it}"), json!([it, 0, 0]))));
    for number in 1.. {
        let frame = serde_json::from_value(json!({ "number": number, "positions": positions })).expect("it is a frame");
        drop(operator.frame(&format!("r{}", rng.usize(..REGIONS)), frame));
        let [from, to] = [(); 2].map(|()| &traders[rng.usize(..traders.len())]);
        drop(operator.transfer(from, to, each(1), Items::NONE));
        sleep(PACE / 5).await;
    }
}
