//! `lanternfall switch`: the switch of a machine with several nodes.

use super::process::{Process, host_and_port};
use super::settings::{Security, SwitchTuning};
use anyhow::Result;

#[derive(clap::Args)]
pub struct Args {
    /// The binary address that the machine's nodes share, as the hosts file gives it
    #[arg(value_name = "HOST:PORT", value_parser = host_and_port)]
    address: (String, u16),
    #[command(flatten)]
    security: Security,
    #[command(flatten)]
    tuning: SwitchTuning,
    #[command(flatten)]
    process: Process,
}

pub fn run(Args { address: (host, port), security, tuning, process }: Args) -> Result<()> {
    process.begin();
    lanternfall_server::switch::run(process.switch(&host, port, &security, &tuning)?, crate::memory::keep_freed_blocks)
}
