//! Scripted histories that break a careless build, each with the one unlucky order of messages forced.

mod backup;
mod failover;
mod growth;
mod replicas;
mod resends;
mod trades;
mod world;
