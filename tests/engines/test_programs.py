"""Runs the test programs of clients/c and clients/csharp. Those in C and C++ are built with sanitizers."""

import json
import signal
import subprocess
import unittest
from collections import Counter
from pathlib import Path
from typing import Any

from world import BUILT, COINS, HAS_CSHARP, RUNTIMES, WITH_LIBRARY, running_world

FRAME_TAGS, PURCHASE_TAGS = range(1, 301), range(1000, 2500)
PAUSE_S = 1.5


def in_each_language(c_program: str, csharp_part: str) -> dict[str, list[str]]:
    csharp = {runtime: [*command, csharp_part] for runtime, command in RUNTIMES.items() if HAS_CSHARP}
    return {"C": [str(BUILT / c_program)], **csharp}


class Programs(unittest.TestCase):
    def run_all(self, commands: dict[str, list[str]], file: Path) -> None:
        for language, command in commands.items():
            with self.subTest(language):
                subprocess.run([*command, file], env=WITH_LIBRARY, check=True, timeout=300)

    def test_bad_input_is_invalid_and_the_client_works_on(self) -> None:
        with running_world() as world:
            self.run_all(in_each_language("bad_input", "bad-input"), world.file_for("game", ["north-*"]))
            self.assertEqual(world.operator.get("north-1:stall").state["sold"], 0)

    def test_the_wrappers_own_their_handles(self) -> None:
        with running_world() as world:
            self.run_all(in_each_language("handles-cpp", "tasks"), world.cluster.file)

    def test_frames_and_purchases_go_through_a_kill_and_a_pause(self) -> None:
        for language, command in in_each_language("failover", "failover").items():
            with self.subTest(language):
                self.fail_over(language, command)

    def fail_over(self, language: str, command: list[str]) -> None:
        with running_world("--nodes", "6", "--tls") as world:
            offer = {"give": {"coins": 1}, "want": {"apple": 1}}
            purchase = json.dumps({"avatar": "cy", "offer": offer, "stay": world.stay})
            command = [*command, str(world.file_for("game", ["north-*"])), purchase]
            faults = {300: signal.SIGKILL, 900: signal.SIGSTOP}
            lines: list[dict[str, Any]] = []
            with subprocess.Popen(command, env=WITH_LIBRARY, stdout=subprocess.PIPE) as program:
                for text in program.stdout or ():
                    lines.append(json.loads(text))
                    if fault := faults.pop(len(lines), None):
                        world.strike_owner("north-1:stall", fault, PAUSE_S)
            self.assertEqual((program.returncode, faults), (0, {}))

            answers = [line for line in lines if "tag" in line]
            self.assertEqual(sorted(answer["tag"] for answer in answers), [*FRAME_TAGS, *PURCHASE_TAGS])
            outcomes = Counter(
                answer["body"].get("result") or answer["body"]["error"]["code"]
                for answer in answers
                if answer["tag"] in PURCHASE_TAGS
            )
            self.assertEqual(outcomes, {"enjoy": len(PURCHASE_TAGS)})
            buyer, stall = world.operator.get("cy"), world.operator.get("north-1:stall")
            self.assertEqual(dict(buyer.items), {"coins": COINS - outcomes["enjoy"], "apple": outcomes["enjoy"]})
            self.assertEqual([stall.items["coins"], stall.state["sold"]], [outcomes["enjoy"]] * 2)
            self.assertEqual(next(it for it in answers if it["tag"] == FRAME_TAGS[-1])["body"], {"results": []})

            # A busy machine can hold up any call. A call that waited for the cluster would take as long as the pause.
            slow = [line["slow_ms"] for line in lines if "slow_ms" in line]
            print(f"\n{language}: of {lines[-1]['calls']} calls, these took 5 ms or more: {slow}")
            self.assertLess(len(slow), lines[-1]["calls"] / 100)
            self.assertLess(max(slow, default=0), 1000 * PAUSE_S / 2)
