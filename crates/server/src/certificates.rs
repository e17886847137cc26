//! The authority and the nodes' certificate in a credentials folder, and their renewal.
//!
//! A node reads them at its start. To renew them with no outage takes three rolling restarts, one after each [`Step`], since a node
//! must never show a certificate that another does not trust.

use crate::credentials::{CA_FILE, CERTIFICATE_FILE, Credentials, KEY_FILE};
use crate::files::write_private;
use anyhow::{Context, Result, bail, ensure};
use lanternfall_client::transport::SERVER_NAME;
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, ExtendedKeyUsagePurpose, IsCa};
use rcgen::{KeyPair, KeyUsagePurpose};
use rustls::pki_types::{CertificateDer, ServerName, pem::PemObject};
use rustls::{client::verify_server_name, server::ParsedCertificate};
use std::collections::BTreeSet;
use std::{fs, io, net::IpAddr};
use x509_parser::{extensions::GeneralName, pem::parse_x509_pem};

/// Every certificate has these.
const FIXED_NAMES: [&str; 4] = [SERVER_NAME, "localhost", "127.0.0.1", "::1"];
/// A rolling renewal keeps its new files under this prefix. The new authority's stays until the last step.
const NEXT: &str = "next-";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Makes the new authority and certificate, and trusts both authorities.
    TrustBoth,
    ShowNew,
    TrustOnlyNew,
}

fn next(file: &str) -> String {
    format!("{NEXT}{file}")
}

/// As `certified_names` would give them.
pub fn as_certified<'a>(names: impl IntoIterator<Item = &'a String>) -> BTreeSet<String> {
    let names = names.into_iter().map(|name| name.trim_matches(['[', ']']));
    let names = names.map(|name| name.parse::<IpAddr>().map_or_else(|_| name.into(), |address| address.to_string()));
    names.filter(|name| !FIXED_NAMES.contains(&name.as_str())).collect()
}

impl Credentials {
    /// The names in the nodes' certificate, beside those that all have.
    pub fn certified_names(&self) -> Result<BTreeSet<String>> {
        self.names_in(CERTIFICATE_FILE)
    }

    /// The same for the certificate that a rolling renewal has made, if one has begun.
    pub fn next_names(&self) -> Result<Option<BTreeSet<String>>> {
        self.path(&next(CA_FILE)).exists().then(|| self.names_in(&next(CERTIFICATE_FILE))).transpose()
    }

    fn names_in(&self, file: &str) -> Result<BTreeSet<String>> {
        let read = || -> Result<BTreeSet<String>> {
            let (_, pem) = parse_x509_pem(self.read_text(file)?.as_bytes()).ok().context("it is no PEM")?;
            let certificate = pem.parse_x509()?;
            let names = certificate.subject_alternative_name()?.into_iter().flat_map(|it| &it.value.general_names);
            let text = |name: &GeneralName| match *name {
                GeneralName::DNSName(name) => Some(name.to_owned()),
                GeneralName::IPAddress(bytes) => {
                    let v4 = <[u8; 4]>::try_from(bytes).map(IpAddr::from);
                    Some(v4.or(<[u8; 16]>::try_from(bytes).map(IpAddr::from)).ok()?.to_string())
                }
                _ => None,
            };
            Ok(names.filter_map(text).filter(|name| !FIXED_NAMES.contains(&name.as_str())).collect())
        };
        let path = self.path(file);
        read().with_context(|| format!("cannot read the names in {}", path.display()))
    }

    /// Whether a client that checks names, such as a browser, accepts the nodes' certificate at this host.
    pub fn certifies(&self, host: &str) -> Result<bool> {
        let certificate = CertificateDer::from_pem_slice(self.read_text(CERTIFICATE_FILE)?.as_bytes())?;
        let name = ServerName::try_from(host.trim_matches(['[', ']']))?;
        Ok(verify_server_name(&ParsedCertificate::try_from(&certificate)?, &name).is_ok())
    }

    /// Replaces the authority and the certificate at once, and gives up any rolling renewal.
    pub fn write_certificates(&self, names: &[String]) -> Result<()> {
        self.issue(names, "")?;
        self.remove_next()
    }

    /// Each step may be repeated, and none may be left out. Only the first uses `names`.
    pub fn take_renewal_step(&self, step: Step, names: &[String]) -> Result<()> {
        let copy = |file| write_private(&self.path(file), &self.read_text(&next(file))?);
        let has_begun = self.path(&next(CA_FILE)).exists();
        let is_in_use = |file| anyhow::Ok(self.read_text(file)? == self.read_text(&next(file))?);
        let shows_new = has_begun && is_in_use(CERTIFICATE_FILE)?;
        let has_names =
            || anyhow::Ok(self.next_names()?.map_or_else(|| self.certified_names(), Ok)? == as_certified(names));
        match step {
            Step::ShowNew | Step::TrustOnlyNew if !has_names()? => bail!("only --step 1 changes the names"),
            Step::TrustBoth => {
                ensure!(!shows_new, "a renewal has passed step 2: finish it with --step 3 first");
                if !has_begun || !has_names()? {
                    self.remove_next()?;
                    self.issue(names, NEXT)?;
                }
                let (trusted, new) = (self.authority()?, self.read_text(&next(CA_FILE))?);
                if trusted.contains(&new) {
                    return Ok(());
                }
                write_private(&self.path(CA_FILE), &format!("{}\n{new}", trusted.trim_end()))
            }
            Step::ShowNew => {
                let is_trusted = has_begun && self.authority()?.contains(&self.read_text(&next(CA_FILE))?);
                ensure!(is_trusted, "no renewal has begun in this folder: take --step 1 first");
                [KEY_FILE, CERTIFICATE_FILE].into_iter().try_for_each(copy)
            }
            Step::TrustOnlyNew if shows_new => copy(CA_FILE).and_then(|()| self.remove_next()),
            Step::TrustOnlyNew if has_begun => bail!("the nodes still show the old certificate: take --step 2 first"),
            Step::TrustOnlyNew => Ok(()),
        }
    }

    /// The authority's key is not kept: it has nothing more to sign.
    fn issue(&self, names: &[String], prefix: &str) -> Result<()> {
        let mut authority = CertificateParams::default();
        // Some clients tell two authorities apart only by their names.
        let title = format!("Lanternfall cluster {} {:08x}", self.cluster_id(), getrandom::u32()?);
        authority.distinguished_name.push(DnType::CommonName, title);
        authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        authority.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        let authority = CertifiedIssuer::self_signed(authority, KeyPair::generate()?)?;

        let names = FIXED_NAMES.into_iter().chain(names.iter().map(String::as_str));
        let names: Vec<_> = names.map(|name| name.trim_matches(['[', ']']).to_owned()).collect();
        let mut node = CertificateParams::new(names).context("a host name cannot go into a certificate")?;
        node.distinguished_name.push(DnType::CommonName, SERVER_NAME);
        node.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        node.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        node.use_authority_key_identifier_extension = true;
        let key = KeyPair::generate()?;
        let write = |file: &str, text: String| write_private(&self.path(&format!("{prefix}{file}")), &text);
        write(CERTIFICATE_FILE, node.signed_by(&key, &authority)?.pem())?;
        write(KEY_FILE, key.serialize_pem())?;
        write(CA_FILE, authority.pem())
    }

    fn remove_next(&self) -> Result<()> {
        for path in [CA_FILE, CERTIFICATE_FILE, KEY_FILE].map(|file| self.path(&next(file))) {
            match fs::remove_file(&path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                removed => removed.with_context(|| format!("cannot remove {}", path.display()))?,
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_steps_of_a_renewal_may_be_repeated_but_not_left_out() {
        let dir = tempfile::tempdir().unwrap();
        let credentials = Credentials::create(dir.path(), &[]).unwrap();
        let take = |step| credentials.take_renewal_step(step, &["new.example".into()]);
        let files = || [CA_FILE, CERTIFICATE_FILE, KEY_FILE].map(|file| credentials.read_text(file).unwrap());
        let first = credentials.authority().unwrap();
        for (step, refused, authorities) in [
            (Step::TrustBoth, Step::ShowNew, 2),
            (Step::ShowNew, Step::TrustOnlyNew, 2),
            (Step::TrustOnlyNew, Step::TrustBoth, 1),
        ] {
            take(refused).unwrap_err();
            take(step).unwrap();
            let once = files();
            take(step).unwrap();
            assert_eq!((files(), once[0].matches("BEGIN").count()), (once.clone(), authorities), "{step:?}");
            credentials.tls().unwrap();
        }
        assert!(!credentials.authority().unwrap().contains(&first));
        assert_eq!(credentials.certified_names().unwrap(), ["new.example".to_owned()].into());
        assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 5);
    }

    #[test]
    fn names_and_addresses_are_read_back() {
        let dir = tempfile::tempdir().unwrap();
        let names = ["*.example.net", "10.0.0.1", "[fd00::7]"].map(String::from);
        let credentials = Credentials::create(dir.path(), &names).unwrap();
        assert_eq!(Vec::from_iter(credentials.certified_names().unwrap()), ["*.example.net", "10.0.0.1", "fd00::7"]);
        let hosts = ["a.example.net", "10.0.0.1", "[fd00::7]", "localhost", "example.net", "10.0.0.2"];
        assert_eq!(hosts.map(|host| credentials.certifies(host).unwrap()), [true, true, true, true, false, false]);
    }
}
