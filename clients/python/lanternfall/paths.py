"""Puts ids and names into the paths of routes."""

import re
from urllib.parse import quote

from .values import LanternfallError

_PLAIN = re.compile(r"[A-Za-z0-9_:-][A-Za-z0-9_.:-]*")


def _part(name: str) -> str:
    if not isinstance(name, str):
        raise TypeError(f"an id or name must be a string, not {name!r}")
    if _PLAIN.fullmatch(name):
        return name
    # A proxy would fold these into the path, and so reach another route.
    if name in ("", ".", "..") or "/" in name:
        raise LanternfallError("invalid", f'"{name}" cannot be part of a URL')
    return quote(name, safe=":")


def path_of(template: str, *names: str) -> str:
    return template.format(*map(_part, names))
