//! Where the core's disk jobs run: on the `ring` if they can, or else on a thread for each lane and for each load.

use super::Folder;
use super::ring::{Opener, Ring};
use crate::mailbox::{Mail, Mailer};
use crate::{loads, spawn_essential};
use lanternfall_log::Lane;
use lanternfall_world::DiskJob;
use mio::{Registry, Token};
use std::{io, sync::mpsc};

/// The log and the store of code limit how many jobs they have out, so the queues need no bound of their own.
pub struct Lanes {
    commit: mpsc::Sender<DiskJob>,
    bulk: mpsc::Sender<DiskJob>,
    code_reads: mpsc::Sender<DiskJob>,
    code_writes: mpsc::Sender<DiskJob>,
    plans: mpsc::Sender<DiskJob>,
    folder: Folder,
    mailer: Mailer,
    /// Unless the kernel refuses one.
    ring: Option<Ring>,
}

impl Lanes {
    pub fn start(folder: &Folder, mailer: &Mailer, registry: &Registry, token: Token) -> io::Result<Lanes> {
        let refused =
            |error: &io::Error| tracing::info!(%error, "io_uring is not available, so a thread writes the log");
        let (ring, opener) = Ring::new(folder, registry, token).inspect_err(refused).ok().unzip();
        let lane = |name: &str, mut opener: Option<Opener>| {
            let (jobs, queue) = mpsc::channel::<DiskJob>();
            let (mut folder, mailer) = (folder.clone(), mailer.clone());
            let run = move |job: DiskJob| {
                let segment = job.new_segment();
                let done = job.run(&mut folder);
                if let Some((opener, (number, name))) = opener.as_mut().zip(segment) {
                    opener.open(number, folder.path.join(name));
                }
                mailer.send(Mail::Disk(done));
            };
            spawn_essential(name, move || queue.into_iter().for_each(run)).map(|_| jobs)
        };
        Ok(Lanes {
            commit: lane("disk-commit", opener)?,
            bulk: lane("disk-bulk", None)?,
            code_reads: lane("code-reads", None)?,
            code_writes: lane("code-writes", None)?,
            plans: lane("plans", None)?,
            folder: folder.clone(),
            mailer: mailer.clone(),
            ring,
        })
    }

    pub fn submit(&mut self, job: DiskJob) {
        let left = if let Some(ring) = &mut self.ring { ring.submit(job) } else { Some(job) };
        left.into_iter().for_each(|job| self.hand_to_thread(job));
    }

    /// Call it after each wait.
    pub fn collect(&mut self, into: &mut Vec<Mail>) {
        match self.ring.as_mut().and_then(Ring::collect) {
            Some(Ok(done)) => into.push(Mail::Disk(done)),
            Some(Err(job)) => self.hand_to_thread(job),
            None => {}
        }
    }

    fn hand_to_thread(&self, job: DiskJob) {
        let lane = match job.lane() {
            Lane::Commit => &self.commit,
            Lane::Bulk => &self.bulk,
            Lane::CodeReads => &self.code_reads,
            Lane::CodeWrites => &self.code_writes,
            Lane::Plans => &self.plans,
            // A thread that ends also leaves the ledger's memory to the core's own heap.
            Lane::Load => {
                let (folder, mailer) = (self.folder.clone(), self.mailer.clone());
                let load = move || mailer.send(Mail::Disk(loads::run(job, folder)));
                return spawn_essential("disk-load", load).expect("a node can start a thread");
            }
        };
        lane.send(job).expect("disk threads outlive the core");
    }
}
