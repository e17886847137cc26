"""Times a C# server's ticks under each runtime. `scripts/test-engines measure` runs this."""

import argparse
import subprocess

from world import RUNTIMES, WITH_LIBRARY, running_world

LAMP = "return { touch = function(self, event) self.state.touches += 1; return event.args.force end }"
LAMPS = [f"north-1:lamp-{number}" for number in range(1000)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", default="20")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--cpus", help="keep the C# process on these cores, as for taskset")
    options = parser.parse_args()
    with running_world() as world:
        world.operator.deploy("lamp", LAMP)
        world.operator.load({"id": id, "script": "lamp", "state": {"touches": 0}} for id in LAMPS)
        file, counted = world.file_for("game"), 0
        for runtime, command in [*RUNTIMES.items()] * options.rounds:
            pin = ["taskset", "-c", options.cpus] if options.cpus else []
            command = [*pin, *command, "benchmark", str(file), options.seconds]
            report = subprocess.check_output(command, env=WITH_LIBRARY, text=True).strip()
            touches = sum(world.operator.get(id).state["touches"] for id in LAMPS)
            print(f"{runtime}: {report}; the lamps counted {touches - counted}", flush=True)
            counted = touches


if __name__ == "__main__":
    main()
