//! What frames cost the log and other creators, and what a change of owner does to sensors.

use lanternfall_model::protocol::{Create, Op};
use lanternfall_model::space::Frame;
use lanternfall_model::{Code, MS, Name, Packed, SECOND};
use lanternfall_sim::cluster::{Address, Cluster, Crash, Fate, Setup};
use serde_json::json;

const EYE: &str = r#"return {
    _init = function(self) for n = 1, self.state.sensors do world.sense(`_s{n}`, vector.zero, 5) end end,
    _s1 = function(self, event) self.state.entered += #event.args.entered; self.state.left += #event.args.left end,
    count = function() return #world.near(vector.zero, 5) end,
}"#;

pub fn start() -> (Cluster, Name) {
    let mut cluster = Cluster::ready(Setup::new(5, 1));
    cluster.deploy("eye", EYE).unwrap();
    let region = cluster.id_on(1, "r");
    add_eye(&mut cluster, &format!("{region}:eye"), "mia", 1);
    (cluster, region)
}

fn add_eye(cluster: &mut Cluster, id: &str, creator: &str, sensors: u32) {
    let state = Packed::from_json(&json!({ "sensors": sensors, "entered": 0, "left": 0 }));
    let eye = Create { script: Some("eye".into()), state, creator: Some(creator.into()), ..Create::default() };
    cluster.call(id, Op::Create(Box::new(eye))).unwrap();
}

pub fn frame(number: u64, avatars: usize, x: f32) -> Op {
    Op::Frame(Box::new(Frame { number, positions: (0..avatars).map(|at| (format!("a{at}"), [x, 0.0, 0.0])).collect() }))
}

pub fn visits(cluster: &mut Cluster, region: &str) -> [u64; 2] {
    cluster.run_for(SECOND / 2);
    let state = cluster.get(&format!("{region}:eye")).unwrap().state.to_json();
    ["entered", "left"].map(|field| state[field].as_u64().unwrap())
}

#[test]
fn positions_that_cross_no_sensor_add_nothing_to_the_log() {
    let (mut cluster, region) = start();
    let shard = cluster.map().shard_of(&region).id;
    let entries =
        |it: &Cluster| it.host(1).status().unwrap().groups.iter().find(|it| it.shard == shard).unwrap().committed;
    cluster.call(&region, frame(0, 100, 0.0)).unwrap();
    cluster.run_for(5 * SECOND);
    let before = entries(&cluster);
    for number in 1..300 {
        cluster.call(&region, frame(number, 100, number as f32 / 100.0)).unwrap();
        cluster.run_for(33 * MS);
    }
    assert_eq!(entries(&cluster), before);
}

#[test]
fn a_thousand_frames_that_arrive_together_lose_no_visit() {
    let (mut cluster, region) = start();
    (0..1_000).for_each(|number| _ = cluster.begin(&region, frame(number, 1, 9.0 * (number % 2) as f32)));
    assert_eq!(visits(&mut cluster, &region), [500, 500]);
}

#[test]
fn frames_that_are_resent_to_a_new_owner_repeat_no_visit() {
    let (mut cluster, region) = start();
    cluster.intercept(|packet| if matches!(packet.to, Address::Client(_)) { Fate::Drop } else { Fate::Pass });
    let requests = [(1, 0.0), (2, 9.0)].map(|(number, x)| cluster.begin(&region, frame(number, 1, x)));
    cluster.run_for(50 * MS);
    cluster.crash(1, Crash::PowerLoss);
    cluster.stop_intercepting();
    assert!(cluster.outcome(requests[0]).is_none());
    requests.into_iter().for_each(|request| _ = cluster.wait(request).unwrap());
    assert_eq!(visits(&mut cluster, &region), [1, 1]);

    // The game server has started again, and counts anew.
    assert_eq!(cluster.call(&region, frame(0, 1, 0.0)).unwrap_err().code, Code::Conflict);
    cluster.run_for(SECOND);
    cluster.call(&region, frame(1, 1, 0.0)).unwrap();
    assert_eq!(visits(&mut cluster, &region), [2, 1]);
}

#[test]
fn a_repeated_frame_is_no_fresher_and_an_old_one_is_forgotten() {
    let (mut cluster, region) = start();
    for expected in [Ok(json!(3)), Err(Code::Stale)] {
        cluster.call(&region, frame(7, 3, 0.0)).unwrap();
        cluster.run_for(200 * MS);
        assert_eq!(cluster.event(&format!("{region}:eye"), "count", json!(null)).map_err(|it| it.code), expected);
    }
    cluster.call(&region, Op::NewestFrame).unwrap();
    cluster.run_for(65 * SECOND);
    assert_eq!(cluster.call(&region, Op::NewestFrame).unwrap_err().code, Code::Stale);
}

#[test]
fn sensors_end_with_their_object_or_its_script() {
    let (mut cluster, region) = start();
    let eye = format!("{region}:eye");
    cluster.call(&eye, Op::Delete).unwrap();
    add_eye(&mut cluster, &eye, "ned", 0);
    cluster.call(&region, frame(1, 1, 0.0)).unwrap();
    assert_eq!(visits(&mut cluster, &region), [0, 0]);

    cluster.call(&eye, Op::Delete).unwrap();
    add_eye(&mut cluster, &eye, "mia", 1);
    cluster.deploy("blind", "return { look = function() end }").unwrap();
    for script in ["blind", "eye"] {
        cluster.call(&eye, Op::SetScript { script: script.into(), init: false }).unwrap();
    }
    cluster.call(&region, frame(2, 1, 0.0)).unwrap();
    assert_eq!(visits(&mut cluster, &region), [0, 0]);
}

#[test]
fn a_creator_whose_sensors_fill_their_quota_is_told_once_and_keeps_no_other_from_reports() {
    let mut setup = Setup::new(5, 1);
    setup.capacities.creator_bytes = 1 << 20;
    let mut cluster = Cluster::ready(setup);
    cluster.deploy("eye", EYE).unwrap();
    add_eye(&mut cluster, "r:hog", "hog", 64);
    add_eye(&mut cluster, "r:eye", "mia", 1);
    for (number, x) in (1..).zip([0.0, 1.0, 2.0, 9.0]) {
        cluster.call("r", frame(number, 5_000, x)).unwrap();
    }
    assert_eq!(visits(&mut cluster, "r"), [5_000, 5_000]);
    let lines = cluster.logs.iter().filter(|line| line.text.starts_with("the sensor _s9 waits: limit"));
    assert_eq!(lines.count(), 1);
}
