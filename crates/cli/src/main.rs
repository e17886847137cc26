//! The `lanternfall` program. Each subcommand is a module with its `Args` and a `run`.

// Those macros panic when a disk is full or a pipe is closed. `terminal` has what to use.
#![deny(clippy::print_stdout, clippy::print_stderr)]

mod bench;
mod creator;
mod demo;
mod everyday;
mod memory;
mod operator;
mod replacing;
mod sim;
mod sim_scale;
mod terminal;

use clap::{Parser, Subcommand};
use std::process::ExitCode;

/// `build.rs` finds it.
const COMMIT: &str = env!("LANTERNFALL_COMMIT");
const VERSION: &str = concat!(env!("CARGO_PKG_VERSION"), " (", env!("LANTERNFALL_COMMIT"), ")");

#[derive(Parser)]
#[command(name = "lanternfall", version = VERSION, about)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Start a cluster with a small world in it, and show a door, a stall and a light at work
    Demo(demo::Args),
    /// Find mistakes in scripts, without running them
    Check(creator::check::Args),
    /// Run scripts' tests in a simulated world
    Test(creator::test::Args),
    /// Print the Luau type definitions of the script API, for editors
    Types,
    #[command(flatten)]
    Everyday(everyday::Command),
    /// Start a cluster on this machine, and stay in the foreground
    Up(operator::up::Args),
    /// Run one node of a cluster
    Node(operator::node::Args),
    /// Run the switch of a machine with several nodes
    Switch(operator::switch::Args),
    /// Run all the nodes that a hosts file puts on one host, and their switch
    Host(operator::fleet::HostArgs),
    /// Make the secret and certificates of a new cluster
    Credentials(operator::credentials::Args),
    /// Print the cluster.json of a cluster that was started from a hosts file
    ClusterFile(operator::fleet::ClusterFileArgs),
    /// Drive a cluster with a workload, check every answer, and report rates and latencies
    Bench(bench::Args),
    /// Run the fault simulator, and exit with 0 if every promise held
    Sim(sim::Args),
    /// Count the packets of a large simulated cluster
    SimScale(sim_scale::Args),
    /// The child process in which a node compiles scripts
    #[command(hide = true)]
    CompileScripts,
}

fn main() -> ExitCode {
    terminal::exit_code(run(Cli::parse().command))
}

fn run(command: Command) -> ExitCode {
    let outcome = match command {
        Command::Demo(args) => demo::run(args),
        Command::Check(args) => creator::check::run(args),
        Command::Test(args) => creator::with_room_to_compile(|| creator::test::run(args)),
        Command::Types => creator::print_types(),
        Command::Everyday(command) => return everyday::run(command),
        Command::Up(args) => operator::up::run(args),
        Command::Node(args) => {
            memory::return_freed_memory_soon();
            memory::keep_freed_blocks();
            operator::node::run(args)
        }
        Command::Switch(args) => operator::switch::run(args),
        Command::Host(args) => operator::fleet::run_host(args),
        Command::Credentials(args) => operator::credentials::run(args),
        Command::ClusterFile(args) => operator::fleet::run_cluster_file(args),
        Command::Bench(args) => bench::run(args),
        Command::Sim(args) => sim::run(args),
        Command::SimScale(args) => sim_scale::run(args),
        Command::CompileScripts => lanternfall_script::serve_compiles().map_err(Into::into),
    };
    match outcome {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            terminal::warn(format_args!("error: {error:#}"));
            ExitCode::FAILURE
        }
    }
}

#[test]
fn the_command_line_is_consistent() {
    <Cli as clap::CommandFactory>::command().debug_assert();
}
