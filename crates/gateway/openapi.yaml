openapi: 3.1.0
info:
  title: Lanternfall
  version: "1"
  description: >
    Every node answers for every object. Times are in milliseconds. Request bodies are read as JSON whatever their
    Content-Type says. A request that changes something applies once under its Idempotency-Key, on any node.
    A request may name its world in the header Lanternfall-World, and a node of another world then answers 401.
    The answer to any other request names the node's world in that header.
servers: [{ url: / }]
security: [{ token: [] }]
paths:
  /v1/scripts:
    get:
      operationId: listScripts
      summary: The caller's scripts, or for an operator everyone's.
      parameters:
        - { name: after, in: query, description: An earlier answer's `next`., schema: { type: string } }
        - $ref: "#/components/parameters/creator"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: Up to 1,000 scripts, in order.
          content:
            application/json:
              schema:
                type: object
                required: [scripts, next, complete]
                properties:
                  scripts:
                    type: array
                    items: { type: object, required: [creator, name], additionalProperties: { type: string } }
                  next: { type: [string, "null"] }
                  complete: { type: boolean, description: False if a shard did not answer. }
        default: { $ref: "#/components/responses/Error" }
  /v1/scripts/{name}:
    parameters: [$ref: "#/components/parameters/name", $ref: "#/components/parameters/creator", $ref: "#/components/parameters/timeout"]
    put:
      operationId: deployScript
      summary: Deploy a script. Objects keep their state, and suspended handlers finish on the old code.
      parameters:
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/replaces"
        - $ref: "#/components/parameters/force"
        - name: modules
          in: query
          description: Whether to keep a live module that has not come from the creator's script of its name, or to replace it with that script. Without this, such a deploy is a `conflict`.
          schema: { enum: [keep, replace] }
      requestBody: { required: true, content: { text/plain: { schema: { type: string } } } }
      responses:
        "200": { $ref: "#/components/responses/Deployed" }
        default: { $ref: "#/components/responses/Error" }
    get:
      operationId: getScript
      summary: A script's current source.
      responses:
        "200":
          description: The source.
          content:
            application/json:
              schema:
                type: object
                required: [name, source, hash, versions, state_versions, fallback]
                properties:
                  name: { type: string }
                  source: { type: string }
                  hash: { type: string }
                  versions: { type: array, items: { type: string }, description: "The hashes of those that are kept, last deployed first." }
                  state_versions: { type: array, items: { type: integer }, description: Each of those versions' `state_version`. }
                  fallback: { type: [string, "null"], description: "Of the versions that were deployed before the current one, that which ran last." }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: deleteScript
      summary: Delete a script. Its objects keep their state and items, and answer events with `not_found`.
      parameters: [$ref: "#/components/parameters/key", $ref: "#/components/parameters/replaces"]
      responses:
        "200": { $ref: "#/components/responses/Done" }
        default: { $ref: "#/components/responses/Error" }
  /v1/scripts/{name}/rollback:
    parameters: [$ref: "#/components/parameters/name", $ref: "#/components/parameters/creator", $ref: "#/components/parameters/timeout"]
    post:
      operationId: rollBackScript
      summary: Make one of a script's kept versions the current one.
      parameters:
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/replaces"
        - $ref: "#/components/parameters/force"
        - { name: to, in: query, description: A version's hash. The default is the one that was current before., schema: { type: string, pattern: "^[0-9a-f]{8,32}$" } }
      responses:
        "200": { $ref: "#/components/responses/Deployed" }
        default: { $ref: "#/components/responses/Error" }
  /v1/batch:
    post:
      operationId: batch
      summary: Make up to 1,000 calls, which start in order and each succeed or fail alone.
      description: >-
        Each line is `{method, path, body?, key?, timeout_ms?}`, for a route that asks one object's owner once.
        Each line of the answer is `{line, status, body, key?}`, and is sent as soon as its call ends.
      parameters:
        - { name: Lanternfall-Client, in: header, description: "Any text. A holder's requests with the same text keep one client's order. A slow call then first gets a line `{line, started}`, once its owner has it.", schema: { type: string } }
        - $ref: "#/components/parameters/timeout"
      requestBody: { required: true, content: { application/jsonl: { schema: { type: string } } } }
      responses:
        "200":
          description: Every call has started. `line` counts from 1, and `status` and `body` are as its own route gives them.
          content: { application/jsonl: { schema: { type: string } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/objects:
    post:
      operationId: loadObjects
      summary: Create objects from JSON Lines. Each line is a NewObject with an id, and succeeds or fails alone.
      parameters:
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/timeout"
        - name: loaded_before
          in: query
          description: For a load in several requests under one key, the number of objects in the earlier ones.
          schema: { type: integer, minimum: 0, maximum: 4294967295, default: 0 }
        - name: round
          in: query
          description: With a key, refused lines stay refused until this rises. A round past the 16th is `limit`.
          schema: { type: integer, minimum: 1, maximum: 4294967295, default: 1 }
      requestBody: { required: true, content: { application/jsonl: { schema: { type: string } } } }
      responses:
        "200":
          description: Every line was created.
          content:
            application/json:
              schema: { type: object, required: [created], properties: { created: { type: integer } } }
        default:
          description: The first bad line's error, with what was created.
          content:
            application/json:
              schema:
                type: object
                required: [error]
                properties:
                  error: { $ref: "#/components/schemas/Error" }
                  final: { $ref: "#/components/schemas/Final" }
                  created: { type: integer }
                  failed: { type: integer }
                  lines: { type: integer, description: How many lines were read. }
                  failures:
                    type: array
                    maxItems: 1000
                    items:
                      $ref: "#/components/schemas/Error"
                      required: [line]
                      properties: { line: { type: integer }, id: { type: [string, "null"] } }
  /v1/objects/{id}:
    parameters: [$ref: "#/components/parameters/id", $ref: "#/components/parameters/timeout"]
    put:
      operationId: createObject
      summary: Create an object.
      parameters: [$ref: "#/components/parameters/key"]
      requestBody: { content: { application/json: { schema: { $ref: "#/components/schemas/NewObject" } } } }
      responses:
        "200":
          description: Created and saved.
          content:
            application/json:
              schema: { type: object, required: [id, version], properties: { id: { type: string }, version: { type: integer } } }
        default: { $ref: "#/components/responses/Error" }
    get:
      operationId: getObject
      summary: Read an object, from its owner or, with both max_age_ms and min_version, from this node's replica.
      parameters:
        - { name: max_age_ms, in: query, schema: { type: integer, minimum: 0 } }
        - { name: min_version, in: query, schema: { type: integer, minimum: 0 } }
      responses:
        "200": { description: The object., content: { application/json: { schema: { $ref: "#/components/schemas/Object" } } } }
        default: { $ref: "#/components/responses/Error" }
    patch:
      operationId: writeObject
      summary: Change fields, keys of stores and the state_version, all together. Operators can also mint and burn items.
      parameters: [$ref: "#/components/parameters/key"]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                set: { type: object, description: A null removes its field. }
                add: { type: object, additionalProperties: { type: number } }
                if_version: { type: integer }
                stay: { $ref: "#/components/schemas/StayNumber" }
                mint: { $ref: "#/components/schemas/Items" }
                burn: { $ref: "#/components/schemas/Items" }
                stores:
                  type: object
                  description: By store, and then by key. A null removes its key. A write may change 1,000 keys.
                  additionalProperties: { type: object }
                state_version: { type: integer, minimum: 1, description: It may go down. A lower one than the script's runs `_upgrade` again. }
                mint_unique:
                  type: object
                  description: A new unique item of any maker's kind, for operators only.
                  additionalProperties: false
                  required: [name]
                  properties: { name: { type: string }, properties: { type: object } }
      responses:
        "200":
          description: Saved.
          content:
            application/json:
              schema:
                type: object
                required: [version]
                properties: { version: { type: integer }, item: { type: string, description: The one that `mint_unique` has made. } }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: deleteObject
      summary: Delete an object.
      parameters: [$ref: "#/components/parameters/key"]
      responses:
        "200": { $ref: "#/components/responses/Done" }
        default: { $ref: "#/components/responses/Error" }
  /v1/objects/{id}/events/{name}:
    post:
      operationId: sendEvent
      summary: Run one of the object's handlers.
      parameters:
        - $ref: "#/components/parameters/id"
        - $ref: "#/components/parameters/name"
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/timeout"
        - { name: first_try, in: query, deprecated: true, description: Has no effect., schema: { type: boolean } }
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                avatar: { type: string }
                stay: { $ref: "#/components/schemas/StayNumber" }
                args: {}
                offer:
                  type: object
                  additionalProperties: false
                  properties:
                    give: { $ref: "#/components/schemas/Items" }
                    want: { $ref: "#/components/schemas/Items" }
                    lasts_ms:
                      type: integer
                      minimum: 1
                      maximum: 600000
                      description: The offer stands at the object for this long, for one trade by any of its handlers, and replaces the avatar's last.
      responses:
        "200":
          description: What the handler returned.
          content:
            application/json:
              schema: { type: object, required: [result, version], properties: { result: {}, version: { type: integer } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/objects/{id}/offers/{avatar}:
    delete:
      operationId: withdrawOffer
      summary: End an avatar's standing offer at an object. For game servers and operators.
      parameters:
        - $ref: "#/components/parameters/id"
        - { name: avatar, in: path, required: true, schema: { type: string } }
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: No offer stands now. `withdrawn` is true if one did, and its trade will then never happen.
          content: { application/json: { schema: { type: object, required: [withdrawn], properties: { withdrawn: { type: boolean } } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/objects/{id}/script:
    put:
      operationId: setScript
      summary: Give an object another script. It keeps its state, and the timers and watches that the script has handlers for.
      parameters: [$ref: "#/components/parameters/id", $ref: "#/components/parameters/key", $ref: "#/components/parameters/timeout"]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [script]
              properties:
                script: { type: string }
                init: { type: boolean, default: false, description: "End all timers and watches, and run the script's `_init`. An object with no state always does." }
      responses:
        "200":
          description: Saved.
          content: { application/json: { schema: { type: object, required: [version], properties: { version: { type: integer } } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/objects/{id}/key:
    get:
      operationId: makeKey
      summary: A brief idempotency key, for a change in this object's region.
      parameters: [$ref: "#/components/parameters/id", $ref: "#/components/parameters/timeout"]
      responses:
        "200":
          description: The key.
          content: { application/json: { schema: { type: object, required: [key], properties: { key: { type: string } } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/objects/{id}/keys:
    post:
      operationId: findTakenKeys
      summary: Under which of your keys a request to this object is running or has an outcome. A free key before a taken one first gets the outcome `refused`.
      parameters: [$ref: "#/components/parameters/id", $ref: "#/components/parameters/timeout"]
      requestBody:
        required: true
        content:
          application/json:
            schema: { type: object, required: [keys], properties: { keys: { type: array, maxItems: 1000, items: { type: string } } } }
            example: { keys: [order-7] }
      responses:
        "200":
          description: One answer for each key.
          content:
            application/json:
              schema: { type: object, required: [taken], properties: { taken: { type: array, items: { type: boolean } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/objects/{id}/owner:
    get:
      operationId: getOwner
      summary: The nodes that keep an object, or would if it existed.
      parameters: [$ref: "#/components/parameters/id", $ref: "#/components/parameters/timeout"]
      responses:
        "200":
          description: Node ids.
          content:
            application/json:
              schema:
                type: object
                required: [node, followers]
                properties: { node: { type: integer }, followers: { type: array, items: { type: integer } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/objects/{id}/transfers:
    get:
      operationId: listTransfers
      summary: An object's recent transfers, newest first.
      parameters:
        - $ref: "#/components/parameters/id"
        - $ref: "#/components/parameters/limit"
        - { name: supply, in: query, description: "Adds its mints and burns, as rows whose `with` is `$supply`.", schema: { type: boolean } }
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The transfers, from this object's side.
          content:
            application/json:
              schema:
                type: object
                required: [transfers]
                properties:
                  since_ms: { type: integer, description: "Rows from before this Unix time may be missing. It is 0 if none has been dropped." }
                  transfers:
                    type: array
                    items:
                      type: object
                      required: [with, gave, got, version, unix_ms]
                      properties:
                        with: { type: string }
                        gave: { $ref: "#/components/schemas/Items" }
                        got: { $ref: "#/components/schemas/Items" }
                        version: { type: integer }
                        unix_ms: { type: integer }
        default: { $ref: "#/components/responses/Error" }
  /v1/objects/{id}/failed:
    get:
      operationId: listFailed
      summary: The object's sends, timers and watches whose handlers have failed. For its creator and operators.
      parameters: [$ref: "#/components/parameters/id", $ref: "#/components/parameters/before", $ref: "#/components/parameters/timeout"]
      responses:
        "200":
          description: The latest 1,000 that have failed for good, oldest first, and the first of those that will be tried again.
          content:
            application/json:
              schema:
                type: object
                required: [failed, earlier, retrying, waiting, destroyed]
                properties:
                  failed: { type: array, items: { $ref: "#/components/schemas/Delivery" } }
                  earlier: { type: integer, description: "How many failed before those, and are kept too." }
                  retrying: { type: array, items: { $ref: "#/components/schemas/Delivery" } }
                  waiting: { type: integer, description: How many are retried or queued behind those. }
                  destroyed:
                    type: array
                    items: { type: string }
                    description: The first 1,000 ids in the same shard whose objects are gone, and under which the caller still has refused sends.
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: clearFailed
      summary: Forget all that have failed for good.
      parameters: [$ref: "#/components/parameters/id", $ref: "#/components/parameters/through", $ref: "#/components/parameters/key", $ref: "#/components/parameters/timeout"]
      responses:
        "200": { $ref: "#/components/responses/Count" }
        default: { $ref: "#/components/responses/Error" }
  /v1/objects/{id}/failed/retry:
    post:
      operationId: retryFailed
      summary: Run again all that have failed with no effect.
      parameters: [$ref: "#/components/parameters/id", $ref: "#/components/parameters/through", $ref: "#/components/parameters/key", $ref: "#/components/parameters/timeout"]
      responses:
        "200": { $ref: "#/components/responses/Count" }
        default: { $ref: "#/components/responses/Error" }
  /v1/objects/{id}/failed/{number}:
    delete:
      operationId: clearOneFailed
      summary: Forget one, even if it is still retried. Later sends then go on.
      parameters: [$ref: "#/components/parameters/id", $ref: "#/components/parameters/number", $ref: "#/components/parameters/key", $ref: "#/components/parameters/timeout"]
      responses:
        "200": { $ref: "#/components/responses/Count" }
        default: { $ref: "#/components/responses/Error" }
  /v1/objects/{id}/failed/{number}/retry:
    post:
      operationId: retryOneFailed
      summary: Run one again now, from its start, even if it had an effect.
      parameters: [$ref: "#/components/parameters/id", $ref: "#/components/parameters/number", $ref: "#/components/parameters/key", $ref: "#/components/parameters/timeout"]
      responses:
        "200": { $ref: "#/components/responses/Count" }
        default: { $ref: "#/components/responses/Error" }
  /v1/objects/{id}/stores:
    get:
      operationId: listStores
      summary: The object's stores that have any keys, and that the token may read.
      parameters: [$ref: "#/components/parameters/id", $ref: "#/components/parameters/timeout"]
      responses:
        "200":
          description: Each store's name and number of keys.
          content:
            application/json:
              schema:
                type: object
                required: [stores]
                properties:
                  stores:
                    type: array
                    items: { type: object, required: [name, count], properties: { name: { type: string }, count: { type: integer } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/objects/{id}/stores/{store}:
    get:
      operationId: listStore
      summary: A page of a store in order of key, its highest numbers, or a score's rank. A store that was never used is empty.
      parameters:
        - $ref: "#/components/parameters/id"
        - $ref: "#/components/parameters/store"
        - { name: after, in: query, description: The last page's `next`., schema: { type: string } }
        - $ref: "#/components/parameters/limit"
        - { name: top, in: query, description: In place of `after` and `limit`., schema: { type: integer, minimum: 1, maximum: 1000 } }
        - { name: skip, in: query, description: How many of the highest numbers `top` leaves out., schema: { type: integer, minimum: 0 } }
        - { name: ahead, in: query, description: "Counts the numbers above this one, in place of a list.", schema: { type: number } }
        - { name: key, in: query, description: "Alone, it asks for this key's value. It has `ahead` also count the equal numbers before this key.", schema: { type: string } }
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The entries or `ahead`, the store's number of keys, and the object's version.
          content:
            application/json:
              schema:
                type: object
                required: [version]
                oneOf: [{ required: [entries, next, count] }, { required: [ahead, count] }, { required: [value] }]
                properties:
                  value: {}
                  ahead: { type: integer }
                  entries:
                    type: array
                    items: { type: object, required: [key, value], properties: { key: { type: string }, value: {} } }
                  next: { type: [string, "null"] }
                  count: { type: integer }
                  version: { type: integer }
        default: { $ref: "#/components/responses/Error" }
  /v1/objects/{id}/stores/{store}/{key}:
    get:
      operationId: getStoreKey
      summary: One key of a store.
      parameters:
        - $ref: "#/components/parameters/id"
        - $ref: "#/components/parameters/store"
        - { name: key, in: path, required: true, schema: { type: string, maxLength: 256 } }
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: Its value, which is null if there is no such key, and the object's version.
          content:
            application/json:
              schema: { type: object, required: [value, version], properties: { value: {}, version: { type: integer } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/objects/{id}/watch:
    get:
      operationId: watchObject
      summary: Follow an object, starting with a fresh view.
      parameters: [$ref: "#/components/parameters/id", $ref: "#/components/parameters/resume", $ref: "#/components/parameters/items", $ref: "#/components/parameters/state", $ref: "#/components/parameters/timeout"]
      responses:
        "200": { $ref: "#/components/responses/Updates" }
        default: { $ref: "#/components/responses/Error" }
  /v1/watch:
    get:
      operationId: watchObjects
      summary: Follow up to 1,000 objects on one stream. They need not exist yet.
      parameters:
        - { name: ids, in: query, required: true, explode: false, schema: { type: array, items: { type: string } } }
        - $ref: "#/components/parameters/resume"
        - $ref: "#/components/parameters/items"
        - $ref: "#/components/parameters/state"
      responses:
        "200": { $ref: "#/components/responses/Updates" }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: watchManyObjects
      summary: The same, for ids that do not fit in a URL of 64 KiB.
      parameters: [$ref: "#/components/parameters/resume", $ref: "#/components/parameters/items", $ref: "#/components/parameters/state"]
      requestBody:
        required: true
        content:
          application/json:
            schema: { type: object, required: [ids], properties: { ids: { type: array, maxItems: 1000, items: { type: string } } } }
      responses:
        "200": { $ref: "#/components/responses/Updates" }
        default: { $ref: "#/components/responses/Error" }
  /v1/things:
    post:
      operationId: placeThing
      summary: Make one of an avatar's unique items into an object that the avatar owns.
      parameters: [$ref: "#/components/parameters/key", $ref: "#/components/parameters/timeout"]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [avatar, item]
              properties:
                avatar: { type: string }
                item: { type: string }
                region: { type: [string, "null"], description: "Without one, the avatar wears it." }
                state: { type: object }
                stay: { type: integer }
      responses:
        "200":
          description: Saved.
          content:
            application/json:
              schema:
                type: object
                required: [id, version]
                properties: { id: { type: string }, version: { type: integer } }
        default: { $ref: "#/components/responses/Error" }
  /v1/objects/{id}/pack:
    post:
      operationId: packThing
      summary: Give all that a thing holds to its owner, and delete it.
      parameters: [$ref: "#/components/parameters/id", $ref: "#/components/parameters/key", $ref: "#/components/parameters/timeout"]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                to: { type: string, description: Gets the items in place of the owner. Only for operators. }
                stay: { type: integer }
      responses:
        "200":
          description: The item's name, which is new if `saved` has changed.
          content:
            application/json:
              schema: { type: object, required: [item], properties: { item: { type: string } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/transfers:
    post:
      operationId: transfer
      summary: Move `give` from one object to another and `take` back, all or nothing.
      parameters: [$ref: "#/components/parameters/key", $ref: "#/components/parameters/timeout"]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [from, to]
              properties:
                from: { type: string }
                to: { type: string }
                give: { $ref: "#/components/schemas/Items" }
                take: { $ref: "#/components/schemas/Items" }
      responses:
        "200":
          description: Saved.
          content:
            application/json:
              schema:
                type: object
                required: [from_version, to_version]
                properties: { from_version: { type: integer }, to_version: { type: integer } }
        default: { $ref: "#/components/responses/Error" }
  /v1/regions/{region}/watch:
    get:
      operationId: watchRegion
      summary: Follow a region's objects on one stream. All but creators also get its avatars and their attachments.
      parameters:
        - $ref: "#/components/parameters/region"
        - $ref: "#/components/parameters/items"
        - $ref: "#/components/parameters/state"
        - { name: after, in: query, description: "`start`, or the last cursor. With a cursor, only the objects that have changed since are spawned.", schema: { type: string } }
        - { name: Last-Event-ID, in: header, description: "With `after`, a cursor here takes the place of its value.", schema: { type: string } }
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: >
            Server-sent events. `spawn` is an Object that is new to the stream, and `view` a newer version of one.
            A spawn also has `life`, a number that tells its object from an earlier one with the same id.
            `delete` is `{id}`, and `emit` is `{id, name, data, to?}`. After `synced`, which is `{region}`, every object has
            been shown and every emit will be, until a `missed` for that region.
            With `after` there are two more. `cursor` is `{cursor}`, and `unchanged` is `{ids}` of objects that need no spawn.
          content: { text/event-stream: { schema: { type: string } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/regions/{region}/objects:
    get:
      operationId: listRegion
      summary: A region's ids, in order.
      parameters:
        - $ref: "#/components/parameters/region"
        - { name: after, in: query, description: The previous page's `next`., schema: { type: string } }
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: One page. `next` is null on the last.
          content:
            application/json:
              schema:
                type: object
                required: [ids, next]
                properties: { ids: { type: array, items: { type: string } }, next: { type: [string, "null"] } }
        default: { $ref: "#/components/responses/Error" }
  /v1/avatars/{id}/region:
    parameters: [$ref: "#/components/parameters/id", $ref: "#/components/parameters/timeout"]
    get:
      operationId: getStay
      summary: Where an avatar is. Not for creators.
      responses:
        "200": { $ref: "#/components/responses/Stay" }
        default: { $ref: "#/components/responses/Error" }
    put:
      operationId: placeAvatar
      summary: Log an avatar in, hand it over or log it out. Its earlier stay ends.
      parameters: [$ref: "#/components/parameters/key"]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [region]
              properties:
                region: { type: [string, "null"], description: Null logs it out. }
                from: { type: [string, "null"], description: It is a `conflict` if the avatar is elsewhere. Null means logged out. }
                stay: { $ref: "#/components/schemas/StayNumber" }
      responses:
        "200": { $ref: "#/components/responses/Stay" }
        default: { $ref: "#/components/responses/Error" }
  /v1/regions/{region}/frames:
    post:
      operationId: sendFrame
      summary: Give a region all its avatars' positions, which are not saved, and then run events at its objects.
      description: Never resend a frame, and give it no `Idempotency-Key`. Settle an event that is in doubt by sending it alone under its key.
      parameters:
        - { name: Frame-Time, in: header, required: true, description: "When it was sent, in hex milliseconds: TIME from the region's brief key `lf1-TIME-…`, plus the time since you got that key.", schema: { type: string } }
        - $ref: "#/components/parameters/region"
        - $ref: "#/components/parameters/timeout"
        - { name: first_try, in: query, deprecated: true, description: Has no effect., schema: { type: boolean } }
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [number, positions]
              properties:
                number: { type: integer, minimum: 0, description: Rises with each frame. After a second with none it may begin anew. }
                positions: { $ref: "#/components/schemas/Positions" }
                events:
                  type: array
                  maxItems: 1000
                  items:
                    type: object
                    additionalProperties: false
                    required: [object, name]
                    properties:
                      object: { type: string, description: An object of this region. }
                      name: { type: string }
                      avatar: { type: string }
                      args: {}
                      offer: { type: object, description: As for one event. }
                      stay: { $ref: "#/components/schemas/StayNumber" }
                      key: { type: string, description: "The event's idempotency key. Without one, the node makes one and returns it beside any error." }
      responses:
        "200":
          description: Each event's outcome, in order. An event that is not valid refuses no other.
          content:
            application/json:
              schema:
                type: object
                required: [results]
                properties:
                  positions_error: { $ref: "#/components/schemas/Error", description: A `conflict` if a later frame came first. }
                  results:
                    type: array
                    items:
                      oneOf:
                        - { type: object, required: [result, version], properties: { result: {}, version: { type: integer } } }
                        - { type: object, required: [error], properties: { key: { type: string }, error: { $ref: "#/components/schemas/Error" }, final: { $ref: "#/components/schemas/Final" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/regions/{region}/frames/newest:
    get:
      operationId: getNewestFrame
      summary: The region's newest positions, or `stale` if its owner has none. For operators and the region's game server.
      parameters: [$ref: "#/components/parameters/region", $ref: "#/components/parameters/timeout"]
      responses:
        "200":
          description: The frame, and the time since it reached the owner.
          content:
            application/json:
              schema:
                type: object
                required: [number, age_ms, positions]
                properties: { number: { type: integer }, age_ms: { type: integer }, positions: { $ref: "#/components/schemas/Positions" } }
        default: { $ref: "#/components/responses/Error" }
  /v1/regions/{region}/announce:
    post:
      operationId: announce
      summary: Hint that avatars have entered a region, so that its scripts' first reads of them do not wait.
      parameters: [$ref: "#/components/parameters/region"]
      requestBody:
        required: true
        content:
          application/json:
            schema: { type: object, required: [ids], properties: { ids: { type: array, maxItems: 1000, items: { type: string } } } }
      responses:
        "200": { $ref: "#/components/responses/Done" }
        default: { $ref: "#/components/responses/Error" }
  /v1/feed:
    get:
      operationId: readFeed
      summary: A creator's kept emits, oldest first.
      parameters:
        - name: after
          in: query
          description: The last number that was read. It is `expired` if later entries have been dropped, and `conflict` if it is past the end or a restore has undone it.
          schema: { type: integer, minimum: 0 }
        - { name: creator, in: query, description: For operators., schema: { type: string } }
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: One page. `last` is the number of the feed's newest entry.
          content:
            application/json:
              schema:
                type: object
                required: [entries, last]
                properties:
                  last: { type: integer }
                  entries:
                    type: array
                    items:
                      type: object
                      required: [number, id, name, data, unix_ms, key]
                      properties:
                        number: { type: integer }
                        id: { type: string }
                        name: { type: string }
                        unix_ms: { type: integer }
                        key: { type: string, description: An emit that comes again after a restore has the same one. }
        default: { $ref: "#/components/responses/Error" }
  /v1/logs:
    get:
      operationId: getLogs
      summary: The newest prints and errors of the caller's scripts, from all nodes, oldest first.
      parameters:
        - { name: after, in: query, description: An earlier answer's cursor. Gives the lines that follow it., schema: { type: string } }
        - $ref: "#/components/parameters/creator"
        - $ref: "#/components/parameters/script"
        - $ref: "#/components/parameters/object"
        - $ref: "#/components/parameters/since"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: The lines, and the nodes that did not answer.
          content:
            application/json:
              schema:
                type: object
                required: [lines, cursor, unreachable]
                properties:
                  cursor: { type: string }
                  missed: { type: boolean, description: "Lines past `after` may be gone, since a node has restarted or dropped them." }
                  lines: { type: array, items: { $ref: "#/components/schemas/LogLine" } }
                  unreachable: { type: array, items: { type: integer } }
        default: { $ref: "#/components/responses/Error" }
  /v1/logs/watch:
    get:
      operationId: watchLogs
      summary: The same lines, and then new ones as they come.
      parameters:
        - $ref: "#/components/parameters/creator"
        - $ref: "#/components/parameters/script"
        - $ref: "#/components/parameters/object"
        - $ref: "#/components/parameters/since"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: Server-sent events. Each `line` is a LogLine, and `missed` says that some may have been dropped unread. `unreachable` has the `nodes` that have stopped answering.
          content: { text/event-stream: { schema: { type: string } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/usage:
    get:
      operationId: getUsage
      summary: What each of the caller's scripts has used, summed over the nodes since each started.
      parameters: [$ref: "#/components/parameters/creator"]
      responses:
        "200":
          description: The sums, and the nodes that did not answer.
          content:
            application/json:
              schema:
                type: object
                required: [scripts, unreachable]
                properties:
                  scripts:
                    type: array
                    items:
                      type: object
                      required: [creator, script, handlers, suspensions, errors, cpu_ns]
                      properties: { creator: { type: string }, script: { type: string } }
                      additionalProperties: { type: integer }
                  unreachable: { type: array, items: { type: integer } }
        default: { $ref: "#/components/responses/Error" }
  /v1/top:
    get:
      operationId: getTop
      summary: The objects or creators that have lately cost most, in handlers, messages and logging. A creator gets only its own.
      parameters:
        - { name: by, in: query, description: "`queue` ranks objects by `queued_ms`.", schema: { enum: [object, creator, queue], default: object } }
        - { name: seconds, in: query, description: How far back to look., schema: { type: integer, minimum: 1, maximum: 60, default: 60 } }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 1000, default: 20 } }
        - $ref: "#/components/parameters/creator"
      responses:
        "200":
          description: The costliest first, and the nodes that did not answer.
          content:
            application/json:
              schema:
                type: object
                required: [rows, seconds, total_cpu_ms, unreachable]
                properties:
                  rows: { type: array, items: { $ref: "#/components/schemas/TopRow" } }
                  seconds: { type: integer }
                  total_cpu_ms: { type: number, description: "Of all rows, also those past the limit." }
                  unreachable: { type: array, items: { type: integer } }
        default: { $ref: "#/components/responses/Error" }
  /v1/traces:
    get:
      operationId: getTraces
      summary: The newest events whose handlers failed, or took 100 ms apart from sleeps. A creator gets only its own.
      parameters:
        - $ref: "#/components/parameters/creator"
        - $ref: "#/components/parameters/script"
        - $ref: "#/components/parameters/object"
        - { name: handler, in: query, schema: { type: string } }
        - { name: avatar, in: query, schema: { type: string } }
        - { name: failed, in: query, description: "Only those that failed, or only those that did not.", schema: { type: boolean } }
        - { name: until_ms, in: query, description: Only those that had ended by this Unix time., schema: { type: integer } }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 100, default: 20 } }
      responses:
        "200":
          description: The newest first, and the nodes that did not answer.
          content:
            application/json:
              schema:
                type: object
                required: [traces, unreachable]
                properties:
                  traces: { type: array, items: { $ref: "#/components/schemas/Trace" } }
                  unreachable: { type: array, items: { type: integer } }
        default: { $ref: "#/components/responses/Error" }
  /v1/tokens:
    get:
      operationId: listTokens
      summary: The live tokens, without their secrets. Operators only.
      parameters:
        - { name: after, in: query, description: An earlier answer's `next`., schema: { type: string } }
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: A page of tokens.
          content:
            application/json:
              schema:
                type: object
                required: [tokens, next, signer]
                properties:
                  signer: { type: string, description: Names the cluster's credentials. }
                  next: { type: [string, "null"] }
                  tokens:
                    type: array
                    items:
                      $ref: "#/components/schemas/Holder"
                      required: [id, made_by, unix_ms]
                      properties: { id: { type: string }, made_by: { type: [string, "null"] }, unix_ms: { type: [integer, "null"] } }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: issueToken
      summary: Make a token. Operators only.
      parameters: [$ref: "#/components/parameters/key", $ref: "#/components/parameters/timeout"]
      requestBody: { required: true, content: { application/json: { schema: { $ref: "#/components/schemas/Holder" } } } }
      responses:
        "200": { $ref: "#/components/responses/Token" }
        default: { $ref: "#/components/responses/Error" }
  /v1/tokens/{id}:
    delete:
      operationId: revokeToken
      summary: Revoke a token and all that were made with it, short of the caller's own. Operators only.
      parameters: [$ref: "#/components/parameters/token", $ref: "#/components/parameters/key", $ref: "#/components/parameters/timeout"]
      responses:
        "200":
          description: The ids of the tokens that have ended. An id that no listed live token had is left out, though it is refused from now on.
          content:
            application/json:
              schema: { type: object, required: [revoked], properties: { revoked: { type: array, items: { type: string } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/tokens/{id}/rotate:
    post:
      operationId: rotateToken
      summary: Replace a token with a new one for the same holder. The tokens that it made keep working. Operators only.
      parameters: [$ref: "#/components/parameters/token", $ref: "#/components/parameters/key", $ref: "#/components/parameters/timeout"]
      requestBody:
        description: Needed only for a token that is not listed.
        content: { application/json: { schema: { $ref: "#/components/schemas/Holder" } } }
      responses:
        "200": { $ref: "#/components/responses/Token" }
        default: { $ref: "#/components/responses/Error" }
  /v1/creators:
    get:
      operationId: listSuspended
      summary: The suspended creators, in order. Operators only.
      parameters:
        - { name: after, in: query, description: The previous page's `next`., schema: { type: string } }
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: One page. `next` is null on the last.
          content:
            application/json:
              schema:
                type: object
                required: [suspended, next]
                properties: { suspended: { type: array, items: { type: string } }, next: { type: [string, "null"] } }
        default: { $ref: "#/components/responses/Error" }
  /v1/creators/{name}:
    put:
      operationId: setSuspended
      summary: Suspend or resume a creator. Operators only.
      parameters:
        - { name: name, in: path, required: true, schema: { type: string } }
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/timeout"
      requestBody:
        required: true
        content: { application/json: { schema: { type: object, required: [suspended], properties: { suspended: { type: boolean } } } } }
      responses:
        "200":
          description: Most nodes have saved it.
          content:
            application/json:
              schema: { type: object, required: [name, suspended], properties: { name: { type: string }, suspended: { type: boolean } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/regions/{region}/evict:
    post:
      operationId: evict
      summary: Delete up to 1,000 of a creator's objects in a region, and move their items. Operators only. Safe to repeat.
      parameters:
        - { name: region, in: path, required: true, schema: { type: string } }
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/timeout"
      requestBody:
        required: true
        content:
          application/json:
            schema: { type: object, required: [creator, to], properties: { creator: { type: string }, to: { type: string } } }
      responses:
        "200":
          description: The region is clear only if `found` is 0. `reason` says why an object was left, if one was.
          content:
            application/json:
              schema: { type: object, required: [found, evicted], properties: { found: { type: integer }, evicted: { type: integer }, reason: { type: [string, "null"] } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/creators/{name}/objects:
    get:
      operationId: listObjectsOf
      summary: The ids of a creator's objects, region by region. For that creator and operators.
      parameters:
        - { name: name, in: path, required: true, schema: { type: string } }
        - { name: after, in: query, description: The previous page's `next`., schema: { type: string } }
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: One page, of fewer than 2,000 ids. It may be empty, and `next` is null only on the last.
          content:
            application/json:
              schema:
                type: object
                required: [ids, next]
                properties: { ids: { type: array, items: { type: string } }, next: { type: [string, "null"] } }
        default: { $ref: "#/components/responses/Error" }
  /v1/whoami:
    get:
      operationId: whoAmI
      summary: What the caller's token says.
      responses:
        "200":
          description: Its holder and id.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Holder", required: [id], properties: { id: { type: string } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/nodes:
    get:
      operationId: listNodes
      summary: The id of the node that answers, and every node's address.
      responses:
        "200":
          description: The nodes, up or not.
          content:
            application/json:
              schema:
                type: object
                required: [node, nodes]
                properties:
                  node: { type: integer }
                  world: { type: [integer, "null"], description: The number of the node's world. }
                  nodes:
                    type: array
                    items: { type: object, required: [id, http], properties: { id: { type: integer }, http: { type: string }, address: { type: string } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/cluster:
    get:
      operationId: getCluster
      summary: Every node, with its load if it is up. Operators only.
      responses:
        "200":
          description: The cluster as this node sees it.
          content:
            application/json:
              schema:
                type: object
                required: [nodes, machines, shards, waiting, map_version]
                properties:
                  nodes: { type: array, items: { $ref: "#/components/schemas/Node" } }
                  machines:
                    type: array
                    description: The slowest first, and last those that are down.
                    items:
                      type: object
                      required: [address, nodes, nodes_up, delay_ms, owned, homed]
                      properties:
                        address: { type: string, description: Its switch's. }
                        nodes: { type: integer }
                        nodes_up: { type: integer }
                        delay_ms: { type: [number, "null"], description: That of its middle node. }
                        sickness: { type: [string, "null"], description: That of its first sick node. }
                        owned: { type: integer, description: Shards. }
                        homed: { type: integer, description: How many it owns when it is up and keeps pace. }
                  shards: { type: integer }
                  waiting:
                    type: array
                    description: The shards that cannot serve, because two or more of their members are down.
                    items:
                      type: object
                      required: [shard, down]
                      properties: { shard: { type: integer }, down: { type: array, items: { type: integer } } }
                  doubled:
                    type: array
                    description: The shards with two copies on one machine, in a cluster of four machines or more.
                    items:
                      type: object
                      required: [shard, machine]
                      properties: { shard: { type: integer }, machine: { type: string } }
                  vital_zones:
                    type: object
                    description: How many shards would stop without each of these zones, in a cluster of three zones or more.
                    additionalProperties: { type: integer }
                  bare_names:
                    type: object
                    description: Creators' objects that an earlier release made with bare names, in the shards that are served.
                    required: [count, first]
                    properties: { count: { type: integer }, first: { type: array, maxItems: 100, items: { type: string } } }
                  awaited:
                    type: array
                    description: The nodes without which some shards are not served.
                    items:
                      type: object
                      required: [node, up, shards, at_stake]
                      properties:
                        node: { type: integer }
                        up: { type: boolean }
                        shards: { type: array, items: { type: integer } }
                        at_stake:
                          type: array
                          description: Those shards in which another member's disk is known to have gone back.
                          items: { type: integer }
                        beyond_rescue:
                          type: array
                          description: Those shards that could never be rebuilt if all their absent nodes were declared lost.
                          items: { type: integer }
                        moved:
                          type: array
                          description: Members of those shards that have started on another machine or folder, which this node must hear of.
                          items: { type: integer }
                        obstacle:
                          type: string
                          enum: [too_few_nodes, earlier_word]
                          description: Why no node can be declared lost now.
                  ended:
                    type: array
                    description: The shards that have lost three copies, and cannot be rebuilt from the disks in use.
                    items: { type: integer }
                  placement:
                    type: object
                    required: [hot_regions, large_regions, nodes_at_bound, shards_max, moves]
                    properties:
                      hot_regions:
                        type: array
                        description: The regions that are too hot for one core. Each amount is a percentage of a core.
                        items: { $ref: "#/components/schemas/RegionLoad" }
                      large_regions:
                        type: array
                        description: The regions with over half of a shard's budget. Each amount is in bytes.
                        items: { $ref: "#/components/schemas/RegionLoad" }
                      nodes_at_bound:
                        type: array
                        description: The nodes that are home to `shards_max` shards, so that those split no further.
                        items: { type: integer }
                      shards_max: { type: integer }
                      moves: { type: array, description: Newest first., items: { $ref: "#/components/schemas/Move" } }
                      failovers: { type: array, description: The same for takeovers alone., items: { $ref: "#/components/schemas/Move" } }
                  map_version: { type: integer }
        default: { $ref: "#/components/responses/Error" }
  /v1/cluster/shards:
    get:
      operationId: listShards
      summary: Every shard, with its owner and what it costs. Operators only.
      responses:
        "200":
          description: The shards, in the order of their slots.
          content:
            application/json:
              schema:
                type: object
                required: [shards]
                properties:
                  shards:
                    type: array
                    items:
                      type: object
                      required: [shard, first_slot, last_slot, home, members, owner, load, last_move]
                      properties:
                        shard: { type: integer }
                        first_slot: { type: integer }
                        last_slot: { type: integer }
                        home: { type: integer, description: The node that owns it unless it is lent. }
                        members: { type: array, description: "The preferred owner, and then its heirs.", items: { type: integer } }
                        owner: { type: [integer, "null"], description: It is null if no node that answered owns the shard. }
                        load:
                          type: [object, "null"]
                          required: [shard, cpu_percent, bytes, objects, hottest, largest]
                          properties:
                            shard: { type: integer }
                            cpu_percent: { type: [number, "null"], description: Of a core. A new owner does not know it yet. }
                            bytes: { type: integer }
                            objects: { type: integer }
                            hottest: { type: array, items: { $ref: "#/components/schemas/RegionShare" } }
                            largest:
                              type: array
                              description: It is empty until the shard is nearly large enough to split.
                              items: { $ref: "#/components/schemas/RegionShare" }
                        last_move: { oneOf: [{ $ref: "#/components/schemas/Move" }, { type: "null" }] }
        default: { $ref: "#/components/responses/Error" }
  /v1/cluster/found:
    post:
      operationId: foundWorld
      summary: One step of `lanternfall found`. Repeat it at one node, with the same number, until the stage is `founded`. Operators only.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [world]
              properties:
                world: { type: integer, minimum: 2, maximum: 2147483647, description: A random id for the world. }
      responses:
        "200":
          description: How far the founding has come.
          content:
            application/json:
              schema:
                type: object
                required: [stage, world, nodes, missing]
                properties:
                  stage: { enum: [blank, unnamed, founded] }
                  world: { type: integer, description: Another than the one proposed if the world existed. }
                  nodes: { type: integer }
                  missing: { type: array, items: { type: integer }, description: "The nodes that have not answered, or in a world are not ready." }
        default: { $ref: "#/components/responses/Error" }
  /v1/cluster/upgrade:
    get:
      operationId: getUpgrade
      summary: The format in use, and the build of each node and switch. Operators only.
      responses:
        "200": { $ref: "#/components/responses/Upgrade" }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: finishUpgrade
      summary: Put the world in the newest format, for good. Safe to repeat. Operators only.
      description: It is a `conflict`, and changes nothing, while any node is old or absent, or while handlers of a stored script would fail afterwards.
      parameters:
        - $ref: "#/components/parameters/timeout"
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                force: { type: boolean, description: Has no effect. }
      responses:
        "200": { $ref: "#/components/responses/Upgrade" }
        default: { $ref: "#/components/responses/Error" }
  /v1/cluster/upgrade/scripts:
    get:
      operationId: listBarredScripts
      summary: The stored scripts with a handler that fails once the upgrade is finished, because a deploy would refuse it. Operators only.
      description: Each request checks one page of the world's scripts, so an answer can be empty and still have a `next`.
      parameters:
        - { name: part, in: query, description: "As in `2/8`. It checks only that share of the scripts, so that several nodes can work side by side.", schema: { type: string } }
        - { name: after, in: query, description: The `next` of an earlier answer., schema: { type: string } }
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The scripts, and where to go on.
          content:
            application/json:
              schema:
                type: object
                required: [scripts, next]
                properties:
                  checked: { type: integer, description: How many scripts this request has checked. }
                  scripts:
                    type: array
                    items:
                      type: object
                      required: [creator, name, problems]
                      properties:
                        creator: { type: string }
                        name: { type: string }
                        problems: { type: array, items: { type: string } }
                  next: { type: [string, "null"] }
        default: { $ref: "#/components/responses/Error" }
  /v1/cluster/nodes/{node}/lost:
    post:
      operationId: declareNodeLost
      summary: Bar a node's disk for good, so that the shards which wait for it go on. It needs no directory. Operators only.
      description: It is answered once over half of the nodes have saved the bar.
      parameters:
        - $ref: "#/components/parameters/nodes"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200": { $ref: "#/components/responses/Done" }
        default: { $ref: "#/components/responses/Error" }
  /v1/cluster/nodes/{node}/drain:
    post:
      operationId: drainNode
      summary: Start moving a node's copies elsewhere. It leaves /v1/cluster when it has none. Operators only.
      parameters:
        - { name: node, in: path, required: true, schema: { type: integer } }
        - $ref: "#/components/parameters/timeout"
      responses:
        "200": { $ref: "#/components/responses/Done" }
        default: { $ref: "#/components/responses/Error" }
  /metrics:
    get:
      operationId: getMetrics
      summary: This node's metrics. Needs a metrics token or an operator's.
      responses:
        "200": { description: Prometheus text., content: { text/plain: { schema: { type: string } } } }
        default: { $ref: "#/components/responses/Error" }
  /healthz:
    get:
      operationId: getHealth
      summary: Whether this node's core is running.
      security: []
      responses:
        "200": { $ref: "#/components/responses/Done" }
        default: { $ref: "#/components/responses/Error" }
  /servingz:
    get:
      operationId: getService
      summary: Whether a load balancer should send callers to this node.
      security: []
      responses:
        "200": { $ref: "#/components/responses/Done" }
        default: { $ref: "#/components/responses/Error" }
  /readyz:
    get:
      operationId: getReadiness
      summary: Whether this node has caught up, and all of its shards have owners.
      description: After a start it also waits, for 10 s at most, until the node has taken its own shards back.
      security: []
      responses:
        "200":
          description: It is ready.
          content:
            application/json:
              schema:
                type: object
                properties:
                  restoring: { const: true, description: Only while a restore has not finished with one of its shards. }
        default: { $ref: "#/components/responses/Error" }
components:
  securitySchemes:
    token: { type: http, scheme: bearer }
  parameters:
    nodes: { name: node, in: path, required: true, description: "One id, or several as in `4,5`. The request applies to all or to none.", schema: { type: string, pattern: "^[0-9]+(,[0-9]+)*$" } }
    store: { name: store, in: path, required: true, description: A name that begins with `_` is private to the object's creator., schema: { type: string } }
    id: { name: id, in: path, required: true, description: "`region:name` or `name`.", schema: { type: string, maxLength: 128 } }
    name: { name: name, in: path, required: true, schema: { type: string, maxLength: 64 } }
    force: { name: force, in: query, description: "Go to that version even if it would close objects, as a lower `state_version` does. Otherwise the answer is `conflict`.", schema: { type: boolean } }
    replaces: { name: replaces, in: query, description: "The hash that must be current, or `none` for a new script. Otherwise the answer is `conflict`.", schema: { type: string, pattern: "^([0-9a-f]{8,32}|none)$" } }
    before: { name: before, in: query, description: Only failures with lower numbers., schema: { type: integer } }
    through: { name: through, in: query, description: Only failures up to this number., schema: { type: integer } }
    number: { name: number, in: path, required: true, schema: { type: integer } }
    region: { name: region, in: path, required: true, schema: { type: string } }
    token: { name: id, in: path, required: true, schema: { type: string, pattern: "^([0-9a-f]{16}|unlisted)$" } }
    items:
      name: items
      in: query
      description: "With `changed`, a `view` may have `changed_items` in place of `items`. Those are the counts that differ from the object's last view on this connection, with 0 for what has gone, and its `properties` are only theirs."
      schema: { enum: [all, changed], default: all }
    state:
      name: state
      in: query
      description: "With `changed`, a `view` may have `changed_fields` in place of `state`. Those are the top-level fields that differ from the object's last view on this connection, and `removed_fields` lists any that have gone."
      schema: { enum: [all, changed], default: all }
    resume: { name: Last-Event-ID, in: header, description: "Any value says that this is a reconnection, so each object gets `missed`.", schema: { type: string } }
    key:
      name: Idempotency-Key
      in: header
      description: Any string, remembered for 24 hours. Without one, the node makes one and returns it in this header, unless an event succeeds and changes nothing.
      schema: { type: string }
    timeout: { name: timeout_ms, in: query, schema: { type: integer, minimum: 1, maximum: 60000, default: 5000 } }
    limit: { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 1000 } }
    creator: { name: creator, in: query, description: Lets an operator name a creator., schema: { type: string } }
    script: { name: script, in: query, schema: { type: string } }
    object: { name: object, in: query, schema: { type: string } }
    since: { name: since_ms, in: query, description: Unix time., schema: { type: integer } }
  responses:
    Done: { description: Done., content: { application/json: { schema: { type: object, maxProperties: 0 } } } }
    Upgrade:
      description: How far a rolling upgrade has come.
      content:
        application/json:
          schema:
            type: object
            required: [format, newest_format, nodes, old, absent]
            properties:
              format: { type: integer, description: The one that the world is in. }
              newest_format: { type: integer, description: The newest that any node or switch speaks. }
              nodes:
                type: array
                items:
                  type: object
                  required: [id, format, build, switch]
                  properties:
                    id: { type: integer }
                    format: { type: integer, description: The one that it writes. }
                    build: { $ref: "#/components/schemas/Build" }
                    switch: { $ref: "#/components/schemas/Build" }
              old: { type: array, items: { type: integer }, description: "The nodes that do not speak the newest format, or whose switches do not." }
              absent: { type: array, items: { type: integer } }
    Token:
      description: The token, and an id that names it without giving it away.
      content:
        application/json:
          schema: { type: object, required: [token, id], properties: { token: { type: string }, id: { type: string } } }
    Stay:
      description: Where the avatar is. Both are null while it is logged out.
      content:
        application/json:
          schema: { type: object, required: [region, stay], properties: { region: { type: [string, "null"] }, stay: { type: [integer, "null"] } } }
    Deployed:
      description: Saved.
      content:
        application/json:
          schema: { type: object, required: [name, hash], properties: { name: { type: string }, hash: { type: string } } }
    Updates:
      description: >
        Server-sent events. `view` is an Object, or `{id, version, deleted: true}`. `emit` is `{id, name, data}`.
        `missed` is `{id}`, and says that some emits may have been lost.
      content: { text/event-stream: { schema: { type: string } } }
    Count:
      description: Saved. It says how many entries this was done to, up to 10,000. For the rest, pass `last` as `through` until the count is 0.
      content:
        application/json:
          schema: { type: object, required: [count], properties: { count: { type: integer }, last: { type: integer } } }
    Error:
      description: Any failure.
      headers: { Retry-After: { description: "Seconds, with 429 and 503.", schema: { type: integer } } }
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            required: [error]
            properties: { error: { $ref: "#/components/schemas/Error" }, final: { $ref: "#/components/schemas/Final" } }
  schemas:
    Final:
      const: true
      description: The error is the outcome of every try of this request under its key. Without it, the error speaks only for this try.
    Error:
      type: object
      required: [code, message]
      properties:
        code:
          enum: [invalid, denied, not_found, exists, conflict, insufficient, expired, limit, script_error, overloaded, refused, stale, timeout, partial]
        message: { type: string }
        had_effect:
          const: true
          description: The handler had an effect before it failed, and that stands. Absent otherwise.
        cause:
          description: "`kept` if a key keeps this transient code as the outcome, `revoked` for a dead token or a suspended creator's, `suspended` from such a creator's object, `other_world` from a node of another world than the request names, or `cut_off` from a node that cannot hear the others. Ignore any other value."
    Items: { type: object, additionalProperties: { type: integer, minimum: 0, maximum: 9007199254740991 } }
    Delivery:
      type: object
      required: [number, stage, kind, source, creator, handler, args, tries, error, unix_ms, had_effect, gives_up_ms]
      properties:
        number: { type: integer }
        stage: { enum: [failed, retrying] }
        kind: { enum: [send, refused_send, timer, watch, event, call] }
        source: { type: string, description: "The sender, the receiver that refused, the timer's name, the watched object, the event's avatar if it has one, or the caller." }
        creator: { type: string, description: "Of the script that sent, set, watched or called. For an event it is the object's." }
        handler: { type: string }
        args: {}
        tries: { type: integer }
        error: { $ref: "#/components/schemas/Error" }
        unix_ms: { type: integer, description: When it last failed. }
        had_effect: { type: boolean, description: "Its earlier turns stand, so running it again repeats them." }
        gives_up_ms: { type: integer, description: For how much longer it is retried. }
    Holder:
      type: object
      required: [role, name]
      properties:
        role: { enum: [operator, game, creator, metrics, login] }
        name: { type: string }
        regions:
          type: array
          minItems: 1
          items: { type: string }
          description: A game token then reaches only these regions, their avatars and those avatars' attachments. A creator's token makes objects only there. Each is a name, or a prefix and `*`.
    Positions:
      type: object
      maxProperties: 5000
      description: Each avatar's x, y and z, as 32-bit floats.
      additionalProperties: { type: array, minItems: 3, maxItems: 3, items: { type: number } }
    StayNumber:
      type: integer
      description: >
        The stay in which the caller has the avatar. A token with regions must give it with each write of an avatar,
        event at an avatar or attachment, offer and handover. With an offer it is that of the avatar who offers.
    NewObject:
      type: object
      additionalProperties: false
      properties:
        id: { type: string }
        script: { type: string }
        state: { type: object }
        items: { $ref: "#/components/schemas/Items" }
        creator: { type: string }
    Object:
      type: object
      additionalProperties: false
      required: [id, script, creator, state, items, version, age_ms]
      properties:
        id: { type: string }
        script: { type: [string, "null"] }
        creator: { type: string }
        owner: { type: string, description: The avatar of a thing. Other objects have none. }
        state: { type: object, description: Fields that start with _ are shown only to the creator and operators. }
        items: { $ref: "#/components/schemas/Items" }
        properties: { type: object, additionalProperties: { type: object }, description: "Those of each unique item, if there is any." }
        version: { type: integer }
        age_ms: { type: integer }
    LogLine:
      type: object
      required: [node, seq, unix_ms, creator, script, object, is_error, text]
      properties:
        node: { type: integer }
        seq: { type: integer, description: Rises with each line of one node. }
        unix_ms: { type: integer }
        creator: { type: string }
        script: { type: string }
        object: { type: string }
        is_error: { type: boolean }
        text: { type: string }
        handler: { type: string, description: Only a handler's failure has it. }
        stack: { $ref: "#/components/schemas/Stack" }
    Build:
      type: object
      required: [version, commit, formats]
      properties:
        version: { type: string }
        commit: { type: string }
        formats: { type: object, required: [oldest, newest], properties: { oldest: { type: integer }, newest: { type: integer } } }
    Stack: { type: array, maxItems: 12, description: "Innermost first, as `door:12 in touch`.", items: { type: string } }
    TopRow:
      type: object
      description: Totals over the seconds asked for, estimated from a sample. Among creators, a request to another's object counts for the sender, apart from its script.
      required: [creator, object, cpu_ms, script_ms, turns, messages, logged_bytes, queued_ms]
      properties:
        creator: { type: string }
        object: { type: [string, "null"] }
        cpu_ms: { type: number, description: "On all servers. It is priced from counts, as on a busy cluster, and not timed." }
        script_ms: { type: number, description: The part that ran Luau. }
        turns: { type: integer, description: "Requests, timers, watches, and handlers' later turns." }
        messages: { type: integer, description: "Sends, writes, calls, trades' messages, emits, and reads that ask another shard." }
        logged_bytes: { type: integer }
        queued_ms: { type: integer, description: How long all requests together have waited for the object's other handlers. }
    Trace:
      type: object
      required: [node, unix_ms, creator, script, object, handler, avatar, sender, args, args_omitted, error, took_ms, script_ms, stack, waits, waits_omitted, inherited, skipped]
      properties:
        node: { type: integer }
        unix_ms: { type: integer, description: When it ended. }
        creator: { type: string }
        script: { type: string }
        object: { type: string }
        handler: { type: string }
        avatar: { type: [string, "null"] }
        sender: { type: [string, "null"], description: The object that sent or called it. }
        args: {}
        args_omitted: { enum: [null, large, private], description: "They were over 2 KiB; or another creator sent them, and only operators see those." }
        error: { oneOf: [{ type: "null" }, $ref: "#/components/schemas/Error"] }
        took_ms: { type: number, description: From its arrival at the owner to its handler's end. Saving the last turn is not in it. }
        script_ms: { type: number }
        stack: { $ref: "#/components/schemas/Stack", description: "Of the failure, or else of a long wait. It may be empty." }
        waits:
          type: array
          maxItems: 32
          items:
            type: object
            required: [kind, target, handler, other_targets, start_ms, took_ms]
            properties:
              kind:
                enum: [read, write, call, trade, lock, sleep, queue, rivals, order, upgrade, memory, retry]
                description: "The last six wait for the first turn, other handlers of the object, the sender's earlier requests, new code, room in the shard, and the next try after an outage."
              target: { type: [string, "null"], description: "An object, or a lock's name." }
              handler: { type: [string, "null"], description: The one that was called. }
              other_targets: { type: integer, description: How many more objects the same read or trade named. }
              start_ms: { type: number }
              took_ms: { type: number, description: Until the handler went on. }
        waits_omitted: { type: integer, description: "Sleeps go first, and then the shortest." }
        inherited: { type: boolean, description: "It began under an earlier owner, and the times count from the takeover." }
        skipped: { type: integer, description: "A node traces 50 failures and 50 slow events of each handler in a second. This many got no trace before this one." }
    RegionLoad:
      type: object
      required: [region, shard, node, amount]
      properties:
        region: { type: string }
        shard: { type: integer }
        node: { type: integer }
        amount: { type: integer }
    RegionShare:
      type: object
      required: [region, percent]
      properties:
        region: { type: string }
        percent: { type: integer, description: Of its shard's CPU or bytes. }
    Move:
      type: object
      required: [unix_ms, shard, step, why]
      properties:
        unix_ms: { type: integer }
        shard: { type: integer }
        step: { enum: [split, loan, return, move, takeover] }
        why: { type: string }
    Node:
      type: object
      description: Counts are totals since the node started.
      required: [id, up, draining, replaced, http, address, machine, zone, cell]
      properties:
        id: { type: integer }
        up: { type: boolean }
        waiting: { type: integer, description: How many of the waiting shards it is a member of. }
        draining: { type: boolean }
        replaced: { type: boolean, description: It has been down so long that its copies are rebuilt elsewhere. }
        http: { type: string }
        address: { type: string }
        machine: { type: string }
        zone: { type: string }
        cell: { type: integer }
        build: { $ref: "#/components/schemas/Build" }
        ready: { type: boolean }
        why_unready: { type: [string, "null"] }
        has_generation_counter: { type: boolean, description: Its hypervisor says when its guest is loaded from a snapshot. }
        owned: { type: integer, description: Shards. }
        delay_ms: { type: number, description: How long work has lately waited for a core. }
        sickness: { type: [string, "null"], description: "How it is clearly slower than its partners, if it is." }
        objects: { type: integer, description: With the scripts that its shards keep }
        archive_age_s: { type: [number, "null"], description: How old the archive's newest moment that can be restored is. }
        restoring: { type: boolean, description: A restore has not finished with one of its shards. }
        operators_share_percent: { type: integer, description: "What avatars and the operators' other objects have of their room, in its fullest shard." }
        data_percent: { type: integer, description: What its own shards have of the data that it may hold. }
        requests: { type: integer }
        overloaded: { type: integer }
        handlers_run: { type: integer }
        takeovers: { type: integer }
        last_takeover_unix_ms: { type: [integer, "null"] }
        replica_hits: { type: integer }
        replica_misses: { type: integer }
        cpu_s: { type: number }
        memory_bytes: { type: [integer, "null"] }
        p50_ms: { type: [number, "null"], description: Of this node's recent HTTP requests. }
        p99_ms: { type: [number, "null"] }
