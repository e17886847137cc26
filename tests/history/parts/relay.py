"""Talks to the Rust client, through `crates/faults/examples/relay.rs`."""

import asyncio
import itertools
import json
import subprocess


class Relay:
    """One session of the Rust client. `on_update` gets what its `follow`s show."""

    async def start(self, program, cluster_file, token, on_update=None):
        self.numbers, self.waiting, self.on_update = itertools.count(1), {}, on_update
        self.child = await asyncio.create_subprocess_exec(
            program, cluster_file, token, stdin=subprocess.PIPE, stdout=subprocess.PIPE, limit=1 << 22
        )
        self.reader = asyncio.ensure_future(self.read())
        return self

    async def read(self):
        while line := await self.child.stdout.readline():
            it = json.loads(line)
            self.on_update(it) if "stream" in it else self.waiting.pop(it.pop("n")).set_result(it)
        for answer in self.waiting.values():
            answer.set_exception(RuntimeError("the Rust client's process ended"))

    def number(self, call):
        self.waiting[number := next(self.numbers)] = answer = asyncio.get_running_loop().create_future()
        call["n"] = number
        return answer

    def send(self, call):
        self.child.stdin.write(json.dumps(call).encode() + b"\n")

    def ask(self, call):
        """Sends at once, and returns a future of {t0, t1, code, body}."""
        answer = self.number(call)
        self.send(call)
        return answer

    async def stop(self):
        self.reader.cancel()
        if self.child.returncode is None:
            self.child.kill()
        await self.child.wait()
