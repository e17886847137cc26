use crate::cluster::PATIENCE;
use crate::world;
use lanternfall_client::{Call, Client, ClusterFile, Event, Peek, Update};
use lanternfall_model::protocol::{Op, Write};
use lanternfall_model::{Code, Items, Packed};
use serde_json::json;

pub async fn connect(file: &ClusterFile) -> Client {
    Client::connect(file).await.unwrap().with_timeout(PATIENCE)
}

fn add_one() -> Write {
    Write { add: Packed::from_json(&json!({ "n": 1 })), ..Write::default() }
}

#[tokio::test]
async fn a_game_server_buys_reads_and_follows_over_tls() {
    let cluster = world::start_with(&["--tls"]);
    assert_eq!(Client::connect(&cluster.file.with_token("forged")).await.err().unwrap().code, Code::Denied);
    let game = connect(&cluster.file.with_token(world::token(&cluster, "game", "north"))).await;
    let mut door = game.follow("town:door");
    assert!(matches!(door.next().await, Ok(Update::View { object: Some(view), .. }) if !view.state.has_fields()));

    game.announce("town", vec!["ann".into()]);
    assert_eq!(game.event("town:door", "touch", Event::by("ann")).await.unwrap().result, Packed::text("welcome"));
    while !matches!(door.next().await.unwrap(), Update::Emit { name, .. } if name == "creak") {}

    let purchase = Event::by("ann").offer(Items::of([("coins", 10)]), Items::of([("apple", 1)]));
    game.event("market:stall", "buy", purchase).await.unwrap();
    assert_eq!(game.get("ann").await.unwrap().items.count(b"coins"), 990);
    for n in 1..=50 {
        game.write("ann", add_one()).await.unwrap();
        let peek = Peek { timeout_ms: 30_000, ..Peek::new("ann", 10_000) };
        assert_eq!(game.peek(peek).await.unwrap().state.to_json(), json!({ "n": n }));
    }
    assert!(
        cluster.ok(1, "GET", "/v1/cluster", "")["nodes"]
            .as_array()
            .unwrap()
            .iter()
            .any(|node| node["id"] != 1 && node["up"] == true)
    );
}

#[tokio::test]
async fn calls_keep_their_order_and_apply_once_through_a_kill() {
    let mut cluster = world::start();
    let client = connect(&cluster.file).await;
    let mut following = client.follow("ann");
    let owner = cluster.owner(1, "ann");
    let mut answers: Vec<_> = (0..5_000).map(|_| client.write("ann", add_one())).collect();
    let first = answers.remove(0).await.unwrap();
    cluster.kill(owner);
    answers.extend((0..5_000).map(|_| client.write("ann", add_one())));
    // Awaited last to first, to show that polling has no part in the order.
    let (mut later, mut refused) = (u64::MAX, 0);
    for answer in answers.into_iter().rev() {
        match answer.await {
            // On a slow machine such a burst is overload. What is refused must not apply, so it is sent again below.
            Err(error) if error.code == Code::Overloaded => refused += 1,
            answer => {
                let version = answer.unwrap();
                assert!(first < version && version < later);
                later = version;
            }
        }
    }

    let mut pipeline = client.pipeline();
    let mut left = 10_000 + refused;
    while left > 0 {
        (0..left).for_each(|tag| pipeline.submit(tag, Call::new("ann", Op::Write(add_one())).timeout_ms(60_000)));
        let mut outcomes = Vec::new();
        while pipeline.in_flight() > 0 {
            pipeline.drain(&mut outcomes).await;
        }
        let errors: Vec<_> = outcomes.into_iter().filter_map(|(_, outcome)| outcome.err()).collect();
        assert!(errors.len() < left as usize && errors.iter().all(|error| error.code == Code::Overloaded));
        left = errors.len() as u64;
    }

    let last = client.get("ann").await.unwrap();
    assert_eq!(last.state.to_json(), json!({ "n": 20_000 }));
    let mut shown = 0;
    while shown < last.version {
        if let Update::View { version, .. } = following.next().await.unwrap() {
            assert!(version > std::mem::replace(&mut shown, version));
        }
    }
}
