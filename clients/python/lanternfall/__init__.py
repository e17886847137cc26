"""A client for Lanternfall's HTTP API, with safe resends."""

from .async_client import AsyncClient
from .client import Client
from .diagnosis import TimedWait, Top, TopRow, Trace, Traces
from .values import (
    Delete,
    Delivery,
    Emit,
    FeedEntry,
    Frame,
    FrameEvent,
    FrameResults,
    Items,
    LanternfallError,
    Missed,
    Object,
    Offer,
    Reply,
    Spawn,
    Stay,
    Synced,
    Transfer,
    View,
)

__all__ = [
    "AsyncClient",
    "Client",
    "Delete",
    "Delivery",
    "Emit",
    "FeedEntry",
    "Frame",
    "FrameEvent",
    "FrameResults",
    "Items",
    "LanternfallError",
    "Missed",
    "Object",
    "Offer",
    "Reply",
    "Spawn",
    "Stay",
    "Synced",
    "TimedWait",
    "Top",
    "TopRow",
    "Trace",
    "Traces",
    "Transfer",
    "View",
]
