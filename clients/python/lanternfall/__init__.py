"""A client for Lanternfall's HTTP API, with safe resends."""

from .client import Client
from .values import Delivery, Emit, Items, LanternfallError, Missed, Object, Offer, Reply, Transfer, View

__all__ = [
    "Client",
    "Delivery",
    "Emit",
    "Items",
    "LanternfallError",
    "Missed",
    "Object",
    "Offer",
    "Reply",
    "Transfer",
    "View",
]
