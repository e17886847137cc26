-- Types of the Lanternfall script API, for luau-lsp. Times are in milliseconds.

export type Items = { [string]: number }
export type State = { [string]: any }

export type ErrorCode =
    "invalid" | "denied" | "not_found" | "exists" | "conflict" | "insufficient" | "expired"
    | "limit" | "script_error" | "overloaded" | "refused" | "stale" | "timeout" | "partial"

--- What a failed call raises. `had_effect` is true if the handler that was called failed after an effect, which stands.
export type WorldError = { code: ErrorCode, message: string, had_effect: boolean? }

--- Consent to one trade that takes at most `give` and hands over at least `want`.
export type Offer = { give: Items?, want: Items? }

--- An offer that stands at this object until the Unix time `ends_ms`, for one trade by any handler.
export type StandingOffer = { give: Items, want: Items, ends_ms: number }

--- What a trade gives to one party, and takes from it.
export type Leg = { with: string, give: Items?, take: Items? }
-- With a union here, the checker would take a list's first leg for the shape of all.
--- One leg, or a list of up to eight. Give this type to a list that you build.
export type Trade = { with: string?, give: Items?, take: Items?, [number]: Leg }

--- Another object, as it was at most `age_ms` ago.
export type View = { id: string, creator: string, owner: string?, state: State, version: number, age_ms: number }

--- Who made an item, and what it was minted with. A counted item's `properties` are empty.
export type Item = { creator: string, properties: State }

--- A handler's first argument. Only a thing has an `owner`, which is its avatar.
export type Self = { id: string, creator: string, owner: string?, version: number, state: State }

--- A handler's second argument.
export type Event = {
    name: string,
    args: any,
    offer: Offer?,
    avatar: string?,
    from: string?,
    from_creator: string?,
    client: { role: string, name: string }?,
    view: View?,
}

--- The event of a handler that only an avatar's actions are meant to reach.
export type AvatarEvent = Event & { avatar: string }

--- The event of a handler that `world.watch` names.
export type WatchEvent = Event & { view: View }

--- An avatar that `world.near` has found.
export type Nearby = { id: string, position: vector }

--- The `args` of a handler that `world.sense` names.
export type SensorReport = { entered: { string }, left: { string } }

export type ReadOptions = { timeout_ms: number?, max_age_ms: number?, fresh: boolean? }
export type TimerOptions = { id: (string | number)? }
--- `hold = true` keeps other handlers out during the wait. `hold = false` lets them in, whatever the handler changes later.
export type HoldOptions = { hold: boolean? }
export type Change = { set: State?, add: { [string]: number }?, if_version: number? }

export type StoreEntry = { key: string, value: any }

--- One of this object's keyed collections. A table from `get` is live, so an edit to it is saved.
export type Store = {
    get: (self: Store, key: string) -> any,
    set: (self: Store, key: string, value: any) -> (),
    count: (self: Store) -> number,
    page: (self: Store, opts: { after: string?, limit: number? }?) -> { StoreEntry },
    top: (self: Store, n: number, skip: number?) -> { StoreEntry },
    --- Counts the higher numbers, and with `key` also the equal ones that `top` lists before it.
    ahead: (self: Store, score: number, key: string?) -> number,
}

declare world: {
    read: (id: string, opts: ReadOptions?) -> View,
    read_all: (ids: { string }, opts: ReadOptions?) -> { View },
    count: (id: string, item: string, opts: ReadOptions?) -> (number, number, number),
    items: (id: string, opts: ReadOptions?) -> (Items, number, number),
    item: (id: string, item: string, opts: ReadOptions?) -> (Item?, number, number),
    mint: (name: string, opts: { count: number?, properties: State? }?) -> string,
    burn: (item: string, count: number?) -> (),
    all: (branches: { () -> ...any }, opts: HoldOptions?) -> { any },
    write: (id: string, change: Change, opts: { timeout_ms: number?, key: string?, hold: boolean? }?) -> number,
    call: (
        id: string,
        name: string,
        args: any?,
        opts: { timeout_ms: number?, key: string?, offer: Offer?, hold: boolean? }?
    ) -> any,
    send: (id: string, name: string, args: any?, opts: { reply: string, context: any? }?) -> (),
    trade: (trade: Trade, opts: { timeout_ms: number? }?) -> (),
    offer: (avatar: string) -> StandingOffer?,
    watch: (id: string, name: string, opts: { max_age_ms: number?, max_hz: number? }?) -> (),
    unwatch: (id: string) -> (),
    listen: (id: string, emit: string, name: string) -> (),
    unlisten: (id: string, emit: string) -> (),
    near: (position: vector, radius: number, opts: { max_age_ms: number?, limit: number? }?) -> ({ Nearby }, number),
    sense: (name: string, position: vector?, radius: number?) -> (),
    after: (ms: number, name: string, args: any?, opts: TimerOptions?) -> (),
    every: (ms: number, name: string, args: any?, opts: TimerOptions?) -> (),
    cancel: (name: string, id: (string | number)?) -> (),
    lock: (name: string, opts: HoldOptions?) -> (),
    sleep: (ms: number, opts: HoldOptions?) -> (),
    now: () -> number,
    emit: (name: string, data: any?, opts: { to: string?, keep: boolean? }?) -> (),
    spawn: (object: { name: string, script: string?, state: State? }) -> string,
    destroy: () -> (),
    store: (name: string) -> Store,
}

-- The rest exists only in files that `lanternfall test` runs.

export type SimObject = {
    id: string,
    script: string?,
    creator: string,
    state: State,
    items: Items,
    properties: { [string]: State }?,
    version: number,
}
export type SimOffer = { give: Items?, want: Items?, lasts_ms: number? }
export type SimEvent = { avatar: string?, args: any?, offer: SimOffer? }
export type SimPending = { ticket: number }

export type SimDelivery = {
    number: number,
    stage: "failed" | "retrying",
    kind: "send" | "refused_send" | "timer" | "watch" | "event" | "call",
    source: string,
    handler: string,
    args: any,
    tries: number,
    error: WorldError,
    had_effect: boolean,
}

declare function test(name: string, body: () -> ()): ()
declare function expect(actual: any, expected: any): ()
declare function expect_error(codes: ErrorCode | { ErrorCode }, body: (...any) -> ...any, ...: any): WorldError

declare sim: {
    deploy: (name: string, source: string?) -> (),
    spawn: (id: string, object: { script: string?, state: State?, items: Items?, creator: string? }?) -> (),
    send: (id: string, name: string, event: SimEvent?) -> any,
    start: (id: string, name: string, event: SimEvent?) -> SimPending,
    wait: (pending: SimPending) -> any,
    get: (id: string) -> SimObject,
    store: (id: string, name: string) -> { [string]: any },
    write: (id: string, change: Change & { mint: Items?, burn: Items? }) -> number,
    transfer: (transfer: { from: string, to: string, give: Items?, take: Items? }) -> (),
    place_thing: (avatar: string, item: string, region: string?) -> string,
    pack: (id: string) -> string,
    withdraw: (id: string, avatar: string) -> boolean,
    frame: (region: string, positions: { [string]: vector }) -> (),
    place: (avatar: string, region: string?) -> number?,
    failed: (id: string) -> { SimDelivery },
    retry_failed: (id: string, number: number?) -> number,
    emits: (id: string) -> { { name: string, data: any } },
    emits_to: (avatar: string) -> { { id: string, name: string, data: any } },
    feed: () -> { { number: number, id: string, name: string, data: any, unix_ms: number } },
    logs: () -> { { object: string, text: string, is_error: boolean } },
    advance: (ms: number) -> (),
    now: () -> number,
    slow: (id: string, ms: number) -> (),
    cut: (id: string) -> (),
    crash: (id: string) -> (),
    heal: () -> (),
}
