//! `lanternfall credentials`: makes the secret and certificates of a new cluster, and renews the certificates.

use crate::terminal::say;
use anyhow::{Result, ensure};
use clap::value_parser;
use lanternfall_server::certificates::Step;
use lanternfall_server::credentials::{CA_FILE, CERTIFICATE_FILE, Credentials, TOKEN_FILE};
use lanternfall_server::hosts::Hosts;
use std::{collections::BTreeSet, path::PathBuf};

const STEPS: [Step; 3] = [Step::TrustBoth, Step::ShowNew, Step::TrustOnlyNew];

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
    // Changes the certificates and keeps every token valid. Off because every node must then restart. Turn it on when a
    // key has leaked or the hosts' names have changed. See journal/bugs/6002-a-renewal-drops-names.md.
    /// Replace the authority and certificate of existing credentials, and keep the secret, tokens and names
    #[arg(long)]
    renew: bool,
    // Keeps the world serving through a renewal. Off because it takes three rolling restarts, during which a leaked key
    // still works. Turn it on unless a stop is acceptable. Not measured, and no journal entry.
    /// Renew with no outage, in steps 1, 2 and 3. Restart the machines one at a time after each
    #[arg(long, value_name = "N", requires = "renew", value_parser = value_parser!(u8).range(1..=3))]
    step: Option<u8>,
    /// A name that the renewed certificate is to lose. May be repeated
    #[arg(long, value_name = "NAME", requires = "renew")]
    drop_name: Vec<String>,
}

pub fn run(args: Args) -> Result<()> {
    let hosts = args.hosts.as_deref().map(Hosts::read).transpose()?;
    let listed = hosts.iter().flat_map(Hosts::places).map(|(_, place)| &place.host);
    let names = BTreeSet::from_iter(args.name.iter().chain(listed).cloned());
    if args.renew {
        return renew(&args, names);
    }
    hosts.as_ref().map_or(Ok(()), Hosts::check_labels)?;
    Credentials::check_vacant(&args.dir)?;
    Credentials::create(&args.dir, &Vec::from_iter(names))?;
    say(format_args!("Copy {} to every host, and keep it private.", args.dir.display()));
    say(format_args!(
        "Operators need only {TOKEN_FILE} and {CA_FILE}. Give others `lanternfall token ROLE NAME --client-file FILE`."
    ));
    Ok(())
}

fn renew(args: &Args, mut names: BTreeSet<String>) -> Result<()> {
    let (credentials, dir) = (Credentials::read(&args.dir)?, args.dir.display());
    let has_certificate = args.dir.join(CERTIFICATE_FILE).exists();
    let present = if has_certificate { credentials.certified_names()? } else { BTreeSet::new() };
    names.extend(credentials.next_names()?.unwrap_or_else(|| present.clone()));
    let step = args.step.map(|number| STEPS[usize::from(number) - 1]);
    for name in &args.drop_name {
        let is_late = !matches!(step, None | Some(Step::TrustBoth));
        ensure!(
            names.remove(name) || present.contains(name) || is_late,
            "the certificate has no name {name:?} to drop"
        );
    }
    let names = Vec::from_iter(names);
    match step {
        Some(step) => credentials.take_renewal_step(step, &names)?,
        None => credentials.write_certificates(&names)?,
    }
    let clients =
        format!("Give every client the new {CA_FILE}: each cluster file and client file holds a copy as `ca`.");
    let roll = format!("Copy {dir} to every host, and restart the machines one at a time.");
    say(match step {
        None => format!("Copy {dir} to every host, and restart all nodes together. {clients}"),
        Some(Step::TrustBoth) => format!("{roll} {clients} Then take --step 2."),
        Some(Step::ShowNew) => format!("{roll} Then take --step 3."),
        Some(Step::TrustOnlyNew) => format!("{roll} {clients} Until then they trust the old certificate too."),
    });
    Ok(())
}
