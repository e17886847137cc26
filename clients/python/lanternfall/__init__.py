"""A client for Lanternfall's HTTP API, with safe resends."""

from .client import Client
from .values import (
    Delete,
    Delivery,
    Emit,
    FeedEntry,
    Items,
    LanternfallError,
    Missed,
    Object,
    Offer,
    Reply,
    Spawn,
    Synced,
    Transfer,
    View,
)

__all__ = [
    "Client",
    "Delete",
    "Delivery",
    "Emit",
    "FeedEntry",
    "Items",
    "LanternfallError",
    "Missed",
    "Object",
    "Offer",
    "Reply",
    "Spawn",
    "Synced",
    "Transfer",
    "View",
]
