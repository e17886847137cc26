//! A TCP proxy between every two machines, so that any direction of any link can be cut.
//!
//! A cut link goes silent and closes nothing, as when a cable is pulled. On healing, its bytes either arrive late or
//! are lost with the connection.

use lanternfall_model::Set;
use std::io;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;

/// The harness's library clients, as one end of a link.
pub const CLIENTS: u32 = u32::MAX;

type Direction = (u32, u32);

#[derive(Default)]
struct Cuts {
    silent: Set<Direction>,
    /// Whether the last healing broke the connections that had been cut.
    reset: bool,
}

#[derive(Default)]
pub struct Links {
    cuts: watch::Sender<Cuts>,
    proxies: JoinSet<()>,
}

impl Links {
    /// The address that `from` should dial to reach `to`.
    pub async fn open(&mut self, from: u32, to: u32, address: String) -> io::Result<String> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let (proxy, cuts) = (listener.local_addr()?.to_string(), self.cuts.subscribe());
        self.proxies.spawn(async move {
            while let Ok((near, _)) = listener.accept().await {
                tokio::spawn(carry(near, address.clone(), (from, to), cuts.clone()));
            }
        });
        Ok(proxy)
    }

    pub fn cut(&self, directions: impl IntoIterator<Item = Direction>) {
        self.cuts.send_replace(Cuts { silent: directions.into_iter().collect(), reset: false });
    }

    pub fn heal(&self, reset: bool) {
        self.cuts.send_replace(Cuts { silent: Set::default(), reset });
    }
}

async fn wait_until_open(cuts: &mut watch::Receiver<Cuts>, direction: Direction) -> io::Result<()> {
    if !cuts.borrow().silent.contains(&direction) {
        return Ok(());
    }
    match cuts.wait_for(|cuts| !cuts.silent.contains(&direction)).await {
        Ok(cuts) if !cuts.reset => Ok(()),
        _ => Err(io::ErrorKind::ConnectionReset.into()),
    }
}

async fn carry(
    mut near: TcpStream,
    address: String,
    (from, to): Direction,
    mut cuts: watch::Receiver<Cuts>,
) -> io::Result<()> {
    wait_until_open(&mut cuts, (from, to)).await?;
    let mut far = TcpStream::connect(address).await?;
    near.set_nodelay(true)?;
    far.set_nodelay(true)?;
    let ((near_reader, near_writer), (far_reader, far_writer)) = (near.split(), far.split());
    tokio::select! {
        ended = pump(near_reader, far_writer, (from, to), cuts.clone()) => ended,
        ended = pump(far_reader, near_writer, (to, from), cuts) => ended,
    }
}

async fn pump(
    mut reader: ReadHalf<'_>,
    mut writer: WriteHalf<'_>,
    direction: Direction,
    mut cuts: watch::Receiver<Cuts>,
) -> io::Result<()> {
    let mut buffer = vec![0; 64 << 10];
    loop {
        let length = reader.read(&mut buffer).await;
        wait_until_open(&mut cuts, direction).await?;
        match length? {
            0 => return Ok(()),
            length => writer.write_all(&buffer[..length]).await?,
        }
    }
}
