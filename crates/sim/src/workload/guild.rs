//! Rivals who visit a guild's hall, whose handlers use other objects. `lanternfall-serial` draws the handlers and judges them.

use crate::chance::spread;
use crate::cluster::{Cluster, RequestId};
use crate::faults::Faults;
use crate::scenario::Scenario;
use fastrand::Rng;
use lanternfall_client::Call;
use lanternfall_model::{Error, MS, Principal, format_name};
pub use lanternfall_serial::Guild;
use std::collections::BTreeMap;
use std::{cell::RefCell, rc::Rc};

pub const ID_END: &str = ":guild";
const VISITS: usize = 40;

pub struct Rivals {
    pub guild: Guild,
    /// By the number of the visit.
    pub sent: Rc<RefCell<BTreeMap<usize, RequestId>>>,
}

impl Rivals {
    pub fn found(scenario: &Scenario, cluster: &mut Cluster) -> Result<Option<Rivals>, Error> {
        if !scenario.has_guild() {
            return Ok(None);
        }
        let name = |number| format_name!("g{number}-{}{ID_END}", scenario.seed % 1000);
        let guild = Guild::draw(&mut Rng::with_seed(scenario.seed.rotate_left(17)), VISITS, name);
        // What the last request left to be saved may fill a small log.
        for (name, source) in guild.sources() {
            cluster.run_for(250 * MS);
            cluster.deploy(name, &source)?;
        }
        for (id, creation) in guild.creations() {
            cluster.run_for(250 * MS);
            cluster.call(id, creation)?;
        }
        Ok(Some(Rivals { guild, sent: Rc::default() }))
    }

    /// Visits come in bursts, each within a round trip or two of the last.
    pub fn plan(&self, scenario: &Scenario, faults: &mut Faults, cluster: &mut Cluster) {
        let mut rng = Rng::with_seed(scenario.seed.rotate_left(29));
        let clients = [(); 3].map(|()| cluster.add_client(Principal::operator(), rng.bool()));
        let (mut at, end) = (cluster.now(), cluster.now() + scenario.storm);
        for run in 0..self.guild.visits.len() {
            at = match rng.u8(..8) {
                0 => rng.u64(cluster.now()..end),
                _ => end.min(at + spread(&mut rng, 10, 8 * scenario.delay + 4 * scenario.disk_delay + MS)),
            };
            let call = Call::new(self.guild.hall().clone(), self.guild.event(run)).timeout_ms(30_000);
            let (client, sent) = (clients[rng.usize(..clients.len())], self.sent.clone());
            faults.at(at, move |_, cluster| _ = sent.borrow_mut().insert(run, cluster.submit(client, call)));
        }
    }
}
