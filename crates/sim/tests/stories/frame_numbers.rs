//! A late frame and one of a game server that counts anew both have a lower number than the last.

use crate::frames::{frame, start, visits};
use crate::world::World;
use lanternfall_client::Call;
use lanternfall_known_bug::known_bug;
use lanternfall_model::{MS, Principal, SECOND};
use lanternfall_sim::cluster::{Address, Fate};

#[test]
fn a_frame_that_is_over_a_second_late_makes_no_visit() {
    let (mut cluster, region) = start();
    let slow = cluster.add_client(Principal::operator(), true);
    let first = cluster.submit(slow, Call::new(region.clone(), frame(1, 1, 0.0)));
    cluster.wait(first).unwrap();
    cluster.intercept(move |packet| if packet.from == Address::Client(slow) { Fate::Hold } else { Fate::Pass });
    cluster.submit(slow, Call::new(region.clone(), frame(2, 1, 0.0)).timeout_ms(20_000));
    cluster.run_for(33 * MS);
    cluster.call(&region, frame(3, 1, 9.0)).unwrap();
    cluster.run_for(SECOND);
    assert_eq!(visits(&mut cluster, &region), [1, 1]);
    cluster.let_go();
    let seen = visits(&mut cluster, &region);
    known_bug(1703, "it came back", || assert_eq!(seen, [1, 1], "it came back"));
}

#[test]
fn a_sensor_sees_frames_that_count_anew_long_after_a_failover() {
    let (mut cluster, region) = start();
    cluster.call(&region, frame(9_000, 1, 0.0)).unwrap();
    cluster.call(&region, frame(9_001, 1, 9.0)).unwrap();
    assert_eq!(visits(&mut cluster, &region), [1, 1]);
    cluster.fail_over(&region);
    cluster.run_for(30 * SECOND);
    cluster.call(&region, frame(1, 1, 0.0)).unwrap();
    cluster.call(&region, frame(2, 1, 9.0)).unwrap();
    let seen = visits(&mut cluster, &region);
    known_bug(1703, "a visit is lost", || assert_eq!(seen, [2, 2], "a visit is lost"));
}
