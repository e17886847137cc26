import unittest

from .known_bug import known_bug


class KnownBugTest(unittest.TestCase):
    def test_a_marked_test_passes_while_its_own_assertion_fails(self) -> None:
        with known_bug(0, "a coin is lost"):
            self.assertEqual(1, 2, "a coin is lost")

    def test_it_fails_once_the_bug_is_gone(self) -> None:
        with self.assertRaisesRegex(AssertionError, "bug 0 no longer shows"), known_bug(0, "a coin is lost"):
            self.assertEqual(2, 2, "a coin is lost")

    def test_it_fails_for_any_other_reason(self) -> None:
        with self.assertRaisesRegex(AssertionError, "the set-up broke"), known_bug(0, "a coin is lost"):
            self.fail("the set-up broke")
