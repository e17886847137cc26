//! The header `Lanternfall-World`, which keeps a client from a world that has the same addresses and credentials as its own.

use crate::Gateway;
use axum::http::{HeaderName, HeaderValue};
use lanternfall_model::{Code, Error};
use std::{sync::Arc, time::Duration};

pub const HEADER: HeaderName = HeaderName::from_static("lanternfall-world");
const POLL: Duration = Duration::from_millis(50);

impl Gateway {
    /// It is `None` until the node is in a world. No node changes worlds while it runs.
    pub async fn world(&self) -> Option<u32> {
        if self.world.get().is_none() {
            let world = Box::pin(self.ask_core(|core| core.world())).await.ok().filter(|world| !world.is_blank())?;
            _ = self.world.set(world.id);
        }
        self.world.get().copied()
    }

    pub async fn check_world(&self, named: Option<&HeaderValue>) -> Result<(), Error> {
        let Some(named) = named else { return Ok(()) };
        let named = named.to_str().ok().and_then(|text| text.parse().ok());
        let named =
            named.ok_or_else(|| Code::Invalid.because("the header Lanternfall-World must be a world's number"))?;
        match self.world().await {
            Some(own) if own == named => Ok(()),
            Some(own) => Err(Error::other_world(named, own)),
            None => Err(Code::Refused.because("this node is in no world yet; ask another")),
        }
    }
}

/// So that the first answers name the world too.
pub async fn learn(gateway: Arc<Gateway>) {
    while gateway.world().await.is_none() {
        tokio::time::sleep(POLL).await;
    }
}
