//! `lanternfall credentials`: makes the secret and certificates of a new cluster.

use crate::terminal::say;
use anyhow::Result;
use lanternfall_server::credentials::{CA_FILE, Credentials, TOKEN_FILE};
use lanternfall_server::hosts::Hosts;
use std::{collections::BTreeSet, path::PathBuf};

#[derive(clap::Args)]
pub struct Args {
    /// Where to put them. Every node needs a copy
    dir: PathBuf,
    /// Name this file's hosts in the certificate, for HTTPS clients that check names
    #[arg(long, value_name = "FILE")]
    hosts: Option<PathBuf>,
    /// Another name or address for the certificate, such as a load balancer's or *.example.net. May be repeated
    #[arg(long)]
    name: Vec<String>,
    // Changes the certificates and keeps every token valid. Off because all nodes must then restart together. Turn it
    // on when a key has leaked or the hosts' names have changed. Not measured, and no journal entry.
    /// Replace the authority and certificate of existing credentials, and keep the secret and tokens
    #[arg(long)]
    renew: bool,
}

pub fn run(args: Args) -> Result<()> {
    let mut names = BTreeSet::from_iter(args.name);
    if let Some(hosts) = &args.hosts {
        let hosts = Hosts::read(hosts)?;
        if !args.renew {
            hosts.check_labels()?;
        }
        names.extend(hosts.places().map(|(_, place)| place.host.clone()));
    }
    let names = Vec::from_iter(names);
    if args.renew {
        Credentials::read(&args.dir)?.write_certificates(&names)?;
    } else {
        Credentials::check_vacant(&args.dir)?;
        Credentials::create(&args.dir, &names)?;
    }
    say(format_args!("Copy {} to every host, and keep it private.", args.dir.display()));
    say(format_args!(
        "Operators need only {TOKEN_FILE} and {CA_FILE}. Give others `lanternfall token ROLE NAME --client-file FILE`."
    ));
    Ok(())
}
