//! A late frame and one of a game server that counts anew both have a lower number than the last.

use crate::frames::{frame, start, visits};
use crate::world::World;
use lanternfall_client::Call;
use lanternfall_known_bug::known_bug;
use lanternfall_model::protocol::Key;
use lanternfall_model::{Code, MS, Name, Principal, SECOND};
use lanternfall_sim::cluster::{Address, Cluster, Fate};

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
    assert_eq!(seen, [1, 1], "it came back");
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
    assert_eq!(seen, [2, 2], "a visit is lost");
}

/// Frames 100 to 110 have put an avatar outside, and then a second has passed.
fn after_a_quiet_second() -> (Cluster, Name) {
    let (mut cluster, region) = start();
    (100..=110).for_each(|number| drop(cluster.call(&region, frame(number, 1, 9.0)).unwrap()));
    cluster.run_for(SECOND);
    (cluster, region)
}

#[test]
fn after_a_quiet_second_a_lower_number_is_taken_unless_it_fits_the_last_run() {
    let (taken, late) = (Ok(()), Err(Code::Conflict));
    for (number, x, expected) in
        [(1, 9.0, taken), (100, 9.0, taken), (105, 0.0, taken), (105, 9.0, late), (99, 0.0, late)]
    {
        let (mut cluster, region) = after_a_quiet_second();
        let outcome = cluster.call(&region, frame(number, 1, x)).map(drop).map_err(|error| error.code);
        assert_eq!(outcome, expected, "frame {number} at {x}");
    }
}

#[test]
fn a_new_run_that_looks_late_is_taken_once_it_has_gone_on_for_a_second() {
    let (mut cluster, region) = after_a_quiet_second();
    let taken = Vec::from_iter((60..70).filter(|number| {
        cluster.run_for(300 * MS);
        cluster.call(&region, frame(*number, 1, 0.0)).is_ok()
    }));
    assert_eq!(taken, [64, 65, 66, 67, 68, 69]);
}

#[test]
fn frames_that_are_resent_long_after_a_failover_repeat_no_visit() {
    let (mut cluster, region) = start();
    let slow = cluster.add_client(Principal::operator(), true);
    let first = cluster.submit(slow, Call::new(region.clone(), frame(0, 1, 9.0)));
    cluster.wait(first).unwrap();
    cluster.intercept(move |packet| if packet.to == Address::Client(slow) { Fate::Drop } else { Fate::Pass });
    let call = |(number, x)| Call::new(region.clone(), frame(number, 1, x)).timeout_ms(30_000);
    let requests = [(1, 0.0), (2, 9.0)].map(|it| cluster.submit(slow, call(it)));
    cluster.run_for(50 * MS);
    cluster.fail_over(&region);
    cluster.run_for(5 * SECOND);
    cluster.stop_intercepting();
    requests.into_iter().for_each(|request| drop(cluster.wait(request).unwrap()));
    assert_eq!(visits(&mut cluster, &region), [1, 1]);
}

#[test]
fn a_late_copy_of_a_runs_first_frame_makes_no_visit() {
    let (mut cluster, region) = start();
    cluster.call(&region, frame(1, 1, 0.0)).unwrap();
    cluster.call(&region, frame(2, 1, 9.0)).unwrap();
    cluster.run_for(SECOND);
    _ = cluster.call(&region, frame(1, 1, 0.0));
    let seen = visits(&mut cluster, &region);
    known_bug(1703, "it came back", || assert_eq!(seen, [1, 1], "it came back"));
}

#[test]
fn a_new_run_whose_frames_are_seconds_apart_loses_only_its_first() {
    let (mut cluster, region) = after_a_quiet_second();
    cluster.call(&region, frame(60, 1, 0.0)).unwrap_err();
    cluster.run_for(3 * SECOND);
    cluster.call(&region, frame(61, 1, 0.0)).unwrap();
}

#[test]
fn a_new_owner_refuses_a_frame_that_says_it_is_from_long_before_its_reign() {
    let (mut cluster, region) = after_a_quiet_second();
    cluster.fail_over(&region);
    cluster.run_for(2 * SECOND);
    let proxy = cluster.add_client(Principal::operator(), true);
    let late = cluster.submit(proxy, Call::new(region, frame(105, 1, 0.0)).key(Key::Made { born_ms: 0, nonce: 0 }));
    assert_eq!(cluster.wait(late).unwrap_err().code, Code::Conflict);
}
