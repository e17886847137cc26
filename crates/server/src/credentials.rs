//! A cluster's credentials folder: its secret, which signs tokens, and the certificates for TLS.
//!
//! All nodes share one certificate. They are equally trusted, since each holds the secret, and so a node can be added or
//! moved without the authority's key.

use crate::files::write_private;
use anyhow::{Context, Result, ensure};
use lanternfall_client::transport::{crypto, trust_roots};
use lanternfall_gateway::Tokens;
use lanternfall_model::NodeId;
use ring::digest::{SHA256, digest};
use ring::{hkdf, hmac};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};
use rustls::{ClientConfig, ServerConfig, server::WebPkiClientVerifier};
use std::fs::{self, DirBuilder};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

const SECRET_FILE: &str = "cluster.secret";
pub const TOKEN_FILE: &str = "operator.token";
pub const CA_FILE: &str = "ca.pem";
pub const CERTIFICATE_FILE: &str = "node.pem";
pub(crate) const KEY_FILE: &str = "node.key";
const SECRET_BYTES: usize = 32;

pub struct Credentials {
    dir: PathBuf,
    secret: Vec<u8>,
}

#[derive(Clone)]
pub struct Tls {
    /// For the binary port, where switches show a certificate and clients need not.
    pub accept: Arc<ServerConfig>,
    pub dial: Arc<ClientConfig>,
    pub http: Arc<ServerConfig>,
}

impl Credentials {
    pub fn exist(dir: &Path) -> bool {
        dir.join(SECRET_FILE).exists()
    }

    /// Fails if [`Credentials::create`] would replace a file. An operator's own folder has a token and no secret.
    pub fn check_vacant(dir: &Path) -> Result<()> {
        for file in [TOKEN_FILE, CA_FILE, CERTIFICATE_FILE, KEY_FILE].map(|name| dir.join(name)) {
            let is_spared = Credentials::exist(dir) || !file.exists();
            ensure!(is_spared, "{} would be replaced: name another folder, or remove it first", file.display());
        }
        Ok(())
    }

    /// Makes a new cluster's credentials. `hosts` are the names, beside loopback's, that HTTPS clients will use.
    pub fn create(dir: &Path, hosts: &[String]) -> Result<Credentials> {
        ensure!(!Credentials::exist(dir), "{} holds a cluster's credentials already", dir.display());
        let made = DirBuilder::new().recursive(true).mode(0o700).create(dir);
        made.with_context(|| format!("cannot make {}", dir.display()))?;
        let mut secret = vec![0; SECRET_BYTES];
        getrandom::fill(&mut secret)?;
        let credentials = Credentials { dir: dir.into(), secret };
        credentials.write_certificates(hosts)?;
        credentials.write_operator_token(&credentials.tokens().root())?;
        // Last, because it marks the folder as complete.
        write_private(&dir.join(SECRET_FILE), &(hex::encode(&credentials.secret) + "\n"))?;
        Ok(credentials)
    }

    pub fn read(dir: &Path) -> Result<Credentials> {
        let text = read_text(dir, SECRET_FILE)?;
        let secret = hex::decode(text.trim()).ok().filter(|secret| secret.len() == SECRET_BYTES);
        let complaint = || format!("{} must hold {SECRET_BYTES} bytes in hex", dir.join(SECRET_FILE).display());
        Ok(Credentials { dir: dir.into(), secret: secret.with_context(complaint)? })
    }

    pub(crate) fn path(&self, file: &str) -> PathBuf {
        self.dir.join(file)
    }

    pub(crate) fn read_text(&self, file: &str) -> Result<String> {
        read_text(&self.dir, file)
    }

    pub fn tokens(&self) -> Tokens {
        Tokens::new(&self.secret)
    }

    /// The root token, or the one that has replaced it. A node's copy of the folder need not have the file.
    pub fn operator_token(&self) -> Result<String> {
        if !self.dir.join(TOKEN_FILE).exists() {
            return Ok(self.tokens().root());
        }
        Ok(self.read_text(TOKEN_FILE)?.trim().into())
    }

    pub fn write_operator_token(&self, token: &str) -> Result<()> {
        write_private(&self.dir.join(TOKEN_FILE), &format!("{token}\n"))
    }

    fn drain_mark(&self, founder: NodeId) -> PathBuf {
        self.dir.join(format!("drained-{founder}"))
    }

    pub(crate) fn mark_drained(&self, founder: NodeId) -> Result<()> {
        write_private(&self.drain_mark(founder), "")
    }

    pub fn check_not_drained(&self, founder: NodeId) -> Result<()> {
        let mark = self.drain_mark(founder);
        ensure!(
            !mark.exists(),
            "node {founder} has been drained: to use its machine again, start it with --join. Only to found a new world \
             in place of the old one, remove {}",
            mark.display()
        );
        Ok(())
    }

    /// A key for one purpose. Unlike a token, it is never sent anywhere.
    pub fn key(&self, purpose: &str) -> hmac::Key {
        let keys = hkdf::Salt::new(hkdf::HKDF_SHA256, b"lanternfall").extract(&self.secret);
        keys.expand(&[purpose.as_bytes()], hmac::HMAC_SHA256).expect("one key is not too long").into()
    }

    /// Names the cluster, and gives nothing away.
    pub fn cluster_id(&self) -> String {
        hex::encode(&digest(&SHA256, &self.secret).as_ref()[..6])
    }

    /// The authority's certificate, in PEM. There are two during a rolling renewal.
    pub fn authority(&self) -> Result<String> {
        self.read_text(CA_FILE)
    }

    pub fn tls(&self) -> Result<Tls> {
        let configure = || -> Result<Tls> {
            let roots = Arc::new(trust_roots(&self.authority()?)?);
            let chain = self.read_text(CERTIFICATE_FILE)?;
            let chain = CertificateDer::pem_slice_iter(chain.as_bytes()).collect::<Result<Vec<_>, _>>()?;
            let key = PrivateKeyDer::from_pem_slice(self.read_text(KEY_FILE)?.as_bytes())?;
            let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), crypto());
            let verifier = verifier.allow_unauthenticated().build()?;
            let server =
                ServerConfig::builder_with_provider(crypto()).with_protocol_versions(&[&rustls::version::TLS13])?;
            let mut accept =
                server.clone().with_client_cert_verifier(verifier).with_single_cert(chain.clone(), key.clone_key())?;
            // A ticket is good only at the node that issued it, and connections last.
            accept.send_tls13_tickets = 0;
            let http = server.with_no_client_auth().with_single_cert(chain.clone(), key.clone_key())?;
            let dial =
                ClientConfig::builder_with_provider(crypto()).with_protocol_versions(&[&rustls::version::TLS13])?;
            let dial = dial.with_root_certificates(roots).with_client_auth_cert(chain, key)?;
            Ok(Tls { accept: accept.into(), dial: dial.into(), http: http.into() })
        };
        configure().with_context(|| format!("the TLS credentials in {} cannot be used", self.dir.display()))
    }
}

fn read_text(dir: &Path, file: &str) -> Result<String> {
    let path = dir.join(file);
    let complaint = || format!("cannot read {} (`lanternfall credentials DIR` makes it)", path.display());
    Ok(fs::read_to_string(&path).with_context(complaint)?.trim_start_matches('\u{feff}').to_owned())
}

#[cfg(test)]
mod tests {
    use super::*;
    use lanternfall_client::transport::server_name;
    use rustls::version::{TLS12, TLS13};

    /// Another dependency turns on rustls's TLS 1.2, and its defaults would then accept that.
    #[test]
    fn both_ports_take_only_tls_1_3() {
        let dir = tempfile::tempdir().unwrap();
        let credentials = Credentials::create(dir.path(), &[]).unwrap();
        let Tls { accept, http, .. } = credentials.tls().unwrap();
        for (config, version) in [&accept, &http].into_iter().flat_map(|config| [(config, &TLS12), (config, &TLS13)]) {
            let client = ClientConfig::builder_with_provider(crypto()).with_protocol_versions(&[version]).unwrap();
            let client = client.with_root_certificates(trust_roots(&credentials.authority().unwrap()).unwrap());
            let mut client = rustls::ClientConnection::new(client.with_no_client_auth().into(), server_name()).unwrap();
            let (mut server, mut hello) = (rustls::ServerConnection::new(config.clone()).unwrap(), Vec::new());
            client.write_tls(&mut hello).unwrap();
            server.read_tls(&mut &hello[..]).unwrap();
            assert_eq!(server.process_new_packets().is_ok(), version == &TLS13);
        }
    }
}
