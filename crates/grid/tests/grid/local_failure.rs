//! What one machine's or client's trouble costs the others.

use crate::ends::End::{Client, Node};
use crate::net::{Net, machine_of};
use lanternfall_grid::{Class, Settings};
use lanternfall_model::{MS, SECOND};

fn bytes_sent(net: &mut Net, machines: impl Iterator<Item = usize>) -> u64 {
    machines.map(|machine| net.switch(machine).1.counters().bytes_sent).sum()
}

fn incidents(net: &mut Net, machine: usize) -> Vec<String> {
    let (now, switch) = net.switch(machine);
    std::iter::from_fn(|| switch.poll_incident(now)).collect()
}

#[test]
fn a_backlog_is_sent_once_and_not_through_bystanders() {
    // With a direct link, and with two paths through others.
    for (machines, row, to, hops) in [(4, 4, 7, 1), (9, 3, 9, 2)] {
        let mut net = Net::new(1, machines, row, 0, Settings::default());
        let away = (to as usize - 1) / 2;
        net.cuts.extend((0..machines).map(|other| (away, other)));
        net.send(Node(1), &[Node(to)], Class::Streams, 100);
        net.run(300 * MS, |_| {});
        net.run(200 * MS, |net| net.send(Node(1), &[Node(to)], Class::Streams, 10_000));
        let before = bytes_sent(&mut net, 0..machines);
        net.cuts.clear();
        net.run(300 * MS, |_| {});
        assert_eq!((net.ends.delays.len(), net.ends.resets), (1_001, 0));
        let sent = bytes_sent(&mut net, 0..machines) - before;
        assert!(sent < hops * 10_000_000 * 5 / 4, "{machines} machines sent {sent} bytes");
    }
}

#[test]
fn a_backlog_takes_the_path_that_works() {
    let mut net = Net::new(2, 4, 4, 0, Settings::default());
    net.cuts.insert((0, 3));
    (0..100).for_each(|_| net.send(Node(1), &[Node(7)], Class::Log, 50_000));
    net.run(300 * MS, |_| {});
    assert_eq!((net.ends.delays.len(), net.ends.resets), (100, 0));
}

#[test]
fn a_busy_channel_keeps_the_detour_that_works() {
    let mut net = Net::new(8, 8, 8, 0, Settings::default());
    net.cuts.extend([(0, 7), (1, 7)]);
    let stream = |net: &mut Net| net.send(Node(1), &[Node(15)], Class::Log, 5_000);
    net.run(400 * MS, stream);
    net.ends.delays.clear();
    net.run(400 * MS, stream);
    assert!(net.ends.take_longest_delay() < 10 * MS);
}

#[test]
fn a_machine_that_returns_is_not_sent_what_is_past_its_deadline_and_the_log_says_why() {
    let mut net = Net::new(3, 4, 4, 0, Settings::default());
    net.cuts.extend((0..3).map(|other| (3, other)));
    net.run(4 * SECOND, |net| net.send(Node(1), &[Node(7)], Class::Streams, 1_000));
    net.cuts.clear();
    net.run(SECOND, |net| net.send(Node(1), &[Node(7)], Class::Streams, 1_000));
    net.run(100 * MS, |_| {});
    net.ends.assert_settled();
    let longest = net.ends.take_longest_delay();
    assert!(longest < 1_300 * MS, "{longest}");
    let lines = incidents(&mut net, 0);
    assert!(lines.contains(&"closed a link: machine m3:1: it has stopped answering".into()), "{lines:?}");
    let is_reset = |line: &String| line.starts_with("reset: machine m3:1: Streams: it has stopped acknowledging");
    assert!(lines.iter().any(is_reset), "{lines:?}");
}

#[test]
fn a_node_that_returns_late_is_not_sent_what_a_client_has_long_kept_for_it() {
    let mut net = Net::new(9, 2, 2, 1, Settings::default());
    net.paused_nodes.insert(1);
    (0..200).for_each(|_| net.send(Client(2), &[Node(1)], Class::Requests, 100_000));
    net.run(11 * SECOND, |_| {});
    net.paused_nodes.clear();
    net.run(SECOND, |_| {});
    net.ends.assert_settled();
    assert!(net.ends.delays.len() < 20, "{}", net.ends.delays.len());
}

#[test]
fn a_machine_that_wakes_does_not_forward_what_others_have_long_had() {
    let mut net = Net::new(4, 9, 3, 0, Settings::default());
    net.hosts[1].is_paused = true;
    net.run(500 * MS, |net| net.send(Node(1), &[Node(9)], Class::Streams, 1_000));
    net.run(3 * SECOND, |_| {});
    net.hosts[1].is_paused = false;
    net.run(SECOND, |_| {});
    assert_eq!(net.switch(1).1.counters().bundles_forwarded, 0);
}

#[test]
fn a_client_with_one_way_in_still_has_two_paths() {
    // Machines 1 and 3 are between 0 and 4.
    for paused in [1, 3] {
        let mut net = Net::new(5, 9, 3, 1, Settings::default());
        net.pin(9, 0);
        net.run(100 * MS, |_| {});
        net.send(Client(9), &[Node(9)], Class::Requests, 100);
        net.run(3 * SECOND, |_| {});
        net.hosts[paused].is_paused = true;
        net.run(500 * MS, |net| {
            net.send(Client(9), &[Node(9)], Class::Requests, 100);
            net.send(Node(9), &[Client(9)], Class::Requests, 100);
        });
        net.run(10 * MS, |_| {});
        assert_eq!(net.ends.delays.len(), 5_001);
        assert!(net.ends.take_longest_delay() <= 5 * MS);
    }
}

#[test]
fn what_a_client_sent_on_its_only_link_takes_the_second_as_soon_as_that_opens() {
    for (machines, row, first) in [(4, 4, 0), (4, 4, 1), (9, 3, 0), (9, 3, 1)] {
        let (mut net, client) = (Net::new(7, machines, row, 1, Settings::default()), machines);
        net.restart(client);
        let ways = net.uplink(client).1.ways().map(|way| net.host_with_id(way));
        net.cuts.insert((client, ways[1 - first]));
        net.run(2 * MS, |_| {});
        net.hosts[ways[first]].is_paused = true;
        let nodes: Vec<_> = net.nodes().filter(|node| machine_of(*node) != ways[first]).collect();
        nodes.iter().for_each(|node| net.send(Client(client), &[Node(*node)], Class::Requests, 100));
        net.run(5 * MS, |_| {});
        assert!(net.ends.delays.is_empty());
        net.cuts.clear();
        net.run(20 * MS, |_| {});
        assert_eq!((net.ends.delays.len(), net.ends.resets), (nodes.len(), 0));
    }
}

#[test]
fn a_client_whose_two_machines_are_paused_together_soon_takes_a_third() {
    for (seed, machines, row) in [(1, 7, 7), (2, 7, 7), (3, 9, 3), (4, 9, 3)] {
        let (mut net, client) = (Net::new(seed, machines, row, 1, Settings::default()), machines);
        let ways = net.uplink(client).1.ways().map(|way| net.host_with_id(way));
        let node = net.nodes().find(|node| !ways.contains(&machine_of(*node))).unwrap();
        net.send(Client(client), &[Node(node)], Class::Requests, 100);
        net.run(SECOND, |_| {});
        ways.iter().for_each(|way| net.hosts[*way].is_paused = true);
        net.send(Client(client), &[Node(node)], Class::Requests, 100);
        net.run(400 * MS, |_| {});
        assert_eq!((net.ends.delays.len(), net.ends.resets), (2, 0), "seed {seed}");
    }
}

#[test]
fn a_client_leaves_a_slow_machine_within_seconds_and_stays_with_quick_ones() {
    let mut net = Net::new(6, 9, 3, 1, Settings::default());
    let run = |net: &mut Net, span| {
        net.run(span, |net| {
            let to = net.random.u32(1..=18);
            (net.now % MS == 0).then(|| net.send(Client(9), &[Node(to)], Class::Requests, 100));
        });
        net.uplink(9).1.ways()
    };
    let ways = run(&mut net, SECOND);
    assert_eq!(run(&mut net, 5 * SECOND), ways);
    let slow = net.host_with_id(ways[0]);
    net.hosts[slow].lag = 15 * MS;
    let new_ways = run(&mut net, 3 * SECOND);
    assert!(!new_ways.contains(&ways[0]) && new_ways[1] == ways[1]);
    assert_eq!(run(&mut net, 5 * SECOND), new_ways);
    assert_eq!(net.ends.resets, 0);
}

#[test]
fn what_is_held_for_stalled_clients_is_bounded_and_one_that_reads_loses_nothing() {
    let mut net = Net::new(7, 2, 2, 13, Settings::default());
    (2..15).for_each(|client| net.send(Client(client), &[Node(1)], Class::Requests, 10));
    net.run(100 * MS, |_| {});
    net.hosts[3..].iter_mut().for_each(|host| (host.is_paused, host.is_full) = (true, true));
    net.ends.delays.clear();
    let mut most = 0;
    net.run(600 * MS, |net| {
        if net.now % (2 * MS) == 0 {
            (2..15).for_each(|client| net.send(Node(1), &[Client(client)], Class::Requests, 100_000));
            most = most.max(net.switch(0).1.held_bytes());
        }
    });
    assert!(most < 136 << 20, "{most}");
    net.run(100 * MS, |_| {});
    assert_eq!(net.ends.delays.len(), 300);
    assert!(net.open.contains(&(1, 2)));
}

/// Each outage makes the client think that it may be stranded, so it leaves and shuns machines that are well.
#[test]
fn a_client_keeps_a_way_in_while_one_zone_after_another_is_down() {
    for seed in 0..8 {
        let mut net = Net::new(seed, 15, 15, 1, Settings { shortcut_frames_per_s: 0, ..Settings::default() });
        net.nodes().for_each(|node| net.send(Client(15), &[Node(node)], Class::Requests, 100));
        net.run(SECOND, |_| {});
        // The first zone is cut off, and the second refuses connections.
        for (zone, dial_timeout) in [(5..10, 3 * SECOND), (10..15, MS)] {
            net.dial_timeout = dial_timeout;
            zone.clone().for_each(|machine| net.hosts[machine].is_paused = true);
            net.run(SECOND, |_| {});
            net.ends.delays.clear();
            for _ in 0..120 {
                net.send(Client(15), &[Node(1)], Class::Requests, 100);
                net.run(100 * MS, |_| {});
            }
            let (arrived, longest) = (net.ends.delays.len(), net.ends.take_longest_delay());
            assert!(arrived == 120 && longest < 200 * MS, "seed {seed}: {arrived} came, within {longest} µs");
            zone.for_each(|machine| net.hosts[machine].is_paused = false);
            net.run(3 * SECOND, |_| {});
        }
    }
}
