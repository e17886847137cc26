"""The race for a thing, which runs beside the third load on objects of its own."""

import asyncio
import json

SHOP = """
local script = {}

function script.make(self, event)
    local chair = world.mint("chair", { properties = { script = "shop" } })
    world.trade({ with = event.args.owner, give = { [chair] = 1 } })
    world.store("made"):set(chair, event.args.op)
    return chair
end

function script.take(self, event)
    world.trade({ with = event.avatar, take = { [event.args.chair] = 1 } })
end

return script
"""


def read_chairs(path):
    """Of a backup: the chairs that were made, each holding of one as [object, chair, count], and the things."""
    found = {"made": [], "held": [], "things": []}
    with open(path) as file:
        for row in (json.loads(line) for line in file if line.startswith(('{"object":', '{"store":'))):
            if (it := row.get("store")) and it["object"].endswith(":shop"):
                found["made"] += dict(it["part"]["entries"])
            elif it := row.get("object"):
                chairs = {name: held for name, held in it["contents"]["items"].items() if "/chair#" in name}
                found["held"] += [[it["id"], name, 1 if isinstance(n, dict) else n] for name, n in chairs.items()]
                found["things"] += [it["id"]] * ("~" in it["id"])
    return found


class Things:
    """The part of a `Fair` that places, trades and packs chairs."""

    async def build_shops(self):
        must, names = self.cluster.must, self.cluster.names_by_node
        self.plots, self.owners = [(await names(prefix, 1))[:5] for prefix in ("plot", "owner")]
        await must("PUT", "/v1/scripts/shop", SHOP, self.tokens["alice"])
        for plot, owner in zip(self.plots, self.owners):
            await must("PUT", f"/v1/objects/{plot}:shop", {"script": "shop", "creator": "alice"})
            await must("PUT", f"/v1/objects/{owner}", {})
        self.record["races"] = []

    def move(self, op, path, body):
        """Like a transfer, it is refused for good at its deadline. So it gets short ones only in the storm."""
        return self.settle(op, "operator", "POST", path, body, may_hurry=self.is_stormy)

    def place_thing(self, **body):
        return self.move(self.new_op("place-thing", **body), "/v1/things", body)

    def pack(self, id):
        return self.move(self.new_op("pack", id=id), f"/v1/objects/{id}/pack", {})

    async def furnish(self, owner):
        """Two placings and a trade race for one chair. Two packings race for a placed one, and then all begins again."""
        while self.is_open:
            await asyncio.sleep(0.2)
            one, two, dealer = self.random.sample(self.plots, 3)
            made = await self.event(f"{one}:shop", "make", owner=owner)
            if made["code"]:
                continue
            chair = made["body"]["result"]
            fields = {"avatar": owner, "offer": {"give": {chair: 1}}}
            rivals = [
                lambda: self.place_thing(avatar=owner, item=chair, region=one),
                lambda: self.place_thing(avatar=owner, item=chair, region=two),
                lambda: self.event(f"{dealer}:shop", "take", "game", fields, chair=chair),
            ]
            self.record["races"].append(race := {"chair": chair, "owner": owner, "made": made["op"], "rounds": []})
            while self.is_open:
                ops = await asyncio.gather(*map(self.soon, rivals))
                race["rounds"].append([it["op"] for it in ops])
                placed = [it["body"]["id"] for it in ops[:2] if not it["code"]]
                if not placed or self.chance(0.3):
                    break
                ops = await asyncio.gather(*map(self.soon, [lambda: self.pack(placed[0])] * 2))
                race["rounds"].append([it["op"] for it in ops])
                if all(it["code"] for it in ops):
                    break

    async def chairs_at_rest(self):
        """Only a backup names every holder."""
        if not await self.cluster.run("backup", path := self.cluster.folder + "/chairs.jsonl"):
            raise RuntimeError("a cluster at rest could not be backed up")
        return read_chairs(path)
