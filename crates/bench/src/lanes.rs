//! The driver's threads. A Luau state cannot move between threads, so each step of a run is sent to the lanes.

use crate::run::Settings;
use crate::workload::{Place, Workload};
use anyhow::{Context, Result};
use lanternfall_client::{Client, ClusterFile};
use lanternfall_model::Name;
use std::{path::Path, pin::Pin};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;

pub struct Lane {
    pub place: Place,
    pub workload: Workload,
    /// The first also fills, follows and audits. The others join it for the load alone.
    pub clients: Vec<Client>,
    /// The objects that this lane filled in, and will audit.
    pub ids: Vec<Name>,
}

type Step = Box<dyn for<'a> FnOnce(&'a mut Lane) -> Pin<Box<dyn Future<Output = ()> + 'a>> + Send>;

pub struct Lanes {
    lanes: Vec<mpsc::UnboundedSender<Step>>,
    threads: Vec<std::thread::JoinHandle<()>>,
}

pub fn runtime() -> Result<tokio::runtime::Runtime> {
    Ok(tokio::runtime::Builder::new_current_thread().enable_all().build()?)
}

impl Lanes {
    pub async fn start(settings: &Settings, places: impl Iterator<Item = Place>) -> Result<Lanes> {
        let (mut lanes, mut threads, mut starts) = (Vec::new(), Vec::new(), Vec::new());
        for place in places {
            let (sender, mut steps) = mpsc::unbounded_channel::<Step>();
            let (started, start) = oneshot::channel();
            let (folder, cluster, runtime) = (settings.folder.clone(), settings.cluster.clone(), runtime()?);
            let on_thread = settings.on_thread;
            let thread = std::thread::Builder::new().name(format!("lane-{}", place.lane + 1));
            threads.push(thread.spawn(move || {
                on_thread();
                runtime.block_on(async {
                    match Lane::new(&folder, &cluster, place).await {
                        Err(error) => drop(started.send(Err(error))),
                        Ok(mut lane) => {
                            drop(started.send(Ok(())));
                            while let Some(step) = steps.recv().await {
                                step(&mut lane).await;
                            }
                            JoinSet::from_iter(lane.clients.into_iter().map(Client::close)).join_all().await;
                        }
                    }
                })
            })?);
            lanes.push(sender);
            starts.push(start);
        }
        gather(starts).await?;
        Ok(Lanes { lanes, threads })
    }

    /// Waits for the lanes' clients to say goodbye, so that nodes do not go on sending to them during the next run.
    pub fn close(self) {
        drop(self.lanes);
        self.threads.into_iter().for_each(|thread| drop(thread.join()));
    }

    /// Starts `step` on every lane at once. The future gives their results.
    pub fn each<T, F>(&self, step: F) -> impl Future<Output = Result<Vec<T>>> + use<T, F>
    where
        T: Send + 'static,
        F: AsyncFnOnce(&mut Lane) -> Result<T> + Clone + Send + 'static,
    {
        let start = |lane: &mpsc::UnboundedSender<Step>| {
            let ((done, result), step) = (oneshot::channel(), step.clone());
            drop(lane.send(Box::new(|lane| Box::pin(async move { drop(done.send(step(lane).await)) }))));
            result
        };
        gather(self.lanes.iter().map(start).collect())
    }
}

async fn gather<T>(results: Vec<oneshot::Receiver<Result<T>>>) -> Result<Vec<T>> {
    let mut gathered = Vec::new();
    for result in results {
        gathered.push(result.await.context("a driver thread has failed")??);
    }
    Ok(gathered)
}

impl Lane {
    async fn new(folder: &Path, cluster: &ClusterFile, place: Place) -> Result<Lane> {
        let workload = Workload::load(folder, place.clone())?;
        Ok(Lane { place, workload, clients: vec![Client::connect(cluster).await?], ids: Vec::new() })
    }
}
