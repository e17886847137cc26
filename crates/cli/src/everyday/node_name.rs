//! Reaches a node by HTTPS at an address that its certificate does not name, as after a join.
//!
//! Every node's certificate has one fixed name, and only the cluster's own authority is trusted. So that name is enough.

use lanternfall_client::transport::SERVER_NAME;
use ureq::config::Config;
use ureq::http::Uri;
use ureq::unversioned::resolver::{DefaultResolver, ResolvedSocketAddrs, Resolver};
use ureq::unversioned::transport::{DefaultConnector, NextTimeout};
use ureq::{Agent, Error};

/// Gives one URL's addresses for any name.
#[derive(Debug)]
struct AddressesOf(Uri);

impl Resolver for AddressesOf {
    fn resolve(&self, _: &Uri, config: &Config, timeout: NextTimeout) -> Result<ResolvedSocketAddrs, Error> {
        DefaultResolver::default().resolve(&self.0, config, timeout)
    }
}

/// Such a connection has ended in its handshake, before any request.
pub fn is_bad_certificate(error: &Error) -> bool {
    let Error::Io(error) = error else { return false };
    matches!(error.get_ref().and_then(|inner| inner.downcast_ref()), Some(rustls::Error::InvalidCertificate(_)))
}

/// An agent and a URL that dial the same address, and ask for the fixed name.
pub fn in_place_of(agent: &Agent, url: &str) -> Result<(Agent, String), Error> {
    let uri: Uri = url.parse().map_err(|_| Error::BadUri(url.into()))?;
    let renamed = format!("https://{SERVER_NAME}{}", uri.path_and_query().map_or("", |rest| rest.as_str()));
    Ok((Agent::with_parts(agent.config().clone(), DefaultConnector::default(), AddressesOf(uri)), renamed))
}
