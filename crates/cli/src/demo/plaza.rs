//! The demo's game server. It walks guests around one region, and sends their positions and events in frames.

use super::{PATIENCE, confirm, heading, load_world};
use anyhow::{Context, Result};
use lanternfall_client::{Client, Event, RegionUpdate};
use lanternfall_model::space::{Frame, Point, Sphere};
use lanternfall_model::{Items, Name};
use std::time::Duration;
use tokio::time::{MissedTickBehavior, interval, timeout};

const SCRIPTS: [(&str, &str); 4] = [
    ("plaza-greeter", include_str!("../../demo/greeter.luau")),
    ("plaza-door", include_str!("../../demo/door.luau")),
    ("plaza-stall", include_str!("../../demo/stall.luau")),
    ("plaza-light", include_str!("../../demo/light.luau")),
];
const OBJECTS: &str = include_str!("../../demo/plaza.jsonl");
const REGION: &str = "plaza";
const GREETER: &str = "plaza:greeter";
const DOOR: &str = "plaza:door";
const STALL: &str = "plaza:stall";
const GUESTS: usize = 300;
const FRAME_PERIOD: Duration = Duration::from_millis(33);
const HALF_WIDTH: f32 = 60.0;
const HALF_DEPTH: f32 = 30.0;

struct Guest {
    id: String,
    position: Point,
    goal: Point,
    /// The object that stands at the goal, if any does.
    errand: Option<Name>,
    stride: f32,
}

pub struct Plaza {
    client: Client,
    sights: Vec<(Name, Point)>,
    guests: Vec<Guest>,
    frames: u64,
}

fn anywhere() -> Point {
    [HALF_WIDTH, 0.0, HALF_DEPTH].map(|half| (fastrand::f32() * 2.0 - 1.0) * half)
}

/// Opens the plaza, and runs it until the greeter has met a guest.
pub async fn show(client: Client) -> Result<Plaza> {
    heading("A greeter senses the avatars that a game server walks past it");
    let ids = Vec::from_iter((1..=GUESTS).map(|number| format!("guest-{number}")));
    let avatars = String::from_iter(ids.iter().enumerate().map(|(at, id)| {
        let key = if at % 4 == 0 { r#", "brass-key": 1"# } else { "" };
        format!("{{\"id\": \"{id}\", \"items\": {{\"coins\": 10000{key}}}}}\n")
    }));
    load_world(&client, &SCRIPTS, &(avatars + OBJECTS)).await?;
    let guests = ids.into_iter().map(|id| Guest {
        id,
        position: anywhere(),
        goal: anywhere(),
        errand: None,
        stride: 0.05 + fastrand::f32() * 0.1,
    });
    let mut plaza = Plaza { client, sights: Vec::new(), guests: guests.collect(), frames: 0 };
    let greeting = timeout(PATIENCE, plaza.run_until_greeting()).await.context("no one was greeted")??;
    let is_known = plaza.guests.iter().any(|guest| greeting == format!("Welcome, {}", guest.id));
    confirm(is_known, format!("{GUESTS} guests walk the plaza at 30 frames a second: {greeting:?}"))?;
    Ok(plaza)
}

impl Plaza {
    async fn run_until_greeting(&mut self) -> Result<String> {
        let mut stream = self.client.follow_region(REGION);
        loop {
            match stream.next().await? {
                RegionUpdate::Spawn(object) => {
                    let position = serde_json::from_value(object.state.to_json()["position"]["$vector"].clone());
                    self.sights.extend(position.map(|position| (object.id, position)));
                }
                RegionUpdate::Synced { region } if region == REGION => break,
                _ => {}
            }
        }
        let mut frames = interval(FRAME_PERIOD);
        loop {
            tokio::select! {
                _ = frames.tick() => self.step(),
                update = stream.next() => if let RegionUpdate::Emit(emit) = update? && emit.id == GREETER {
                    return Ok(serde_json::from_value(emit.data.to_json())?);
                },
            }
        }
    }

    pub async fn run(mut self) {
        let mut frames = interval(FRAME_PERIOD);
        frames.set_missed_tick_behavior(MissedTickBehavior::Skip);
        loop {
            frames.tick().await;
            self.step();
        }
    }

    /// It waits for no answer: the next frame mends a lost one, and a guest who is not served walks on.
    fn step(&mut self) {
        self.frames += 1;
        let positions = self.guests.iter().map(|guest| (guest.id.as_str(), guest.position)).collect();
        drop(self.client.frame(REGION, Frame { number: self.frames, positions }));
        for guest in &mut self.guests {
            let distance = Sphere { center: guest.goal, radius: 0.0 }.squared_distance(guest.position).sqrt();
            if distance > guest.stride {
                guest.position = [0, 1, 2].map(|axis| {
                    guest.position[axis] + (guest.goal[axis] - guest.position[axis]) * guest.stride / distance
                });
                continue;
            }
            let event = Event::by(&guest.id);
            match guest.errand.as_deref() {
                Some(DOOR) => drop(self.client.event(DOOR, "touch", event)),
                Some(STALL) => {
                    let event = event.offer(Items::of([("coins", 1)]), Items::of([("apple", 1)]));
                    drop(self.client.event(STALL, "buy", event));
                }
                _ => {}
            }
            (guest.errand, guest.goal) = match fastrand::choice(&self.sights) {
                Some((id, position)) if guest.errand.is_none() && fastrand::bool() => (Some(id.clone()), *position),
                _ => (None, anywhere()),
            };
        }
    }
}
