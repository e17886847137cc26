//! A busy client's links to every row and column.

use crate::ends::End::{Client, Node};
use crate::net::{Net, machine_of};
use lanternfall_grid::{Class, Settings};
use lanternfall_model::{MS, Micros, SECOND};

const MACHINES: usize = 16;
const CLIENT: usize = MACHINES;

/// 20,000 frames a second each way, between the client and the nodes of all machines that run.
fn be_busy(net: &mut Net, span: Micros) {
    let nodes: Vec<_> = net.nodes().filter(|node| net.is_running(Node(*node))).map(Node).collect();
    net.run(span, |net| {
        for _ in 0..4 {
            let node = nodes[net.random.usize(..nodes.len())];
            net.send(Client(CLIENT), &[node], Class::Requests, 20);
            net.send(node, &[Client(CLIENT)], Class::Requests, 20);
        }
    });
}

fn busy_net(seed: u64) -> Net {
    let mut net = Net::new(seed, MACHINES, 4, 1, Settings::default());
    be_busy(&mut net, 3 * SECOND);
    net
}

/// How many bundles each machine passes on in a while.
fn forwarded(net: &mut Net) -> Vec<u64> {
    let totals =
        |net: &mut Net| (0..MACHINES).map(|it| net.switch(it).1.counters().bundles_forwarded).collect::<Vec<_>>();
    let before = totals(net);
    be_busy(net, 200 * MS);
    totals(net).iter().zip(before).map(|(after, before)| after - before).collect()
}

/// The machines that pass on most of the client's traffic.
fn ways(net: &mut Net) -> Vec<usize> {
    let counts = forwarded(net);
    (0..MACHINES).filter(|machine| counts.iter().all(|other| 5 * counts[*machine] > *other)).collect()
}

fn has_way_in_each_line(ways: &[usize]) -> bool {
    (0..4).all(|line| ways.iter().any(|way| way / 4 == line) && ways.iter().any(|way| way % 4 == line))
}

#[test]
fn only_its_ways_carry_a_busy_clients_frames_and_it_keeps_just_two_once_idle() {
    let mut net = busy_net(1);
    let busy_ways = ways(&mut net);
    assert!(busy_ways.len() == 4 && has_way_in_each_line(&busy_ways), "{busy_ways:?}");
    // Channels use every path for a while after a change.
    be_busy(&mut net, 2 * SECOND);
    assert_eq!(forwarded(&mut net).iter().filter(|count| **count > 0).count(), 4);

    net.run(25 * SECOND, |_| {});
    let links: usize = (0..MACHINES).map(|machine| net.switch(machine).1.link_count()).sum();
    assert_eq!(links, MACHINES * 6 + 2);
    net.ends.delays.clear();
    net.nodes().for_each(|node| net.send(Node(node), &[Client(CLIENT)], Class::Requests, 20));
    net.run(20 * MS, |_| {});
    assert_eq!((net.ends.delays.len(), net.ends.resets), (net.nodes().count(), 0));
}

#[test]
fn any_of_its_ways_may_pause_and_is_replaced() {
    for way in 0..4 {
        let mut net = busy_net(2);
        let paused = ways(&mut net)[way];
        net.ends.delays.clear();
        be_busy(&mut net, SECOND);
        // The machine acknowledges all before it pauses, so that no reset is due.
        net.run(60 * MS, |_| {});
        let usual = net.ends.take_longest_delay();
        net.hosts[paused].is_paused = true;
        be_busy(&mut net, 5 * SECOND);
        net.run(20 * MS, |_| {});
        net.ends.assert_settled();
        let delay = net.ends.take_longest_delay();
        assert!(delay <= 2 * usual && net.ends.resets == 0, "{delay} against {usual}");
        let ways = ways(&mut net);
        assert!(ways.len() <= 5 && has_way_in_each_line(&ways), "{ways:?}");
    }
}

#[test]
fn a_slow_shortcut_is_left() {
    let mut net = busy_net(3);
    let usual = net.uplink(CLIENT).1.ways().map(|way| net.host_with_id(way));
    let slow = ways(&mut net).into_iter().find(|way| !usual.contains(way)).unwrap();
    net.hosts[slow].lag = 30 * MS;
    be_busy(&mut net, 8 * SECOND);
    let ways = ways(&mut net);
    assert!(ways.len() <= 5 && !ways.contains(&slow) && has_way_in_each_line(&ways), "{ways:?}");
    assert!(net.ends.resets == 0);
}

#[test]
fn a_lone_shortcut_reaches_every_machine_at_once() {
    let mut net = busy_net(4);
    let usual = net.uplink(CLIENT).1.ways().map(|way| net.host_with_id(way));
    let all = ways(&mut net);
    let kept = *all.iter().find(|way| !usual.contains(way)).unwrap();
    net.run(100 * MS, |_| {});
    // Their links close, and cannot be opened again.
    for way in all.iter().filter(|way| **way != kept) {
        net.cuts.insert((CLIENT, *way));
        net.restart(*way);
    }
    net.run(400 * MS, |_| {});
    net.ends.delays.clear();
    let nodes: Vec<_> = net.nodes().filter(|node| !all.contains(&machine_of(*node))).collect();
    nodes.iter().for_each(|node| net.send(Client(CLIENT), &[Node(*node)], Class::Requests, 20));
    net.run(20 * MS, |_| {});
    assert_eq!(net.ends.delays.len(), nodes.len());
}

/// How often a frame to or from a busy client is passed on, counting both copies.
fn forwardings(machines: usize, row_length: usize, shortcut_frames_per_s: u64) -> f64 {
    let mut net = Net::new(
        5,
        machines,
        row_length,
        1,
        Settings { shortcut_frames_per_s, favourites_max: 0, ..Settings::default() },
    );
    let total = |net: &mut Net| (0..machines).map(|it| net.switch(it).1.counters().bytes_sent).sum::<u64>();
    let call_all = |net: &mut Net, bytes| {
        net.nodes().for_each(|node| net.send(Client(machines), &[Node(node)], Class::Requests, bytes));
        net.run(500 * MS, |_| {});
    };
    (0..10).for_each(|_| call_all(&mut net, 20));
    let before = total(&mut net);
    call_all(&mut net, 10_000);
    net.ends.assert_settled();
    (total(&mut net) - before) as f64 / 10_000.0 / net.nodes().count() as f64
}

#[test]
fn shortcuts_save_every_hop_in_a_single_row_and_one_in_planes() {
    assert!(forwardings(4, 4, 1_000_000) > 0.9 && forwardings(4, 4, 0) < 0.1);
    // Seven planes of seven rows of four.
    let [usual, short] = [1_000_000, 0].map(|threshold| forwardings(196, 4, threshold));
    assert!(short < usual - 1.2, "{short} against {usual}");
}
