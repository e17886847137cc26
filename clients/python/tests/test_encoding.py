"""A value is sent whole, or refused."""

import unittest

from lanternfall.encoding import encode


class Keys(unittest.TestCase):
    def test_two_that_json_would_merge_are_refused(self) -> None:
        for key, text in [(1, "1"), (1.5, "1.5"), (True, "true"), (None, "null")]:
            with self.assertRaisesRegex(ValueError, "the same in JSON"):
                encode({"set": {"slots": [{key: "a", text: "b"}]}})

    def test_a_lone_number_becomes_a_string(self) -> None:
        self.assertEqual(encode({"slots": {1: "a"}}), b'{"slots": {"1": "a"}}')
