"""Builds the package from the programs at hand, unpacks it outside the checkout, and follows its manual there."""

import os
import re
import shutil
import subprocess
import tempfile
import unittest
from pathlib import Path

from tests.cluster import REPOSITORY

from world import HAS_CSHARP, LIBRARY_FOLDER


def blocks(text: str) -> list[tuple[str, str]]:
    """Each block's language and text."""
    return re.findall(r"^```(\w+)\n(.*?)^```", text, re.DOTALL | re.MULTILINE)


class ThePackage(unittest.TestCase):
    root: Path

    @classmethod
    def setUpClass(cls) -> None:
        scratch = Path(cls.enterClassContext(tempfile.TemporaryDirectory()), "with a space")
        command: list[str | Path] = [REPOSITORY / "scripts/package", "--built", LIBRARY_FOLDER, "--out", scratch]
        package = Path(subprocess.check_output(command, text=True).strip())
        subprocess.run(["tar", "-xzf", package, "-C", scratch], check=True)
        cls.root = scratch / package.name.removesuffix(".tar.gz")

    def test_every_link_leads_somewhere_inside_it(self) -> None:
        links = [
            (page, link.split("#")[0])
            for page in self.root.rglob("*.md")
            for link in re.findall(r"\]\(([^)\s]+)\)", re.sub(r"(?s)```.*?```|`[^`\n]*`", "", page.read_text()))
            if "://" not in link
        ]
        targets = {(page.parent / link).resolve() for page, link in links}
        self.assertIn(self.root / "CHANGELOG.md", targets)
        self.assertEqual([it for it in targets if not (it.exists() and it.is_relative_to(self.root))], [])
        self.assertEqual([file for file in self.root.rglob("*") if file.is_symlink()], [])

    def test_it_says_which_glibc_it_needs(self) -> None:
        for file in "bin/lanternfall", "lib/liblanternfall_c.so":
            [stated] = re.findall(rf"`{file}` needs glibc 2\.(\d+)", (self.root / "README.md").read_text())
            used = re.findall(rb"\0GLIBC_2\.(\d+)", (self.root / file).read_bytes())
            self.assertEqual(int(stated), max(map(int, used)))

    def test_its_unity_package_has_the_library_and_this_version(self) -> None:
        unity = self.root / "clients/csharp"
        self.assertIn(f'"version": "{self.root.name.split("-")[1]}"', (unity / "package.json").read_text())
        [plugin] = unity.glob("Runtime/Plugins/*/liblanternfall_c.so")
        self.assertEqual(plugin.read_bytes(), (self.root / "lib" / plugin.name).read_bytes())

    def start_demo(self, folder: Path) -> None:
        demo = subprocess.Popen(
            [self.root / "bin/lanternfall", "demo", "--port", "0"], cwd=folder, stdout=subprocess.PIPE
        )
        self.addCleanup(demo.communicate)
        self.addCleanup(demo.terminate)
        self.assertTrue(any(b"Ctrl-C" in line for line in demo.stdout or ()), "the demo did not start")

    def test_the_page_for_game_servers_works_twice_in_each_language(self) -> None:
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        # With no source of packages, the .NET SDK cannot fetch any.
        shutil.copy(REPOSITORY / "clients/csharp/Tests~/NuGet.Config", folder)
        self.start_demo(folder)
        environment = {name: value for name, value in os.environ.items() if name not in ("PYTHONPATH", "LANTERNFALL")}
        environment |= {"LF": str(self.root), "PATH": f"{self.root}/bin:{os.environ['PATH']}"}

        def shell(commands: str) -> str:
            return subprocess.check_output(
                ["bash", "-ec", commands], cwd=folder, env=environment, text=True, timeout=300
            )

        opening, *sections = (self.root / "docs/game-servers.md").read_text().split("\n### ")
        [(_, printed), (_, operators_steps)] = blocks(opening)
        self.assertEqual(printed, "Welcome, cy\nenjoy\ndenied\n")
        self.assertEqual([it.split("\n")[0] for it in sections], ["JavaScript", "Python", "C", "C++", "C#"])
        for section in sections:
            (language, source), *ways = blocks(section)
            if language == "csharp" and not HAS_CSHARP:
                continue
            (folder / source.split()[1]).write_text(source)
            shell(operators_steps)
            for _, commands in ways:
                with self.subTest(commands):
                    self.assertEqual(shell(commands)[-len(printed) :], printed)
                    # The last command runs the program, which must print nothing else.
                    self.assertEqual(shell(commands.splitlines()[-1]), printed)
                    again = re.sub(r"^(cc|c\+\+) ", r"\1 $SANITIZE ", commands)
                    self.assertEqual(shell(again)[-len(printed) :], printed)
