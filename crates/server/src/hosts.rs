//! The hosts file: the list of machines from which every founder works out the same nodes, ids, rows and shards.
//!
//! ```text
//! # host    settings, all optional
//! 10.0.0.1  nodes=4 zone=east
//! 10.0.0.2  nodes=4 zone=west machine=rack-7 http=8000 port=9000
//! ```
//!
//! The nodes of a line share one binary port, and so one switch. Lines that name the same host and port share it too.
//!
//! A node's shards are backed by the next three ids, so ids are dealt out to keep any four in a row, round the ring,
//! on different machines and then in different zones.

use anyhow::{Context, Result, anyhow, bail, ensure};
use lanternfall_model::{NodeId, NodeInfo, ShardMap, VOTERS};
use lanternfall_world::{deal_rows, slip_among_founders};
use std::collections::{BTreeMap, BTreeSet};
use std::{fmt, fs, path::Path, str::FromStr};

pub const DEFAULT_HTTP_PORT: u16 = 7400;
pub const DEFAULT_SHARDS_PER_NODE: u16 = 4;
const SWAP_REACH: usize = 32;

/// Where one node runs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Place {
    pub host: String,
    pub port: u16,
    pub http_port: u16,
    pub machine: String,
    pub zone: String,
}

impl Place {
    /// Its switch's.
    pub fn address(&self) -> String {
        format!("{}:{}", self.host, self.port)
    }

    pub fn describe(&self, id: NodeId, tls: bool) -> NodeInfo {
        let Place { host, http_port, machine, zone, .. } = self.clone();
        let http = format!("{}://{host}:{http_port}", if tls { "https" } else { "http" });
        NodeInfo { id, address: self.address(), http, machine, zone, cell: 0 }
    }
}

/// A line of a hosts file, with one node.
impl FromStr for Place {
    type Err = anyhow::Error;

    fn from_str(line: &str) -> Result<Place> {
        // The `host` of 0.3.0 ends the line so for a joiner with no zone.
        let [place] =
            parse_line(line.strip_suffix(" zone=").unwrap_or(line))?.try_into().ok().context("expected one node")?;
        Ok(place)
    }
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Place { host, port, http_port, machine, zone } = self;
        write!(f, "{host} http={http_port} port={port} machine={machine}")?;
        if zone.is_empty() { Ok(()) } else { write!(f, " zone={zone}") }
    }
}

/// The nodes of a hosts file. As founders, the first has id 1.
#[derive(Clone, Debug)]
pub struct Hosts {
    places: Vec<Place>,
    /// The first label that is probably a slip, with its line.
    slip: Option<String>,
}

impl Hosts {
    pub fn read(path: &Path) -> Result<Hosts> {
        let text = fs::read_to_string(path).map_err(anyhow::Error::from);
        text.and_then(|text| Hosts::parse(&text)).with_context(|| format!("hosts file {}", path.display()))
    }

    pub fn parse(text: &str) -> Result<Hosts> {
        let (mut places, mut taken, mut by_line) = (Vec::new(), BTreeMap::new(), Vec::new());
        for (index, line) in lanternfall_model::source::tidy(text).lines().enumerate() {
            let line_number = index + 1;
            for place in parse_line(line).with_context(|| format!("line {line_number}"))? {
                let site = (place.machine.clone(), place.zone.clone());
                for (port, switch) in [(place.http_port, None), (place.port, Some(site))] {
                    let earlier = taken.insert((place.host.to_lowercase(), port), switch.clone());
                    let is_free = earlier.is_none_or(|earlier| switch.is_some() && earlier == switch);
                    ensure!(is_free, "line {line_number}: port {port} of {} is used twice", place.host);
                }
                by_line.push(place.describe(line_number as NodeId, false));
                places.push(place);
            }
        }
        ensure!(!places.is_empty(), "it lists no host");
        let slip = slip_among_founders(&by_line).map(|slip| format!("line {}: {slip}", slip.node.id));
        Ok(Hosts { places: interleave(places), slip })
    }

    /// Refuses labels with which no world may be founded. One that already has them goes on.
    pub fn check_labels(&self) -> Result<()> {
        self.slip.as_ref().map_or(Ok(()), |slip| bail!("the hosts file, {slip}"))
    }

    pub fn places(&self) -> impl Iterator<Item = (NodeId, &Place)> {
        (1..).zip(&self.places)
    }

    pub fn place(&self, node: NodeId) -> Result<&Place> {
        let place = self.places.get((node as usize).wrapping_sub(1));
        place.with_context(|| format!("there is no node {node}: the hosts file has nodes 1 to {}", self.places.len()))
    }

    /// The id of a host's only node.
    pub fn node_of(&self, host: &str) -> Result<NodeId> {
        match Vec::from_iter(self.places().filter(|(_, place)| place.host == host).map(|(id, _)| id))[..] {
            [id] => Ok(id),
            [] => bail!("the hosts file lists no host {host:?}"),
            ref ids => {
                bail!("host {host:?} has the nodes {ids:?}: name one with --id, or run all with `lanternfall host`")
            }
        }
    }

    /// Whether no other node uses this one's switch.
    pub fn is_alone(&self, place: &Place) -> bool {
        self.places.iter().all(|other| other == place || (&other.host, other.port) != (&place.host, place.port))
    }

    /// The nodes, with at most `cell_size` machines in a row.
    pub fn nodes(&self, cell_size: Option<u16>, tls: bool) -> Vec<NodeInfo> {
        let mut nodes: Vec<_> = self.places().map(|(id, place)| place.describe(id, tls)).collect();
        deal_rows(&mut nodes, cell_size.map(usize::from));
        nodes
    }

    pub fn founding(&self, shards_per_node: u16, cell_size: Option<u16>, tls: bool) -> Result<ShardMap> {
        let count = self.places.len();
        ensure!(count >= VOTERS, "a cluster needs at least {VOTERS} nodes, and the hosts file lists {count}");
        Ok(ShardMap::founding(self.nodes(cell_size, tls), shards_per_node.into()))
    }
}

fn parse_line(line: &str) -> Result<Vec<Place>> {
    let mut words = line.split('#').next().unwrap_or_default().split_whitespace();
    let Some(host) = words.next() else { return Ok(Vec::new()) };
    let is_name = host.chars().all(|letter| letter.is_ascii_alphanumeric() || matches!(letter, '.' | '-' | '_'));
    let is_ipv6 = format!("{host}:0").parse::<std::net::SocketAddrV6>().is_ok();
    ensure!(is_name || is_ipv6, "{host:?} must be a host name, an IPv4 address or an [IPv6] address, with no port");
    let is_numeric = host.contains('.') && host.chars().all(|letter| letter.is_ascii_digit() || letter == '.');
    ensure!(!is_numeric || host.parse::<std::net::Ipv4Addr>().is_ok(), "{host:?} is no IPv4 address");

    let (mut nodes, mut http, mut port, mut machine, mut zone) = (1, DEFAULT_HTTP_PORT, None, host, "");
    let mut given = BTreeSet::new();
    for word in words {
        let number = |text: &str| {
            let number = text.parse::<u16>().ok().filter(|number| *number > 0);
            number.ok_or_else(|| anyhow!("{word:?} needs a number from 1 to 65535"))
        };
        match word.split_once('=') {
            Some((name, _)) if !given.insert(name) => bail!("{name}= is given twice"),
            Some(("machine" | "zone", "")) => bail!("{word} needs a name, with no space before it"),
            Some(("nodes", value)) => nodes = number(value)?,
            Some(("http", value)) => http = number(value)?,
            Some(("port", value)) => port = Some(number(value)?),
            Some(("machine", value)) => machine = value,
            Some(("zone", value)) => zone = value,
            _ => bail!("unknown setting {word:?}: expected nodes=, http=, port=, machine= or zone="),
        }
    }
    let past = |first: u16, offset: u16| first.checked_add(offset).context("the nodes' ports run past 65535");
    let port = port.map_or_else(|| past(http, nodes), Ok)?;
    let place = |offset| {
        let http_port = past(http, offset)?;
        Ok(Place { host: host.into(), port, http_port, machine: machine.into(), zone: zone.into() })
    };
    (0..nodes).map(place).collect()
}

/// Spreads each zone's machines evenly round the ring, and then each machine's nodes.
fn interleave(places: Vec<Place>) -> Vec<Place> {
    let machines = group(places, |place| place.machine.clone());
    let mut ring = spread(spread(group(machines, |machine| machine[0].zone.clone())));
    // Machines of unequal size can still meet themselves, which swaps with nearby nodes mend.
    let count = ring.len();
    let clashes = |ring: &[Place], at: usize| {
        let neighbours = (1..VOTERS).flat_map(|step| [(at + step) % count, (at + count * VOTERS - step) % count]);
        neighbours.filter(|other| ring[*other].machine == ring[at].machine).count()
    };
    for at in 0..count {
        for other in (1..count.min(SWAP_REACH)).map(|step| (at + step) % count) {
            let own = clashes(&ring, at);
            if own == 0 {
                break;
            }
            let before = own + clashes(&ring, other);
            ring.swap(at, other);
            if clashes(&ring, at) + clashes(&ring, other) >= before {
                ring.swap(at, other);
            }
        }
    }
    ring
}

/// Groups come in the order of their first members.
fn group<T>(items: Vec<T>, key: impl Fn(&T) -> String) -> Vec<Vec<T>> {
    let (mut groups, mut numbers) = (Vec::new(), BTreeMap::new());
    for item in items {
        let number = *numbers.entry(key(&item)).or_insert(groups.len());
        groups.resize_with(numbers.len(), Vec::new);
        groups[number].push(item);
    }
    groups
}

/// Merges groups so that each one's members are evenly spaced. Groups of one size simply take turns.
fn spread<T>(groups: Vec<Vec<T>>) -> Vec<T> {
    let (count, mut placed) = (groups.len(), Vec::new());
    for (number, group) in groups.into_iter().enumerate() {
        let (size, phase) = (group.len() as f64, (number as f64 + 0.5) / count as f64);
        placed.extend(group.into_iter().enumerate().map(|(rank, item)| ((rank as f64 + phase) / size, item)));
    }
    placed.sort_by(|a, b| a.0.total_cmp(&b.0));
    placed.into_iter().map(|(_, item)| item).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fleet(hosts: usize, nodes: usize, zones: usize) -> Hosts {
        let lines = (0..hosts).map(|host| format!("h{host} nodes={nodes} zone=z{}\n", host * zones / hosts));
        Hosts::parse(&lines.collect::<String>()).unwrap()
    }

    /// The most voters of any one shard that share a value of `site`.
    fn worst_crowding(hosts: &Hosts, site: fn(&NodeInfo) -> &str) -> usize {
        let map = hosts.founding(1, None, false).unwrap();
        let crowding = |members: &[NodeId]| {
            let sites: Vec<_> = members.iter().map(|id| site(map.node(*id).unwrap())).collect();
            sites.iter().map(|one| sites.iter().filter(|other| one == *other).count()).max().unwrap()
        };
        map.shards.iter().map(|shard| crowding(&shard.members)).max().unwrap()
    }

    #[test]
    fn no_two_voters_share_a_machine() {
        for hosts in (4..24).chain([250]) {
            for (nodes, zones) in [(1, 1), (2, 1), (3, 2), (8, 1), (8, 3), (4, 4), (5, 5)] {
                let crowding = worst_crowding(&fleet(hosts, nodes, zones), |node| &node.machine);
                assert_eq!(crowding, 1, "{hosts} hosts of {nodes} nodes in {zones} zones");
            }
        }
    }

    #[test]
    fn unequal_machines_are_kept_apart_too() {
        for hosts in 10..40 {
            let lines = (0..hosts).map(|host| format!("h{host} nodes={} zone=z{}\n", 1 + host * 7 % 6, host % 3));
            let fleet = Hosts::parse(&lines.collect::<String>()).unwrap();
            assert_eq!(worst_crowding(&fleet, |node| &node.machine), 1, "{hosts} hosts");
        }
    }

    #[test]
    fn voters_spread_over_zones() {
        assert_eq!(worst_crowding(&fleet(1_000, 2, 4), |node| &node.zone), 1);
        assert_eq!(worst_crowding(&fleet(20, 3, 5), |node| &node.zone), 1);
        assert_eq!(worst_crowding(&fleet(12, 4, 2), |node| &node.zone), 2);
    }

    #[test]
    fn rows_hold_whole_machines_of_one_zone() {
        let sizes = |hosts: Hosts, cell_size| {
            let mut rows = BTreeMap::<_, BTreeSet<_>>::new();
            for node in hosts.nodes(cell_size, false) {
                rows.entry(node.cell).or_default().insert((node.zone, node.address));
            }
            let is_in_a_zone = |row: &BTreeSet<(String, _)>| row.iter().all(|it| it.0 == row.first().unwrap().0);
            assert!(rows.len() == 1 || rows.values().all(is_in_a_zone));
            rows.values().map(BTreeSet::len).collect::<Vec<_>>()
        };
        assert_eq!(sizes(fleet(32, 8, 3), None), [32]);
        assert_eq!(sizes(fleet(64, 4, 4), None), [8; 8]);
        assert_eq!(sizes(fleet(60, 4, 3), None), [7, 7, 6, 7, 7, 6, 7, 7, 6]);
        assert_eq!(sizes(fleet(9, 2, 1), Some(3)), [3; 3]);
    }

    #[test]
    fn a_machine_has_three_heirs_with_even_shares() {
        let map = fleet(16, 8, 4).founding(4, None, false).unwrap();
        let mut heirs = BTreeMap::<_, BTreeMap<_, usize>>::new();
        for shard in &map.shards {
            let machines: Vec<_> = shard.members.iter().map(|id| &map.node(*id).unwrap().address).collect();
            for (rank, heir) in machines[1..].iter().enumerate() {
                *heirs.entry(machines[0]).or_default().entry(*heir).or_default() += usize::from(rank == 0);
            }
        }
        assert!(heirs.values().all(|heirs| heirs.len() == 3 && heirs.values().all(|count| (10..=11).contains(count))));
    }

    #[test]
    fn no_node_is_first_in_line_for_over_half_of_anothers_shards() {
        for nodes in 1..=12 {
            let map = fleet(8, nodes, 1).founding(4, None, false).unwrap();
            let mut bequests = BTreeMap::<_, usize>::new();
            map.shards.iter().for_each(|shard| *bequests.entry(&shard.members[..2]).or_default() += 1);
            assert_eq!(bequests.values().max(), Some(&2), "{nodes} nodes on each machine");
        }
    }

    #[test]
    fn a_line_for_each_node_gives_the_same_ids() {
        let ids =
            |text| Vec::from_iter(Hosts::parse(text).unwrap().places.into_iter().map(|it| (it.host, it.http_port)));
        let apart = "a port=7402\na http=7401 port=7403\nb port=7402\nb http=7401 port=7403\n";
        assert_eq!(ids("a nodes=2\nb nodes=2\n"), ids(apart));
    }

    #[test]
    fn line_endings_marks_and_comments_change_nothing() {
        let clean = Hosts::parse("a nodes=2\n[::1] nodes=2 http=80 port=90 zone=z\n").unwrap();
        let untidy = "\u{feff}a nodes=2 # old\r\n\r\n# note\r\n  [::1]\tnodes=2 http=80 port=90 zone=z\r\n";
        assert_eq!(clean.places, Hosts::parse(untidy).unwrap().places);
        let addresses: Vec<_> = clean.nodes(None, true).into_iter().map(|node| node.address).collect();
        assert_eq!(addresses, ["a:7402", "[::1]:90", "a:7402", "[::1]:90"]);
    }

    #[test]
    fn labels_that_are_probably_slips_are_named_by_line() {
        let check =
            |last: &str| Hosts::parse(&format!("a nodes=2 zone=us-east\n\nb zone=west\n{last}\n"))?.check_labels();
        for slip in [
            "c zone=West",
            "c zone=\"west\"",
            "c zone=west,",
            "c zone=US_East",
            "c",
            "c machine=B zone=west",
            "c machine=a zone=west",
        ] {
            assert!(check(slip).unwrap_err().to_string().contains("line 4: c:7401 "), "{slip}");
        }
        for sound in ["c zone=west", "c zone=west-2", "c machine=b zone=west", "10.0.1.11 zone=n\n10.0.11.1 zone=n"] {
            check(sound).unwrap();
        }
    }

    #[test]
    fn a_place_is_read_back_as_it_was_written() {
        for line in ["a", "a zone=east machine=rack", "a machine=a zone="] {
            let place: Place = line.parse().unwrap();
            assert_eq!(place.to_string().parse::<Place>().unwrap(), place);
        }
    }

    #[test]
    fn mistakes_are_named_by_line() {
        for (text, complaint) in [
            ("a\nb\nc\n", "at least 4 nodes"),
            ("a\n\nb:7400\n", "line 3: \"b:7400\" must be a host name"),
            ("a nodes=many\n", "line 1: \"nodes=many\" needs a number"),
            ("a rack=1\n", "line 1: unknown setting"),
            ("a\nb\na\n", "line 3: port 7400 of a is used twice"),
            ("a port=90\na http=80 port=90 zone=z\n", "line 2: port 90 of a is used twice"),
            ("a nodes=9 http=65530\n", "past 65535"),
            ("a\nA\n", "line 2: port 7400 of A is used twice"),
            ("a\n10.0.0.300\n", "line 2: \"10.0.0.300\" is no IPv4 address"),
            ("a zone=east zone=west\n", "line 1: zone= is given twice"),
            ("a zone=\n", "line 1: zone= needs a name"),
            ("a machine= rack\n", "line 1: machine= needs a name"),
        ] {
            let error =
                format!("{:#}", Hosts::parse(text).and_then(|hosts| hosts.founding(1, None, false)).unwrap_err());
            assert!(error.contains(complaint), "{error}");
        }
    }
}
