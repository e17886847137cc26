"""A client for Lanternfall's HTTP API, with safe resends."""

from .client import Client
from .values import Emit, Items, LanternfallError, Object, Offer, Reply, Transfer, View

__all__ = ["Client", "Emit", "Items", "LanternfallError", "Object", "Offer", "Reply", "Transfer", "View"]
