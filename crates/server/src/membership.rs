//! How a node learns its id and the cluster's map, and how it remembers the map and the revoked tokens.
//!
//! A founder works both out from the hosts file. A joiner asks the directory once, and after that needs no seed: its id
//! is in its folder's name tag and the map in a file, so a whole cluster can restart with the directory down. If the
//! folder is lost, a seed's map knows the node by its addresses. The directory is not asked then, since it may be waiting
//! for this very node.

use crate::disk::Folder;
use crate::mailbox::{Mail, Mailer};
use crate::spawn_essential;
use anyhow::{Context, Result, bail, ensure};
use lanternfall_client::{Call, Client, ClusterFile, Options};
use lanternfall_log::Disk;
use lanternfall_model::directory::{Bulletin, Directory};
use lanternfall_model::protocol::{Admin, Op, Reply};
use lanternfall_model::{Code, Error, Formats, MAP_OBJECT, Map, NodeId, NodeInfo, ShardMap, wire};
use lanternfall_world::{http_address, known_at};
use std::sync::{Arc, mpsc};
use std::{fs, io, path::Path, thread, time::Duration};
use xxhash_rust::xxh3::xxh3_64;

const MAP_FILE: &str = "map";
const MAP_DRAFT: &str = "map.draft";
/// Of the map's encoding. It is apart from the wire's, so that joiners need no seed after an upgrade.
const MAP_VERSION: u16 = 1;
const OWN_LINES: &str = "a node with a port of its own needs a line of its own, with http= and port=";
pub const KEEP_THE_DEAL: &str = "Ids follow the order of the lines, and their nodes=, zone= and machine=, so put those back as they were at the founding";
const JOIN_RETRY: Duration = Duration::from_millis(500);
const SAVE_RETRY: Duration = Duration::from_secs(1);
const MAP_POLL: Duration = Duration::from_millis(50);

pub enum Origin {
    Founder {
        node: NodeId,
        founding: ShardMap,
    },
    /// The directory chooses the id and the row. Seeds are machines' binary addresses.
    Joiner {
        place: NodeInfo,
        seeds: Vec<String>,
    },
}

pub struct Membership {
    pub node: NodeId,
    /// The founding map, or for a joiner the newest.
    pub first_map: Arc<ShardMap>,
    /// The newest that the node has had.
    pub directory: Directory,
    /// A hash of what founders must agree on. It covers which nodes share an address but not the addresses, which can change.
    pub layout: Option<u64>,
}

impl Membership {
    pub fn of_founder(node: NodeId, founding: ShardMap, cluster: &str, folder: &mut Folder) -> Result<Membership> {
        let (nodes, shards) = (founding.nodes.len(), founding.shards.len());
        folder.claim(&format!("node-{node}-of-{nodes}.shards-{shards}.cluster-{cluster}"))?;
        let mut firsts = Map::default();
        let places = founding.nodes.iter().map(|node| (*firsts.entry(&node.address).or_insert(node.id), node.cell));
        let layout = Some(xxh3_64(&wire::encode(&(&founding.shards, Vec::from_iter(places)))));
        let first_map = Arc::new(founding);
        let directory =
            read_map(folder).unwrap_or_else(|| Directory { map: first_map.clone(), ..Directory::default() });
        Formats::OF_THIS_BUILD.admit(directory.map.format)?;
        check_ids(&first_map.nodes, &directory.map)?;
        if let Some((given, known)) = first_map.node(node).zip(directory.map.node(node))
            && given.zone != known.zone
        {
            tracing::warn!(node, zone = known.zone, "a node keeps its first zone, whatever the hosts file now says");
        }
        check_addresses(&first_map, &directory.map)?;
        Ok(Membership { node, first_map, directory, layout })
    }

    pub fn of_joiner(place: &NodeInfo, seeds: &Seeds, cluster: &str, folder: &mut Folder) -> Result<Membership> {
        let suffix = format!("-joined.cluster-{cluster}");
        let node = match folder.owner()? {
            Some(owner) => {
                let id = owner.strip_prefix("node-").and_then(|rest| rest.strip_suffix(&suffix)?.parse().ok());
                id.with_context(|| format!("the data folder belongs to {owner}, not a joiner of cluster {cluster}"))?
            }
            None => seeds.join(place)?,
        };
        folder.claim(&format!("node-{node}{suffix}"))?;
        let directory = read_map(folder).map_or_else(|| seeds.directory_since_joining(node), Ok)?;
        Formats::OF_THIS_BUILD.admit(directory.map.format)?;
        if let Some(known) = directory.map.node(node) {
            let address = &known.address;
            ensure!(*address == place.address, "the data folder belongs to node {node}, at {address}: {OWN_LINES}");
            // A machine's nodes share that address, and differ in their HTTP ports.
            let (http, is_its_own) = (&known.http, known_at(&directory.map, place)? == Some(node));
            ensure!(is_its_own, "the data folder belongs to node {node}, whose HTTP address is {http}");
        }
        write_map(folder, &directory)?;
        Ok(Membership { node, first_map: directory.map.clone(), directory, layout: None })
    }
}

/// Ids are dealt by the order of the lines and by their labels, so an edit can give a machine the id of another that is running.
/// A node that keeps its `machine=` has only changed its address.
pub fn check_ids(founders: &[NodeInfo], saved: &ShardMap) -> Result<()> {
    let by_address = Map::from_iter(saved.nodes.iter().map(|known| (http_address(known), known.id)));
    for node in founders.iter().filter(|node| saved.node(node.id).is_some_and(|known| known.machine != node.machine)) {
        let (address, id) = (http_address(node), node.id);
        if let Some(known) = by_address.get(address).filter(|known| **known != id) {
            bail!(
                "{address} is node {known} of this world, but the hosts file now makes it node {id}. {KEEP_THE_DEAL}"
            );
        }
    }
    Ok(())
}

/// The map in a node's folder, which may be in use.
pub fn saved_map(dir: &Path) -> Option<Arc<ShardMap>> {
    Some(decode_map(&fs::read(dir.join(MAP_FILE)).ok()?)?.map)
}

/// Joiners have no hosts file, so they would go on dialling a founder's old address.
fn check_addresses(founding: &ShardMap, newest: &ShardMap) -> Result<()> {
    let has_joiners = newest.nodes.iter().any(|node| founding.node(node.id).is_none());
    for (old, new) in newest.nodes.iter().filter_map(|old| Some((old, founding.node(old.id)?))) {
        ensure!(
            !has_joiners || old.address == new.address,
            "nodes have joined this cluster, so node {} must stay at {}, but the hosts file puts it at {}: {OWN_LINES}",
            old.id,
            old.address,
            new.address
        );
    }
    Ok(())
}

/// The way into a running cluster. Its calls wait until the cluster answers.
pub struct Seeds {
    pub cluster: ClusterFile,
    pub options: Options,
}

impl Seeds {
    fn ask<T>(&self, question: impl AsyncFn(Client) -> Result<Option<T>, Error>) -> Result<T> {
        loop {
            // A runtime of its own ends the client's tasks and connections.
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            let connect = Client::connect_with(&self.cluster, self.options.clone());
            match runtime.block_on(async { question(connect.await?).await }) {
                Ok(Some(answer)) => return Ok(answer),
                Ok(None) => thread::sleep(MAP_POLL),
                Err(error) if error.code.is_transient() => {
                    tracing::warn!(%error, "cannot join yet; if those machines have left the cluster, give --join a running one");
                    thread::sleep(JOIN_RETRY);
                }
                Err(error) => return Err(error).context("cannot join"),
            }
        }
    }

    fn join(&self, place: &NodeInfo) -> Result<NodeId> {
        let join = Call::new(MAP_OBJECT, Op::Admin(Box::new(Admin::Join(place.clone()))));
        self.ask(async |client| {
            // A build that cannot run here must not leave a node in the map.
            Formats::OF_THIS_BUILD.admit(client.map().format)?;
            if let Some(node) = known_at(&client.map(), place)? {
                return Ok(Some(node));
            }
            match client.request(join.clone()).await? {
                Reply::Administered { node, .. } => Ok(Some(node)),
                other => Err(Code::Invalid.because(format!("the directory answered {other:?}"))),
            }
        })
    }

    /// It has no revocations. The node gets those from its peers before it checks a token.
    fn directory_since_joining(&self, node: NodeId) -> Result<Directory> {
        self.ask(async |client| match client.map() {
            map if map.plan.last_node >= node => Ok(Some(Directory { map, ..Directory::default() })),
            _ => Ok(None),
        })
    }
}

pub fn has_map(folder: &mut Folder) -> io::Result<bool> {
    Ok(folder.list()?.contains(&MAP_FILE.into()))
}

pub fn forget_map(folder: &mut Folder) -> io::Result<()> {
    folder.remove(MAP_FILE)
}

/// A damaged map, or one in another version's encoding, is as good as none: the cluster has it too.
fn read_map(folder: &mut Folder) -> Option<Directory> {
    let bytes = has_map(folder).ok()?.then(|| folder.read(MAP_FILE).ok())??;
    decode_map(&bytes)
}

fn decode_map(bytes: &[u8]) -> Option<Directory> {
    let (body, checksum) = bytes.split_last_chunk()?;
    let encoded = body.strip_prefix(&MAP_VERSION.to_le_bytes())?;
    (xxh3_64(body) == u64::from_le_bytes(*checksum)).then(|| Directory::from_stored(encoded).ok())?
}

pub fn write_map(folder: &mut Folder, directory: &Directory) -> io::Result<()> {
    let mut bytes = MAP_VERSION.to_le_bytes().to_vec();
    bytes.extend(directory.to_stored());
    bytes.extend(xxh3_64(&bytes).to_le_bytes());
    folder.remove(MAP_DRAFT)?;
    folder.write_at(MAP_DRAFT, 0, &bytes)?;
    folder.sync(MAP_DRAFT)?;
    folder.rename(MAP_DRAFT, MAP_FILE)?;
    folder.sync_folder()
}

/// Saves the directory after each bulletin that it is sent, or after several when the disk is behind. `directory` is saved
/// already. The core hears which revocations are, since the director answers a revocation only once most nodes have it.
pub fn start_map_keeper(
    mut folder: Folder,
    mut directory: Directory,
    mailer: Mailer,
) -> io::Result<mpsc::Sender<Bulletin>> {
    let (bulletins, queue) = mpsc::channel::<Bulletin>();
    let keep = move || {
        loop {
            let saved = directory.revoked.tally();
            mailer.send(Mail::WithCore(Box::new(move |core| core.handle_revocations_saved(saved))));
            let Ok(first) = queue.recv() else { return };
            directory.take(&first);
            loop {
                queue.try_iter().for_each(|bulletin| directory.take(&bulletin));
                // The folder logs a failure.
                match write_map(&mut folder, &directory) {
                    Ok(()) => break,
                    Err(_) => thread::sleep(SAVE_RETRY),
                }
            }
        }
    };
    spawn_essential("map-keeper", keep).map(|()| bulletins)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::hosts::Hosts;

    #[test]
    fn a_hosts_file_may_change_addresses_but_deal_no_machine_anothers_id() {
        let map = |lines: &str| Hosts::parse(&lines.replace(',', "\n")).unwrap().founding(1, None, false).unwrap();
        let check = |edited| check_ids(&map(edited).nodes, &map("a,b,c,d,e,f"));
        for edited in ["b,a,c,d,e,f", "a zone=x,b zone=x,c zone=x,d zone=y,e zone=y,f zone=y", "a,b machine=a,c,d,e,f"]
        {
            assert!(
                check(edited).unwrap_err().to_string().contains("of this world, but the hosts file now"),
                "{edited}"
            );
        }
        for edited in ["a,b,c,d,e,f", "a,b,x,d,e,f http=80", "b machine=a,a machine=b,c,d,e,f", "a machine=x,b,c,d,e,f"]
        {
            check(edited).unwrap();
        }
    }

    #[test]
    fn a_saved_map_comes_back_unless_it_is_damaged() {
        let dir = tempfile::tempdir().unwrap();
        let mut folder = Folder::open(dir.path()).unwrap();
        assert_eq!(read_map(&mut folder), None);
        let map = Directory { map: ShardMap { version: 7, ..ShardMap::default() }.into(), revoked: vec![1, 2].into() };
        write_map(&mut folder, &map).unwrap();
        assert_eq!(read_map(&mut folder), Some(map));
        folder.write_at(MAP_FILE, 2, &[8]).unwrap();
        assert_eq!(read_map(&mut folder), None);
    }
}
