use crate::cluster::{Cluster, PATIENCE};
use crate::world;
use lanternfall_client::{Call, Client, ClusterFile, Event, Following, Options, Peek, Update};
use lanternfall_model::protocol::{Op, Write};
use lanternfall_model::{Code, Items, Packed};
use serde_json::json;
use std::time::Duration;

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

async fn await_n(following: &mut Following, n: u64) -> usize {
    let mut missed = 0;
    loop {
        match following.next().await.unwrap() {
            Update::View { object: Some(view), .. } if view.state.to_json()["n"] == n => return missed,
            Update::Missed { .. } => missed += 1,
            _ => {}
        }
    }
}

#[tokio::test]
async fn a_call_to_a_stopped_cluster_is_refused_and_the_client_carries_on_after_a_restart() {
    let mut cluster = world::start();
    let client = connect(&cluster.file).await;
    let mut following = client.follow("ann");
    client.write("ann", add_one()).await.unwrap();
    await_n(&mut following, 1).await;

    cluster.kill_all();
    while !matches!(following.next().await.unwrap(), Update::Missed { .. }) {}
    let unsent = client.with_timeout(Duration::from_millis(200)).write("ann", add_one()).await;
    assert_eq!(unsent.unwrap_err().code, Code::Refused);

    cluster.kill_all_and_restart();
    client.write("ann", add_one()).await.unwrap();
    await_n(&mut following, 2).await;
    assert_eq!(client.get("ann").await.unwrap().state.to_json(), json!({ "n": 2 }));
}

#[tokio::test]
async fn a_client_with_one_link_reaches_every_node_and_leaves_no_outcome_behind() {
    let unheard = |cluster: &Cluster| -> u64 {
        let of_node = |node| {
            let page = cluster.request(node, "GET", "/metrics", &[], "").1;
            let line =
                page.as_str().unwrap().lines().find_map(|line| line.strip_prefix("lanternfall_unheard_outcomes "));
            line.unwrap().parse::<u64>().unwrap()
        };
        cluster.ids().into_iter().map(of_node).sum()
    };
    let cluster = Cluster::start_with(&["--nodes", "8", "--machines", "4"]);
    let options = Options { machine: Some(cluster.node(2).address.clone()), ..Options::default() };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let file = cluster.file.clone();
    let work = async move {
        let client = Client::connect_with(&file, options).await.unwrap().with_timeout(PATIENCE);
        let creations: Vec<_> = (0..200).map(|n| client.create(&format!("crate-{n}"), Default::default())).collect();
        for creation in creations {
            creation.await.unwrap();
        }
        client.close().await;
    };
    // The runtime ends with the call, as a program's does.
    std::thread::spawn(move || runtime.block_on(work)).join().unwrap();
    crate::cluster::wait_for("the outcomes to be freed", || (unheard(&cluster) == 0).then_some(()));
}

#[tokio::test]
async fn a_creators_follow_past_the_limit_gets_an_error_and_the_others_go_on() {
    let cluster = Cluster::start(4);
    let mut following =
        connect(&cluster.file.with_token(world::token(&cluster, "creator", "mia"))).await.follow("garden:0");
    (1..=1_000).for_each(|number| following.add(&format!("garden:{number}")));
    let (mut views, mut errors) = (0, Vec::new());
    let first_updates = async {
        while views + errors.len() < 1_001 {
            match following.next().await {
                Ok(update) => views += usize::from(matches!(update, Update::View { .. })),
                Err(error) => errors.push(error.code),
            }
        }
    };
    tokio::time::timeout(PATIENCE, first_updates).await.expect("following has hung");
    assert_eq!(errors, [Code::Limit]);

    following.remove("garden:0");
    // An id that is followed already gets no second view.
    ["garden:1", "garden:1000"].into_iter().for_each(|id| following.add(id));
    let view = async {
        loop {
            if let Update::View { id, .. } = following.next().await.unwrap() {
                return id;
            }
        }
    };
    assert_eq!(tokio::time::timeout(PATIENCE, view).await.expect("the refused id was not followed"), "garden:1000");
}
