"""A value is sent whole, or refused."""

import unittest
from typing import Any

from lanternfall import Client
from lanternfall.encoding import encode


class Keys(unittest.TestCase):
    def test_two_that_json_would_merge_are_refused(self) -> None:
        for key, text in [(1, "1"), (1.5, "1.5"), (True, "true"), (None, "null")]:
            with self.assertRaisesRegex(ValueError, "the same in JSON"):
                encode({"set": {"slots": [{key: "a", text: "b"}]}})

    def test_a_lone_number_becomes_a_string(self) -> None:
        self.assertEqual(encode({"slots": {1: "a"}}), b'{"slots": {"1": "a"}}')


class Addresses(unittest.TestCase):
    def test_a_base_url_with_a_part_that_would_be_dropped_is_refused(self) -> None:
        for url in ["http://a/?world=2", "http://a/#2", "http://me:secret@a", "http://", "a:7400"]:
            with self.assertRaisesRegex(ValueError, "base URLs"):
                Client([url], "token")

    def test_an_id_that_is_no_string_is_refused(self) -> None:
        odd: list[Any] = [None, 7, b"ada", ["ada"]]
        for id in odd:
            with self.assertRaisesRegex(TypeError, "must be a string"):
                Client(["http://127.0.0.1:1"], "token").create(id)
