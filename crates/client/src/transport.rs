//! How the binary protocol rides on TCP, for clients and between machines.
//!
//! A connection, inside TLS if the cluster has an authority, carries frames: a little-endian `u32` length and that
//! many bytes. The caller's first frame is a [`Hello`]. The switch's first frame is a [`Welcome`], or an error after
//! which it closes. Both start with the magic and the formats that their build speaks, of which the two must share one.
//! Every later frame is a packet of the grid.

use lanternfall_model::{Code, Error, Format, Formats, Principal, ShardMap, wire};
use rustls::pki_types::{CertificateDer, ServerName, pem::PemObject};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::{io, sync::Arc, time::Duration};
use tokio::io::{AsyncRead, AsyncWrite};

pub const MAGIC: [u8; 4] = *b"LNTF";
pub const HEADER_BYTES: usize = 4;
/// The most that a switch reads before it knows who is calling.
pub const HELLO_BYTES: usize = 4 << 10;
/// The largest frame that a client takes from a switch.
pub const NODE_FRAME_BYTES: usize = 256 << 20;
/// The name in every node's certificate, so that nodes can change address.
pub const SERVER_NAME: &str = "node.lanternfall";
/// Enough for TCP to repeat one lost opening. After that, another machine is the better hope.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(1_500);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Hello {
    /// `nonce` is random, and the same on all of one client's links. Only the first link asks for the map.
    Client { token: String, nonce: u64, wants_map: bool },
    /// `layout` is a hash of the founding map, so that machines founded from different lists refuse each other.
    /// A machine that joined later has none.
    Machine { machine: u64, token: String, layout: Option<u64> },
    /// The same from a machine that was started with `--clocks-count-pauses`.
    MachineTrustingClocks { machine: u64, token: String, layout: Option<u64> },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Welcome {
    /// `client` is the caller's station. It is a keyed hash of the holder and the nonce, so every machine gives the
    /// same one, and no holder can take another's.
    Client {
        machine: u64,
        client: u64,
        holder: Principal,
        map: Option<Arc<ShardMap>>,
        /// The link is closed if the switch comes to serve another world than this.
        world: Option<u32>,
    },
    Machine {
        machine: u64,
    },
}

pub fn header_for(frame_bytes: usize) -> [u8; HEADER_BYTES] {
    (frame_bytes as u32).to_le_bytes()
}

/// Appends `frame` to a stream of bytes, with its length.
pub fn put_frame(stream: &mut Vec<u8>, frame: &[u8]) {
    stream.extend_from_slice(&header_for(frame.len()));
    stream.extend_from_slice(frame);
}

/// Takes the next frame off the front of `stream`, if all of it has arrived.
pub fn take_frame<'a>(stream: &mut &'a [u8], bytes_max: usize) -> Result<Option<&'a [u8]>, Error> {
    let Some((header, rest)) = stream.split_first_chunk::<HEADER_BYTES>() else { return Ok(None) };
    let length = u32::from_le_bytes(*header) as usize;
    if length > bytes_max {
        return Err(Code::Limit.because(format!("a frame of {length} bytes is larger than {bytes_max}")));
    }
    Ok(rest.split_at_checked(length).map(|(frame, rest)| {
        *stream = rest;
        frame
    }))
}

/// The frame, without its length, for a `Hello` or a `Result<Welcome, Error>`.
pub fn encode_opening(message: &impl Serialize) -> Vec<u8> {
    let Formats { oldest, newest } = Formats::OF_THIS_BUILD;
    // Releases up to 7cc21189 read the first two bytes as one number, and name it as they refuse.
    let mut frame = [&MAGIC[..], &[newest.0, 0, oldest.0]].concat();
    wire::put(&mut frame, message);
    frame
}

pub fn decode_opening<T: DeserializeOwned>(frame: &[u8]) -> Result<T, Error> {
    let Some((&[newest, _, oldest], message)) = frame.strip_prefix(&MAGIC).and_then(<[u8]>::split_first_chunk) else {
        return Err(Code::Invalid.because("the other side does not speak Lanternfall's binary protocol"));
    };
    let (ours, newest) = (Formats::OF_THIS_BUILD, Format(newest));
    let theirs = Formats { oldest: if newest < ours.oldest { newest } else { Format(oldest) }, newest };
    if !ours.overlap(theirs) {
        return Err(
            Code::Invalid.because(format!("the other side speaks protocol version {theirs}, and this side {ours}"))
        );
    }
    wire::decode(message)
}

/// The cryptography under every TLS connection, on both sides.
#[allow(deprecated, reason = "rustls marks ring for its lack of post-quantum key exchange")]
pub fn crypto() -> Arc<rustls::crypto::CryptoProvider> {
    Arc::new(rustls::crypto::ring::default_provider())
}

pub fn server_name() -> ServerName<'static> {
    ServerName::try_from(SERVER_NAME).expect("the name is well formed")
}

/// The authorities in a PEM text.
pub fn trust_roots(ca_pem: &str) -> Result<rustls::RootCertStore, Error> {
    let mut roots = rustls::RootCertStore::empty();
    roots.add_parsable_certificates(authorities(ca_pem));
    if roots.is_empty() {
        return Err(Code::Invalid.because("the cluster's `ca` holds no PEM certificate"));
    }
    Ok(roots)
}

/// A cluster's `ca` holds two during a renewal of its certificates.
pub fn authorities(ca_pem: &str) -> impl Iterator<Item = CertificateDer<'static>> {
    CertificateDer::pem_slice_iter(ca_pem.as_bytes()).flatten()
}

pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

/// Opens connections to a cluster's machines.
#[derive(Clone)]
pub struct Dialer(Option<tokio_rustls::TlsConnector>);

impl Dialer {
    /// With an authority, connections use TLS and trust only that authority.
    pub fn new(ca_pem: Option<&str>) -> Result<Dialer, Error> {
        let Some(ca_pem) = ca_pem else { return Ok(Dialer(None)) };
        let config = rustls::ClientConfig::builder_with_provider(crypto())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("ring supports the default versions")
            .with_root_certificates(trust_roots(ca_pem)?)
            .with_no_client_auth();
        Ok(Dialer(Some(Arc::new(config).into())))
    }

    pub async fn dial(&self, address: &str) -> io::Result<Box<dyn Stream>> {
        let socket = tokio::time::timeout(CONNECT_TIMEOUT, tokio::net::TcpStream::connect(address)).await??;
        socket.set_nodelay(true)?;
        Ok(match &self.0 {
            Some(tls) => Box::new(tls.connect(server_name(), socket).await?),
            None => Box::new(socket),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_frame_is_taken_only_when_whole_and_within_the_limit() {
        let mut bytes = Vec::new();
        put_frame(&mut bytes, b"hello");
        for cut in 0..bytes.len() {
            assert_eq!(take_frame(&mut &bytes[..cut], 5), Ok(None));
        }
        assert_eq!(take_frame(&mut &bytes[..], 5), Ok(Some(&b"hello"[..])));
        assert_eq!(take_frame(&mut &bytes[..HEADER_BYTES], 4).unwrap_err().code, Code::Limit);
    }

    #[test]
    fn a_later_build_is_understood_while_it_speaks_this_format_and_is_named_otherwise() {
        let hello = Hello::Client { token: "t".into(), nonce: 7, wants_map: true };
        let mut frame = encode_opening(&hello);
        assert_eq!(decode_opening(&frame), Ok(hello.clone()));
        frame[MAGIC.len()..][..3].copy_from_slice(&[99, 0, Formats::OF_THIS_BUILD.newest.0]);
        frame.extend(b"a later build's field");
        assert_eq!(decode_opening(&frame), Ok(hello));
        frame[MAGIC.len() + 2] = 99;
        assert!(decode_opening::<Hello>(&frame).unwrap_err().message.contains("version 99"));
        assert!(decode_opening::<Hello>(b"GET / HTTP/1.1").is_err());
    }
}
