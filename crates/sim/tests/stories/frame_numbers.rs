//! A late frame and one of a game server that counts anew both have a lower number than the last.

use crate::frames::{frame, start, visits};
use crate::world::World;
use lanternfall_client::Call;
use lanternfall_model::protocol::{Key, Op};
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

/// Sends a frame as a gateway does, with the `Frame-Time` that it came with.
fn pass_on(cluster: &mut Cluster, region: &Name, frame: Op, sent_ms: Option<u64>) -> Result<(), Code> {
    let mut call = Call::new(region.clone(), frame);
    let extra = call.extra.get_or_insert_default();
    extra.acting_for = Some(Principal::operator());
    extra.key = sent_ms.map(|born_ms| Key::Made { born_ms, nonce: 0 });
    let request = cluster.submit(0, call);
    cluster.wait(request).map(drop).map_err(|error| error.code)
}

#[test]
fn after_a_quiet_second_a_lower_number_is_taken_only_if_it_says_that_it_was_sent_since() {
    for number in [1, 60, 100, 105, 110] {
        let (mut cluster, region) = after_a_quiet_second();
        for sent_ms in [None, Some(0)] {
            assert_eq!(pass_on(&mut cluster, &region, frame(number, 1, 0.0), sent_ms), Err(Code::Conflict), "{number}");
        }
        cluster.call(&region, frame(number, 1, 0.0)).unwrap();
    }
}

#[test]
fn a_late_copy_is_refused_though_its_servers_reading_of_the_clock_is_ahead() {
    let (mut cluster, region) = start();
    let send = |cluster: &mut Cluster, number| pass_on(cluster, &region, frame(number, 1, 0.0), Some(1 << 40 | number));
    assert_eq!([1, 2].map(|number| send(&mut cluster, number)), [Ok(()); 2]);
    cluster.run_for(SECOND);
    assert_eq!(send(&mut cluster, 1), Err(Code::Conflict));
}

/// The session's last reading of the clock is 20 s old.
#[test]
fn a_server_that_has_long_been_idle_takes_a_region_over_with_its_first_frame() {
    for number in [1, 999] {
        let (mut cluster, region) = start();
        let idle = cluster.add_client(Principal::operator(), true);
        let read = cluster.submit(idle, Call::new(region.clone(), Op::NewestFrame));
        cluster.wait(read).unwrap_err();
        cluster.run_for(20 * SECOND);
        cluster.call(&region, frame(500, 1, 9.0)).unwrap();
        cluster.run_for(1_100 * MS);
        let first = cluster.submit(idle, Call::new(region, frame(number, 1, 0.0)));
        cluster.wait(first).unwrap();
    }
}

#[test]
fn a_frame_that_has_waited_in_a_client_does_not_pass_for_newer_than_its_successors() {
    let (mut cluster, region) = start();
    let old = cluster.add_client(Principal::operator(), true);
    cluster.intercept(move |packet| if packet.from == Address::Client(old) { Fate::Hold } else { Fate::Pass });
    let late = cluster.submit(old, Call::new(region.clone(), frame(900, 1, 0.0)).timeout_ms(20_000));
    cluster.run_for(2 * SECOND);
    cluster.call(&region, frame(1, 1, 9.0)).unwrap();
    cluster.let_go();
    assert_eq!(cluster.wait(late).unwrap_err().code, Code::Conflict);
    assert_eq!(visits(&mut cluster, &region), [0, 0]);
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
    assert_eq!(requests.map(|request| cluster.wait(request).unwrap_err().code), [Code::Conflict; 2]);
    assert_eq!(visits(&mut cluster, &region), [1, 1]);
}

#[test]
fn a_late_copy_of_a_runs_first_frame_makes_no_visit() {
    let (mut cluster, region) = start();
    cluster.call(&region, frame(1, 1, 0.0)).unwrap();
    cluster.call(&region, frame(2, 1, 9.0)).unwrap();
    cluster.run_for(SECOND);
    assert_eq!(pass_on(&mut cluster, &region, frame(1, 1, 0.0), None), Err(Code::Conflict));
    assert_eq!(visits(&mut cluster, &region), [1, 1], "it came back");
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
