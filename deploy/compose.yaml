# Four nodes on one machine. docs/operations.md has the commands that make their keys and found their world.
name: lanternfall

x-hosts: &hosts ./hosts:/etc/lanternfall/hosts:ro
x-node: &node
  image: lanternfall
  pull_policy: never
  entrypoint: lanternfall node --hosts /etc/lanternfall/hosts --credentials /keys/world --dir /data/node --bind 0.0.0.0
  restart: unless-stopped
  # A node sizes its shards' budgets by this. Without it, each would count on all of the machine's memory.
  mem_limit: 4g

services:
  node-1:
    <<: *node
    command: --id 1
    ports: ["127.0.0.1:7400:7400"]
    volumes: [*hosts, "keys:/keys", "data-1:/data"]
  node-2:
    <<: *node
    command: --id 2
    ports: ["127.0.0.1:7401:7400"]
    volumes: [*hosts, "keys:/keys", "data-2:/data"]
  node-3:
    <<: *node
    command: --id 3
    ports: ["127.0.0.1:7402:7400"]
    volumes: [*hosts, "keys:/keys", "data-3:/data"]
  node-4:
    <<: *node
    command: --id 4
    ports: ["127.0.0.1:7403:7400"]
    volumes: [*hosts, "keys:/keys", "data-4:/data"]
  # The command line, as in `docker compose run --rm cli status`.
  cli:
    image: lanternfall
    pull_policy: never
    profiles: [cli]
    environment: { LANTERNFALL_CLUSTER: /keys/cluster.json }
    volumes: [*hosts, "keys:/keys"]

volumes: { keys: {}, data-1: {}, data-2: {}, data-3: {}, data-4: {} }
