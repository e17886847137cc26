//! A reader that is slower than its region's owner.

use crate::world;
use lanternfall_client::{Client, Event, RegionUpdate};
use lanternfall_model::Packed;
use lanternfall_model::protocol::Create;
use std::time::Duration;

/// Bug 2500.
#[tokio::test]
async fn a_large_region_is_listed_once() {
    let cluster = world::start();
    let client = Client::connect(&cluster.file).await.unwrap().with_timeout(Duration::from_secs(30));
    let (count, state) = (500, Packed::map([("mural", Packed::text(&"x".repeat(60_000)))]));
    for number in 0..count {
        client
            .create(&format!("gallery:w{number}"), Create { state: state.clone(), ..Create::default() })
            .await
            .unwrap();
    }
    let owner = client.owner("gallery").await.unwrap();
    let (mut stream, mut spawned) = (client.follow_region("gallery"), 0);
    tokio::time::sleep(Duration::from_secs(2)).await;
    loop {
        match stream.next().await.unwrap() {
            RegionUpdate::Spawn(_) => spawned += 1,
            RegionUpdate::Synced { .. } => break,
            // A busy machine can cause a failover.
            other => assert_ne!(client.owner("gallery").await.unwrap(), owner, "{other:?} after {spawned}"),
        }
    }
    assert_eq!(spawned, count);
}

#[tokio::test]
async fn a_reader_that_stays_behind_on_emits_still_gets_views() {
    let cluster = world::start();
    let client = Client::connect(&cluster.file).await.unwrap().with_timeout(Duration::from_secs(30));
    client.deploy("horn", "return { blow = function() world.emit('toot', string.rep('t', 60000)) end }").await.unwrap();
    client.create("port:horn", Create { script: Some("horn".into()), ..Create::default() }).await.unwrap();
    let mut stream = client.follow_region("port");
    while !matches!(stream.next().await.unwrap(), RegionUpdate::Synced { .. }) {}
    let state = Packed::map([("cargo", Packed::text(&"x".repeat(60_000)))]);
    for number in 0..400 {
        client.event("port:horn", "blow", Event::default()).await.unwrap();
        if (20..60).contains(&number) {
            client
                .create(&format!("port:c{number}"), Create { state: state.clone(), ..Create::default() })
                .await
                .unwrap();
        }
        // It takes one emit for each that is made, and so stays forty behind.
        while number >= 40
            && let Some(update) = stream.try_next()
        {
            match update.unwrap() {
                RegionUpdate::Spawn(view) if view.id == "port:c59" => return,
                RegionUpdate::Emit(_) => break,
                _ => {}
            }
        }
    }
    panic!("the last crate was never shown");
}
