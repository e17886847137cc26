use crate::ends::End::{self, Client, Node};
use crate::net::{Net, machine_of, map_of};
use lanternfall_grid::{Class, Cores, Settings};
use lanternfall_model::{MS, Micros, SECOND};

/// One frame of any kind, between ends that are not on the machine `spared`.
fn send_any(net: &mut Net, spared: Option<usize>, bytes: usize) {
    let nodes: Vec<_> = net.nodes().filter(|node| Some(machine_of(*node)) != spared).map(Node).collect();
    let [from, to] = [(); 2].map(|()| nodes[net.random.usize(..nodes.len())]);
    let client = net.random.choice(net.machines..net.hosts.len()).map(Client);
    let class = Class::ALL[net.random.usize(..4)];
    match (net.random.u8(..10), client) {
        (0..2, Some(client)) => net.send(client, &[to], Class::Requests, bytes),
        (2..4, Some(client)) => net.send(from, &[client], Class::Requests, bytes),
        (4, _) => {
            let audience: Vec<End> = nodes.into_iter().filter(|_| net.random.bool()).collect();
            net.send(from, &audience, class, bytes);
        }
        _ => net.send(from, &[to], class, bytes),
    }
}

fn longest_delay(net: &mut Net, span: Micros, spared: Option<usize>) -> Micros {
    net.ends.delays.clear();
    net.run(span, |net| send_any(net, spared, 100));
    net.run(300 * MS, |_| {});
    net.ends.assert_settled();
    net.ends.take_longest_delay()
}

fn make_trouble(net: &mut Net) {
    let (host, machine) = (net.random.usize(..net.hosts.len()), net.random.usize(..net.machines));
    let node = net.random.choice(net.nodes().collect::<Vec<_>>()).unwrap();
    match net.random.u8(..9) {
        0 => net.hosts[host].is_paused ^= true,
        1 => net.break_any_link(),
        2 => _ = net.cuts.insert((host, machine)),
        3 => net.cuts.extend((0..net.hosts.len()).map(|other| (host, other))),
        4 => net.restart(machine),
        5 => _ = net.paused_nodes.insert(node),
        6 => {
            let (now, switch) = net.switch(machine_of(node));
            switch.attach(now, node);
        }
        7 => {
            net.map = map_of(net.machines, net.random.usize(1..5), net.map.version + 1);
            let map = net.map.clone();
            let (now, switch) = net.switch(machine);
            switch.set_map(now, map);
        }
        _ => heal(net),
    }
}

fn heal(net: &mut Net) {
    net.cuts.clear();
    net.paused_nodes.clear();
    net.hosts.iter_mut().for_each(|host| host.is_paused = false);
    for machine in 0..net.machines {
        let map = net.map.clone();
        let (now, switch) = net.switch(machine);
        switch.set_map(now, map);
    }
}

/// `SEEDS=0..1000` runs more.
#[test]
fn frames_arrive_in_order_or_both_ends_are_reset_whatever_fails() {
    let seeds = std::env::var("SEEDS").unwrap_or("0..12".into());
    let (first, end) = seeds.split_once("..").unwrap();
    let mut resets = 0;
    for seed in first.parse::<u64>().unwrap()..end.parse().unwrap() {
        println!("seed {seed}");
        // At 20, shortcuts come and go.
        let shortcut_frames_per_s = [0, 20, 20, 4_000, 4_000][seed as usize % 5];
        let favourites_max = [0, 8, 2][seed as usize / 3 % 3];
        let settings = Settings { shortcut_frames_per_s, favourites_max, ..Settings::default() };
        let mut net = Net::new(seed, 2 + seed as usize % 9, 1 + seed as usize % 4, 2, settings);
        net.delay = [200, 3 * MS, 20 * MS][seed as usize % 3];
        for _ in 0..12 {
            make_trouble(&mut net);
            let span = [20 * MS, 300 * MS, 1_500 * MS, 3 * SECOND][net.random.usize(..4)];
            net.run(span, |net| {
                let bytes = if net.random.u8(..) == 0 { 70_000 } else { net.random.usize(..1_000) };
                (net.random.u8(..8) == 0).then(|| send_any(net, None, bytes));
            });
        }
        heal(&mut net);
        // As an end's own timer would, if it were waiting for anything.
        for from in net.nodes().map(Node).chain((net.machines..net.hosts.len()).map(Client)) {
            net.nodes().for_each(|to| net.send(from, &[Node(to)], Class::Requests, 10));
        }
        net.run(3 * SECOND, |_| {});
        net.ends.assert_settled();
        resets += net.ends.resets;
        let delay = longest_delay(&mut net, 300 * MS, None);
        assert!(delay < 8 * net.delay + 30 * MS, "{delay}");
    }
    assert!(resets > 0);
}

#[test]
fn a_paused_machine_delays_no_one_who_only_passes_through_it() {
    // With favourites, none of this client's frames would pass through a machine.
    let mut net = Net::new(1, 9, 3, 1, Settings { favourites_max: 0, ..Settings::default() });
    let way_in = net.uplink(9).1.ways()[0];
    let paused = net.host_with_id(way_in);
    longest_delay(&mut net, 3 * SECOND, Some(paused));
    net.run(2 * SECOND, |_| {});
    net.hosts[paused].is_paused = true;
    let delay = longest_delay(&mut net, 3 * SECOND, Some(paused));
    assert!(delay <= 5 * MS, "{delay}");
    assert_eq!(net.ends.resets, 0);
    assert!(!net.uplink(9).1.ways().contains(&way_in), "the client has found another way in");
}

#[test]
fn with_both_paths_broken_a_frame_finds_a_third() {
    let mut net = Net::new(2, 9, 3, 0, Settings::default());
    net.cuts.extend([(1, 4), (3, 4)]);
    net.send(Node(1), &[Node(9)], Class::Requests, 100);
    net.run(SECOND, |_| {});
    assert!(net.ends.take_longest_delay() < 600 * MS);
}

#[test]
fn a_lone_frame_never_waits_and_a_flood_keeps_to_the_budget_of_packets() {
    let mut net = Net::new(3, 16, 16, 0, Settings::default());
    for _ in 0..20 {
        net.send(Node(1), &[Node(32)], Class::Requests, 100);
        net.run(MS, |_| {});
    }
    assert!(net.ends.take_longest_delay() <= 2 * net.delay);

    let before = net.switch(0).1.counters().packets_sent;
    net.run(SECOND, |net| (3..=32).for_each(|to| net.send(Node(1), &[Node(to)], Class::Requests, 100)));
    let packets = net.switch(0).1.counters().packets_sent - before;
    assert!((7_000..8_300).contains(&packets), "{packets}");
    assert!(net.ends.take_longest_delay() < 6 * MS);
}

#[test]
fn machines_that_are_short_of_cores_get_about_one_packet_from_each_link_in_a_beat() {
    let mut net = Net::new(14, 16, 16, 1, Settings::default());
    let ways = net.uplink(16).1.ways().map(|way| net.host_with_id(way));
    let [starved, quick] = [ways[0], (0..16).find(|it| !ways.contains(it)).unwrap()];
    let node_on = |machine: usize| Node(2 * machine as u32 + 1);
    let packets_in_a_second = |net: &mut Net| {
        let sent =
            |net: &mut Net| [net.switch(quick).1.counters(), net.uplink(16).1.counters()].map(|it| it.packets_sent);
        let before = sent(net);
        net.run(SECOND, |net| {
            for way in ways {
                (0..16).filter(|to| *to != quick).for_each(|to| net.send(node_on(way), &[node_on(to)], Class::Log, 10));
            }
            net.send(node_on(quick), &[node_on(starved)], Class::Requests, 10);
            net.send(Client(16), &[node_on(starved)], Class::Requests, 10);
        });
        [0, 1].map(|sender| sent(net)[sender] - before[sender])
    };
    assert!(packets_in_a_second(&mut net).iter().all(|packets| *packets > 1_000));

    ways.into_iter().for_each(|way| net.switch(way).1.set_cores(Cores { count: 1, idle_percent: 0 }));
    packets_in_a_second(&mut net);
    net.ends.delays.clear();
    let (packets, period) = (packets_in_a_second(&mut net), net.switch(starved).1.period().unwrap());
    assert!(period > 10 * MS && packets.iter().all(|packets| *packets < 2 * SECOND / period), "{packets:?}, {period}");
    assert!(net.ends.take_longest_delay() < 3 * period);
}

#[test]
fn an_idle_grid_sends_nothing() {
    let mut net = Net::new(4, 9, 3, 0, Settings::default());
    longest_delay(&mut net, 100 * MS, None);
    let sent = |net: &mut Net| (0..9).map(|machine| net.switch(machine).1.counters().packets_sent).sum::<u64>();
    let before = sent(&mut net);
    net.run(5 * SECOND, |_| {});
    assert_eq!(sent(&mut net), before);
}

#[test]
fn a_large_multicast_leaves_its_machine_once_on_each_link() {
    let mut net = Net::new(5, 25, 5, 0, Settings::default());
    let (everyone, before) = (net.nodes().map(Node).collect::<Vec<_>>(), net.switch(0).1.counters().bytes_sent);
    net.send(Node(1), &everyone, Class::Streams, 50_000);
    net.run(50 * MS, |_| {});
    assert_eq!(net.ends.delays.len(), 50);
    assert_eq!((net.switch(0).1.counters().bytes_sent - before) / 50_000, 8);
}

#[test]
fn a_paused_node_holds_back_only_its_own_frames_and_loses_none() {
    let mut net = Net::new(6, 4, 4, 1, Settings::default());
    net.paused_nodes.insert(1);
    (0..200).for_each(|_| net.send(Client(4), &[Node(1)], Class::Requests, 100_000));
    net.run(100 * MS, |_| {});
    net.send(Client(4), &[Node(2)], Class::Requests, 100);
    net.run(6 * SECOND, |_| {});
    assert!(net.ends.take_longest_delay() < 2 * MS);
    net.paused_nodes.clear();
    net.run(SECOND, |_| {});
    assert_eq!((net.ends.delays.len(), net.ends.resets), (200, 0));
}

#[test]
fn a_node_is_told_of_frames_that_a_client_drops_at_a_reset() {
    let mut net = Net::new(9, 4, 4, 1, Settings::default());
    net.delay = 5 * MS;
    net.send(Client(4), &[Node(1)], Class::Requests, 100);
    net.run(100 * MS, |_| {});
    // Some of these reach the node after it has attached again, and the rest wait for credit when the client hears of that.
    (0..30).for_each(|_| net.send(Client(4), &[Node(1)], Class::Requests, 100_000));
    let (now, switch) = net.switch(0);
    switch.attach(now, 1);
    net.run(100 * MS, |_| {});
    net.ends.delays.clear();
    (0..30).for_each(|_| net.send(Client(4), &[Node(1)], Class::Requests, 100_000));
    net.run(SECOND, |_| {});
    assert_eq!(net.ends.delays.len(), 30);
    net.ends.assert_settled();
}

#[test]
fn a_client_that_waits_for_credit_soon_learns_that_the_switch_has_restarted() {
    for seed in 0..8 {
        let mut net = Net::new(seed, 4, 4, 1, Settings::default());
        net.paused_nodes.insert(1);
        // The switch acknowledges all that the credit covers, so the channel falls idle.
        (0..30).for_each(|_| net.send(Client(4), &[Node(1)], Class::Requests, 100_000));
        net.run(SECOND, |_| {});
        net.restart(0);
        net.paused_nodes.clear();
        net.run(500 * MS, |_| {});
        net.ends.assert_settled();
        net.send(Client(4), &[Node(1)], Class::Requests, 100);
        net.run(10 * MS, |_| {});
        assert_eq!(net.ends.delays.len(), 1);
    }
}

#[test]
fn a_node_that_falls_far_behind_is_reset_and_its_neighbour_is_not() {
    let mut net = Net::new(7, 4, 4, 0, Settings::default());
    net.paused_nodes.insert(1);
    net.run(20 * MS, |net| {
        [1, 2].into_iter().for_each(|to| net.send(Node(3), &[Node(to)], Class::Log, 1_000_000 / to.pow(8) as usize))
    });
    net.run(SECOND, |_| {});
    assert_eq!(net.ends.delays.len(), 100);
    net.paused_nodes.clear();
    net.run(SECOND, |_| {});
    assert!(net.ends.delays.len() < 200);
    net.ends.assert_settled();
}

#[test]
fn nodes_forget_a_client_that_says_goodbye_or_falls_silent_but_not_an_idle_one() {
    let mut net = Net::new(8, 4, 2, 3, Settings::default());
    (4..7).for_each(|client| net.send(Client(client), &[Node(1)], Class::Requests, 10));
    net.run(100 * MS, |_| {});
    let (now, uplink) = net.uplink(4);
    uplink.say_goodbye(now);
    net.hosts[5].is_paused = true;
    net.run(10 * MS, |_| {});
    assert_eq!(net.open, [(1, 5), (1, 6)].into());
    net.run(35 * SECOND, |_| {});
    assert_eq!(net.open, [(1, 6)].into());
}

#[test]
fn large_bundles_of_streams_take_one_path_and_the_other_soon_after_that_stalls() {
    // Machines 1 and 3 are between 0 and 4.
    let mut net = Net::new(10, 9, 3, 0, Settings::default());
    let ticks = |net: &mut Net, count: u64| {
        net.run(count * 80 * MS, |net| {
            _ = (net.now % (80 * MS) == 0).then(|| net.send(Node(1), &[Node(9)], Class::Streams, 5_000))
        });
        net.run(80 * MS, |_| {});
    };
    let passed_on = |net: &mut Net| [1, 3].map(|hop| net.switch(hop).1.counters().bytes_sent / 5_000);
    ticks(&mut net, 10);
    assert_eq!(passed_on(&mut net), [10, 1], "only the first, which shows the paths that work, takes both");

    net.ends.delays.clear();
    net.hosts[1].is_paused = true;
    ticks(&mut net, 30);
    let late: Vec<_> = net.ends.delays.iter().filter(|delay| **delay > MS).collect();
    assert!(matches!(late[..], [delay] if *delay < 75 * MS), "{late:?}");
    assert_eq!((passed_on(&mut net), net.ends.delays.len(), net.ends.resets), ([10, 31], 30, 0));
    assert_eq!(net.switch(0).1.counters().timeouts, 0);
}

#[test]
fn beacons_take_the_two_paths_in_turn_unacknowledged_and_pass_no_frame() {
    // Machines 1 and 3 are between 0 and 4.
    let mut net = Net::new(12, 9, 3, 0, Settings::default());
    let beacons = |net: &mut Net| {
        let before = net.ends.beacons;
        for number in 0..10 {
            net.beacon(1, 9, number);
            net.run(2 * MS, |_| {});
        }
        // The hop gathers the last one too.
        net.run(MS, |_| {});
        net.ends.beacons - before
    };
    let bundles = |net: &mut Net| [0, 4].map(|machine| net.switch(machine).1.counters().bundles_sent);
    net.send(Node(1), &[Node(9)], Class::Streams, 100);
    net.run(100 * MS, |_| {});
    let [sent, acknowledgements] = bundles(&mut net);
    assert_eq!(beacons(&mut net), 10);
    net.run(100 * MS, |_| {});
    assert_eq!(bundles(&mut net), [sent + 10, acknowledgements]);

    net.hosts[1].is_paused = true;
    assert_eq!(beacons(&mut net), 5);
    // This frame takes only the paused path at first.
    net.send(Node(1), &[Node(9)], Class::Streams, 5_000);
    net.run(41 * MS, |_| {});
    assert!(beacons(&mut net) < 5);
}

#[test]
fn a_hop_gathers_the_beacons_that_come_together() {
    let mut net = Net::new(15, 25, 5, 0, Settings::default());
    let pairs = || (0..25).flat_map(|from| (0..25).map(move |to| (2 * from + 1, 2 * to + 2)));
    pairs().for_each(|(from, to)| net.send(Node(from), &[Node(to)], Class::Streams, 10));
    net.run(200 * MS, |_| {});
    let before = net.switch(0).1.counters().packets_sent;
    for column in 0..5 {
        pairs().filter(|(from, _)| machine_of(*from) % 5 == column).for_each(|(from, to)| net.beacon(from, to, 0));
        net.run(400, |_| {});
    }
    net.run(5 * MS, |_| {});
    assert_eq!(net.ends.beacons, 25 * 25);
    assert_eq!(
        net.switch(0).1.counters().packets_sent - before,
        8 + 4,
        "its own on every link, and others' down its column"
    );
}

#[test]
fn a_lone_frame_costs_its_packet_and_an_acknowledgement() {
    let mut net = Net::new(16, 4, 4, 0, Settings::default());
    let counters =
        |net: &mut Net| [0, 1].map(|it| net.switch(it).1.counters()).map(|it| (it.packets_sent, it.links_opened));
    let before = counters(&mut net);
    net.send(Node(1), &[Node(3)], Class::Log, 10);
    net.run(3 * SECOND, |_| {});
    assert_eq!(counters(&mut net), before.map(|(packets, links)| (packets + 1, links)));
}

#[test]
fn a_far_machine_that_is_cut_off_is_tried_seldom_and_reached_at_once_when_it_is_back() {
    let mut net = Net::new(17, 9, 3, 0, Settings::default());
    net.cuts.extend((0..9).map(|other| (4, other)));
    net.send(Node(1), &[Node(9)], Class::Requests, 100);
    net.run(1_500 * MS, |_| {});
    let before = net.switch(0).1.counters().bundles_sent;
    net.run(5 * SECOND, |_| {});
    let tries = net.switch(0).1.counters().bundles_sent - before;
    assert!((1..=18).contains(&tries), "{tries}");

    net.cuts.clear();
    net.run(SECOND, |_| {});
    net.send(Node(1), &[Node(9)], Class::Requests, 100);
    net.run(30 * MS, |_| {});
    assert_eq!(net.ends.delays.len(), 1);
    net.ends.assert_settled();
}

#[test]
fn a_machine_that_is_sent_only_beacons_is_given_up_once_it_is_dead() {
    let mut net = Net::new(13, 9, 3, 0, Settings::default());
    net.send(Node(1), &[Node(9)], Class::Streams, 100);
    net.run(100 * MS, |_| {});
    net.hosts[4].is_paused = true;
    for number in 0..50 {
        net.beacon(1, 9, number);
        net.run(80 * MS, |_| {});
    }
    assert!(net.ends.resets > 0);
}

#[test]
fn a_frame_from_before_a_restart_that_comes_after_the_news_of_it_is_followed_by_a_reset() {
    // Machines 1 and 3 are between 0 and 4.
    let mut net = Net::new(11, 9, 3, 0, Settings::default());
    net.cuts.extend([(1, 4), (3, 4)]);
    net.send(Node(1), &[Node(9)], Class::Requests, 100);
    net.run(10 * MS, |_| {});
    net.send(Node(1), &[Node(9)], Class::Requests, 100);
    net.restart(0);
    net.send(Node(1), &[Node(9)], Class::Log, 100);
    net.run(800 * MS, |_| {});
    assert_eq!(net.ends.delays.len(), 1, "the new switch is heard first, by a detour");

    net.ends.resets = 0;
    net.cuts.clear();
    net.run(SECOND, |_| {});
    assert_eq!(net.ends.delays.len(), 2);
    assert!(net.ends.resets > 0, "the second request was lost in silence");
}

/// A drained machine may be switched off before the map that says so has come through it.
#[test]
fn a_client_leaves_machines_that_are_being_drained() {
    for seed in 0..8 {
        let mut net = Net::new(seed, 6, 6, 1, Settings::default());
        let drained = net.uplink(6).1.ways().map(|way| net.host_with_id(way));
        let (mut map, staying) = ((*net.map).clone(), net.nodes().find(|it| !drained.contains(&machine_of(*it))));
        map.plan.draining = net.nodes().filter(|node| drained.contains(&machine_of(*node))).collect();
        let (now, uplink) = net.uplink(6);
        uplink.set_map(now, &map);
        net.run(100 * MS, |_| {});
        drained.into_iter().for_each(|machine| net.hosts[machine].is_paused = true);
        net.send(Client(6), &[Node(staying.unwrap())], Class::Requests, 20);
        net.run(100 * MS, |_| {});
        assert_eq!(net.ends.delays.len(), 1, "the client is cut off");
    }
}

/// Two ways in one row share machines, and one that stays is enough.
#[test]
fn a_client_keeps_its_ways_in_two_rows_while_a_whole_row_is_drained() {
    for seed in 0..8 {
        let mut net = Net::new(seed, 8, 4, 1, Settings::default());
        let rows = |net: &mut Net| net.uplink(8).1.ways().map(|way| net.host_with_id(way) / 4);
        let (mut map, [_, drained]) = ((*net.map).clone(), rows(&mut net));
        map.plan.draining = net.nodes().filter(|node| machine_of(*node) / 4 == drained).collect();
        let (now, uplink) = net.uplink(8);
        uplink.set_map(now, &map);
        uplink.dial_failed(now, uplink.ways()[1]);
        assert_eq!(rows(&mut net), [1 - drained, drained]);
    }
}
