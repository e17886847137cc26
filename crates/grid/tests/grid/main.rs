//! Switches and uplinks on simulated wires, with ends that number their frames and check the contract on each.

mod ends;
mod hidden_pause;
mod light_clients;
mod local_failure;
mod net;
mod shortcuts;
mod slow_lines;
mod stories;
mod tickets;
