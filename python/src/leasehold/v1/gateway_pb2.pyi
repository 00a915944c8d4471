from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class Request(_message.Message):
    __slots__ = ("options", "pong", "writes", "get", "scan", "lock", "start_ts", "token", "commit", "rollback", "detach", "resume", "held", "take", "give_back", "rerun", "unlock", "snapshot", "keep", "next_page", "after", "cancel")
    OPTIONS_FIELD_NUMBER: _ClassVar[int]
    PONG_FIELD_NUMBER: _ClassVar[int]
    WRITES_FIELD_NUMBER: _ClassVar[int]
    GET_FIELD_NUMBER: _ClassVar[int]
    SCAN_FIELD_NUMBER: _ClassVar[int]
    LOCK_FIELD_NUMBER: _ClassVar[int]
    START_TS_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    COMMIT_FIELD_NUMBER: _ClassVar[int]
    ROLLBACK_FIELD_NUMBER: _ClassVar[int]
    DETACH_FIELD_NUMBER: _ClassVar[int]
    RESUME_FIELD_NUMBER: _ClassVar[int]
    HELD_FIELD_NUMBER: _ClassVar[int]
    TAKE_FIELD_NUMBER: _ClassVar[int]
    GIVE_BACK_FIELD_NUMBER: _ClassVar[int]
    RERUN_FIELD_NUMBER: _ClassVar[int]
    UNLOCK_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    KEEP_FIELD_NUMBER: _ClassVar[int]
    NEXT_PAGE_FIELD_NUMBER: _ClassVar[int]
    AFTER_FIELD_NUMBER: _ClassVar[int]
    CANCEL_FIELD_NUMBER: _ClassVar[int]
    options: Options
    pong: int
    writes: _containers.RepeatedCompositeFieldContainer[Write]
    get: Get
    scan: Scan
    lock: Lock
    start_ts: Empty
    token: Empty
    commit: Empty
    rollback: Empty
    detach: Detach
    resume: str
    held: Held
    take: Take
    give_back: Empty
    rerun: Rerun
    unlock: Unlock
    snapshot: Snapshot
    keep: Keep
    next_page: int
    after: int
    cancel: bool
    def __init__(self, options: _Optional[_Union[Options, _Mapping]] = ..., pong: _Optional[int] = ..., writes: _Optional[_Iterable[_Union[Write, _Mapping]]] = ..., get: _Optional[_Union[Get, _Mapping]] = ..., scan: _Optional[_Union[Scan, _Mapping]] = ..., lock: _Optional[_Union[Lock, _Mapping]] = ..., start_ts: _Optional[_Union[Empty, _Mapping]] = ..., token: _Optional[_Union[Empty, _Mapping]] = ..., commit: _Optional[_Union[Empty, _Mapping]] = ..., rollback: _Optional[_Union[Empty, _Mapping]] = ..., detach: _Optional[_Union[Detach, _Mapping]] = ..., resume: _Optional[str] = ..., held: _Optional[_Union[Held, _Mapping]] = ..., take: _Optional[_Union[Take, _Mapping]] = ..., give_back: _Optional[_Union[Empty, _Mapping]] = ..., rerun: _Optional[_Union[Rerun, _Mapping]] = ..., unlock: _Optional[_Union[Unlock, _Mapping]] = ..., snapshot: _Optional[_Union[Snapshot, _Mapping]] = ..., keep: _Optional[_Union[Keep, _Mapping]] = ..., next_page: _Optional[int] = ..., after: _Optional[int] = ..., cancel: bool = ...) -> None: ...

class Empty(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class Fragments(_message.Message):
    __slots__ = ("fragments", "next", "pongs", "cancel")
    class PongsEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: int
        value: int
        def __init__(self, key: _Optional[int] = ..., value: _Optional[int] = ...) -> None: ...
    FRAGMENTS_FIELD_NUMBER: _ClassVar[int]
    NEXT_FIELD_NUMBER: _ClassVar[int]
    PONGS_FIELD_NUMBER: _ClassVar[int]
    CANCEL_FIELD_NUMBER: _ClassVar[int]
    fragments: _containers.RepeatedCompositeFieldContainer[Fragment]
    next: str
    pongs: _containers.ScalarMap[int, int]
    cancel: bool
    def __init__(self, fragments: _Optional[_Iterable[_Union[Fragment, _Mapping]]] = ..., next: _Optional[str] = ..., pongs: _Optional[_Mapping[int, int]] = ..., cancel: bool = ...) -> None: ...

class Fragment(_message.Message):
    __slots__ = ("stream", "data", "more", "cancel")
    STREAM_FIELD_NUMBER: _ClassVar[int]
    DATA_FIELD_NUMBER: _ClassVar[int]
    MORE_FIELD_NUMBER: _ClassVar[int]
    CANCEL_FIELD_NUMBER: _ClassVar[int]
    stream: int
    data: bytes
    more: bool
    cancel: bool
    def __init__(self, stream: _Optional[int] = ..., data: _Optional[bytes] = ..., more: bool = ..., cancel: bool = ...) -> None: ...

class Responses(_message.Message):
    __slots__ = ("responses",)
    RESPONSES_FIELD_NUMBER: _ClassVar[int]
    responses: _containers.RepeatedCompositeFieldContainer[Response]
    def __init__(self, responses: _Optional[_Iterable[_Union[Response, _Mapping]]] = ...) -> None: ...

class Rerun(_message.Message):
    __slots__ = ("token", "state")
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    STATE_FIELD_NUMBER: _ClassVar[int]
    token: str
    state: bytes
    def __init__(self, token: _Optional[str] = ..., state: _Optional[bytes] = ...) -> None: ...

class Snapshot(_message.Message):
    __slots__ = ("timestamp", "unix_ms", "name", "cluster")
    TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    UNIX_MS_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_FIELD_NUMBER: _ClassVar[int]
    timestamp: int
    unix_ms: int
    name: str
    cluster: str
    def __init__(self, timestamp: _Optional[int] = ..., unix_ms: _Optional[int] = ..., name: _Optional[str] = ..., cluster: _Optional[str] = ...) -> None: ...

class Keep(_message.Message):
    __slots__ = ("name", "keep_ms")
    NAME_FIELD_NUMBER: _ClassVar[int]
    KEEP_MS_FIELD_NUMBER: _ClassVar[int]
    name: str
    keep_ms: int
    def __init__(self, name: _Optional[str] = ..., keep_ms: _Optional[int] = ...) -> None: ...

class NamedSnapshots(_message.Message):
    __slots__ = ("snapshots", "heard")
    SNAPSHOTS_FIELD_NUMBER: _ClassVar[int]
    HEARD_FIELD_NUMBER: _ClassVar[int]
    snapshots: _containers.RepeatedCompositeFieldContainer[NamedSnapshot]
    heard: int
    def __init__(self, snapshots: _Optional[_Iterable[_Union[NamedSnapshot, _Mapping]]] = ..., heard: _Optional[int] = ...) -> None: ...

class NamedSnapshot(_message.Message):
    __slots__ = ("name", "timestamp", "age_ms", "left_ms", "lost")
    NAME_FIELD_NUMBER: _ClassVar[int]
    TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    AGE_MS_FIELD_NUMBER: _ClassVar[int]
    LEFT_MS_FIELD_NUMBER: _ClassVar[int]
    LOST_FIELD_NUMBER: _ClassVar[int]
    name: str
    timestamp: int
    age_ms: int
    left_ms: int
    lost: bool
    def __init__(self, name: _Optional[str] = ..., timestamp: _Optional[int] = ..., age_ms: _Optional[int] = ..., left_ms: _Optional[int] = ..., lost: bool = ...) -> None: ...

class DropSnapshotRequest(_message.Message):
    __slots__ = ("name", "timestamp", "heard")
    NAME_FIELD_NUMBER: _ClassVar[int]
    TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    HEARD_FIELD_NUMBER: _ClassVar[int]
    name: str
    timestamp: int
    heard: int
    def __init__(self, name: _Optional[str] = ..., timestamp: _Optional[int] = ..., heard: _Optional[int] = ...) -> None: ...

class SnapshotDropped(_message.Message):
    __slots__ = ("existed",)
    EXISTED_FIELD_NUMBER: _ClassVar[int]
    existed: bool
    def __init__(self, existed: bool = ...) -> None: ...

class FinishRequest(_message.Message):
    __slots__ = ("token", "commit", "rollback", "give_back", "detach", "resumed")
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    COMMIT_FIELD_NUMBER: _ClassVar[int]
    ROLLBACK_FIELD_NUMBER: _ClassVar[int]
    GIVE_BACK_FIELD_NUMBER: _ClassVar[int]
    DETACH_FIELD_NUMBER: _ClassVar[int]
    RESUMED_FIELD_NUMBER: _ClassVar[int]
    token: str
    commit: Empty
    rollback: Empty
    give_back: Empty
    detach: Empty
    resumed: Resumed
    def __init__(self, token: _Optional[str] = ..., commit: _Optional[_Union[Empty, _Mapping]] = ..., rollback: _Optional[_Union[Empty, _Mapping]] = ..., give_back: _Optional[_Union[Empty, _Mapping]] = ..., detach: _Optional[_Union[Empty, _Mapping]] = ..., resumed: _Optional[_Union[Resumed, _Mapping]] = ...) -> None: ...

class Options(_message.Message):
    __slots__ = ("name", "lease_ms", "pinned", "commit_despite_errors", "ping_ms", "max_hold_ms", "lock_wait_ms", "run_id", "attempt", "member", "resume_turn", "serializable", "traceparent", "takes_split_values")
    NAME_FIELD_NUMBER: _ClassVar[int]
    LEASE_MS_FIELD_NUMBER: _ClassVar[int]
    PINNED_FIELD_NUMBER: _ClassVar[int]
    COMMIT_DESPITE_ERRORS_FIELD_NUMBER: _ClassVar[int]
    PING_MS_FIELD_NUMBER: _ClassVar[int]
    MAX_HOLD_MS_FIELD_NUMBER: _ClassVar[int]
    LOCK_WAIT_MS_FIELD_NUMBER: _ClassVar[int]
    RUN_ID_FIELD_NUMBER: _ClassVar[int]
    ATTEMPT_FIELD_NUMBER: _ClassVar[int]
    MEMBER_FIELD_NUMBER: _ClassVar[int]
    RESUME_TURN_FIELD_NUMBER: _ClassVar[int]
    SERIALIZABLE_FIELD_NUMBER: _ClassVar[int]
    TRACEPARENT_FIELD_NUMBER: _ClassVar[int]
    TAKES_SPLIT_VALUES_FIELD_NUMBER: _ClassVar[int]
    name: str
    lease_ms: int
    pinned: bool
    commit_despite_errors: bool
    ping_ms: int
    max_hold_ms: int
    lock_wait_ms: int
    run_id: int
    attempt: int
    member: Member
    resume_turn: int
    serializable: bool
    traceparent: str
    takes_split_values: bool
    def __init__(self, name: _Optional[str] = ..., lease_ms: _Optional[int] = ..., pinned: bool = ..., commit_despite_errors: bool = ..., ping_ms: _Optional[int] = ..., max_hold_ms: _Optional[int] = ..., lock_wait_ms: _Optional[int] = ..., run_id: _Optional[int] = ..., attempt: _Optional[int] = ..., member: _Optional[_Union[Member, _Mapping]] = ..., resume_turn: _Optional[int] = ..., serializable: bool = ..., traceparent: _Optional[str] = ..., takes_split_values: bool = ...) -> None: ...

class Member(_message.Message):
    __slots__ = ("group", "number")
    GROUP_FIELD_NUMBER: _ClassVar[int]
    NUMBER_FIELD_NUMBER: _ClassVar[int]
    group: int
    number: int
    def __init__(self, group: _Optional[int] = ..., number: _Optional[int] = ...) -> None: ...

class GroupEcho(_message.Message):
    __slots__ = ("group", "pong", "elsewhere")
    GROUP_FIELD_NUMBER: _ClassVar[int]
    PONG_FIELD_NUMBER: _ClassVar[int]
    ELSEWHERE_FIELD_NUMBER: _ClassVar[int]
    group: int
    pong: int
    elsewhere: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, group: _Optional[int] = ..., pong: _Optional[int] = ..., elsewhere: _Optional[_Iterable[int]] = ...) -> None: ...

class GroupPing(_message.Message):
    __slots__ = ("number", "leases")
    class LeasesEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: int
        value: Lease
        def __init__(self, key: _Optional[int] = ..., value: _Optional[_Union[Lease, _Mapping]] = ...) -> None: ...
    NUMBER_FIELD_NUMBER: _ClassVar[int]
    LEASES_FIELD_NUMBER: _ClassVar[int]
    number: int
    leases: _containers.MessageMap[int, Lease]
    def __init__(self, number: _Optional[int] = ..., leases: _Optional[_Mapping[int, Lease]] = ...) -> None: ...

class Write(_message.Message):
    __slots__ = ("key", "value", "add", "ttl_ms", "scan")
    KEY_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    ADD_FIELD_NUMBER: _ClassVar[int]
    TTL_MS_FIELD_NUMBER: _ClassVar[int]
    SCAN_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    value: bytes
    add: int
    ttl_ms: int
    scan: ScanMark
    def __init__(self, key: _Optional[bytes] = ..., value: _Optional[bytes] = ..., add: _Optional[int] = ..., ttl_ms: _Optional[int] = ..., scan: _Optional[_Union[ScanMark, _Mapping]] = ...) -> None: ...

class ScanMark(_message.Message):
    __slots__ = ("id", "open")
    ID_FIELD_NUMBER: _ClassVar[int]
    OPEN_FIELD_NUMBER: _ClassVar[int]
    id: int
    open: Scan
    def __init__(self, id: _Optional[int] = ..., open: _Optional[_Union[Scan, _Mapping]] = ...) -> None: ...

class Take(_message.Message):
    __slots__ = ("key", "amount", "wait_ms")
    KEY_FIELD_NUMBER: _ClassVar[int]
    AMOUNT_FIELD_NUMBER: _ClassVar[int]
    WAIT_MS_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    amount: int
    wait_ms: int
    def __init__(self, key: _Optional[bytes] = ..., amount: _Optional[int] = ..., wait_ms: _Optional[int] = ...) -> None: ...

class Get(_message.Message):
    __slots__ = ("keys",)
    KEYS_FIELD_NUMBER: _ClassVar[int]
    keys: _containers.RepeatedScalarFieldContainer[bytes]
    def __init__(self, keys: _Optional[_Iterable[bytes]] = ...) -> None: ...

class Scan(_message.Message):
    __slots__ = ("start", "end", "limit", "one_page", "reverse")
    START_FIELD_NUMBER: _ClassVar[int]
    END_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    ONE_PAGE_FIELD_NUMBER: _ClassVar[int]
    REVERSE_FIELD_NUMBER: _ClassVar[int]
    start: bytes
    end: bytes
    limit: int
    one_page: bool
    reverse: bool
    def __init__(self, start: _Optional[bytes] = ..., end: _Optional[bytes] = ..., limit: _Optional[int] = ..., one_page: bool = ..., reverse: bool = ...) -> None: ...

class Held(_message.Message):
    __slots__ = ("start", "end", "limit")
    START_FIELD_NUMBER: _ClassVar[int]
    END_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    start: bytes
    end: bytes
    limit: int
    def __init__(self, start: _Optional[bytes] = ..., end: _Optional[bytes] = ..., limit: _Optional[int] = ...) -> None: ...

class Detach(_message.Message):
    __slots__ = ("ttl_ms", "publish")
    TTL_MS_FIELD_NUMBER: _ClassVar[int]
    PUBLISH_FIELD_NUMBER: _ClassVar[int]
    ttl_ms: int
    publish: _containers.RepeatedCompositeFieldContainer[Row]
    def __init__(self, ttl_ms: _Optional[int] = ..., publish: _Optional[_Iterable[_Union[Row, _Mapping]]] = ...) -> None: ...

class Resumed(_message.Message):
    __slots__ = ("lease_ms", "next_handle", "turn")
    LEASE_MS_FIELD_NUMBER: _ClassVar[int]
    NEXT_HANDLE_FIELD_NUMBER: _ClassVar[int]
    TURN_FIELD_NUMBER: _ClassVar[int]
    lease_ms: int
    next_handle: str
    turn: int
    def __init__(self, lease_ms: _Optional[int] = ..., next_handle: _Optional[str] = ..., turn: _Optional[int] = ...) -> None: ...

class Lock(_message.Message):
    __slots__ = ("keys", "wait_ms", "skip_locked", "more", "group_sizes")
    KEYS_FIELD_NUMBER: _ClassVar[int]
    WAIT_MS_FIELD_NUMBER: _ClassVar[int]
    SKIP_LOCKED_FIELD_NUMBER: _ClassVar[int]
    MORE_FIELD_NUMBER: _ClassVar[int]
    GROUP_SIZES_FIELD_NUMBER: _ClassVar[int]
    keys: _containers.RepeatedCompositeFieldContainer[LockKey]
    wait_ms: int
    skip_locked: int
    more: bool
    group_sizes: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, keys: _Optional[_Iterable[_Union[LockKey, _Mapping]]] = ..., wait_ms: _Optional[int] = ..., skip_locked: _Optional[int] = ..., more: bool = ..., group_sizes: _Optional[_Iterable[int]] = ...) -> None: ...

class Unlock(_message.Message):
    __slots__ = ("keys",)
    KEYS_FIELD_NUMBER: _ClassVar[int]
    keys: _containers.RepeatedScalarFieldContainer[bytes]
    def __init__(self, keys: _Optional[_Iterable[bytes]] = ...) -> None: ...

class LockKey(_message.Message):
    __slots__ = ("key", "absent", "equals")
    KEY_FIELD_NUMBER: _ClassVar[int]
    ABSENT_FIELD_NUMBER: _ClassVar[int]
    EQUALS_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    absent: Empty
    equals: bytes
    def __init__(self, key: _Optional[bytes] = ..., absent: _Optional[_Union[Empty, _Mapping]] = ..., equals: _Optional[bytes] = ...) -> None: ...

class Response(_message.Message):
    __slots__ = ("ping", "rows", "start_ts", "done", "committed", "error", "ended", "handle", "resumed", "token", "lease", "stream", "waited", "cluster", "published_by", "left_ms")
    PING_FIELD_NUMBER: _ClassVar[int]
    ROWS_FIELD_NUMBER: _ClassVar[int]
    START_TS_FIELD_NUMBER: _ClassVar[int]
    DONE_FIELD_NUMBER: _ClassVar[int]
    COMMITTED_FIELD_NUMBER: _ClassVar[int]
    ERROR_FIELD_NUMBER: _ClassVar[int]
    ENDED_FIELD_NUMBER: _ClassVar[int]
    HANDLE_FIELD_NUMBER: _ClassVar[int]
    RESUMED_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    LEASE_FIELD_NUMBER: _ClassVar[int]
    STREAM_FIELD_NUMBER: _ClassVar[int]
    WAITED_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_FIELD_NUMBER: _ClassVar[int]
    PUBLISHED_BY_FIELD_NUMBER: _ClassVar[int]
    LEFT_MS_FIELD_NUMBER: _ClassVar[int]
    ping: Ping
    rows: Rows
    start_ts: int
    done: Empty
    committed: Committed
    error: Error
    ended: Error
    handle: str
    resumed: Resumed
    token: str
    lease: Lease
    stream: int
    waited: Waited
    cluster: str
    published_by: int
    left_ms: int
    def __init__(self, ping: _Optional[_Union[Ping, _Mapping]] = ..., rows: _Optional[_Union[Rows, _Mapping]] = ..., start_ts: _Optional[int] = ..., done: _Optional[_Union[Empty, _Mapping]] = ..., committed: _Optional[_Union[Committed, _Mapping]] = ..., error: _Optional[_Union[Error, _Mapping]] = ..., ended: _Optional[_Union[Error, _Mapping]] = ..., handle: _Optional[str] = ..., resumed: _Optional[_Union[Resumed, _Mapping]] = ..., token: _Optional[str] = ..., lease: _Optional[_Union[Lease, _Mapping]] = ..., stream: _Optional[int] = ..., waited: _Optional[_Union[Waited, _Mapping]] = ..., cluster: _Optional[str] = ..., published_by: _Optional[int] = ..., left_ms: _Optional[int] = ...) -> None: ...

class Waited(_message.Message):
    __slots__ = ("ms", "key", "holder")
    MS_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    HOLDER_FIELD_NUMBER: _ClassVar[int]
    ms: int
    key: bytes
    holder: Holder
    def __init__(self, ms: _Optional[int] = ..., key: _Optional[bytes] = ..., holder: _Optional[_Union[Holder, _Mapping]] = ...) -> None: ...

class Lease(_message.Message):
    __slots__ = ("received", "good_ms", "serial")
    RECEIVED_FIELD_NUMBER: _ClassVar[int]
    GOOD_MS_FIELD_NUMBER: _ClassVar[int]
    SERIAL_FIELD_NUMBER: _ClassVar[int]
    received: int
    good_ms: int
    serial: int
    def __init__(self, received: _Optional[int] = ..., good_ms: _Optional[int] = ..., serial: _Optional[int] = ...) -> None: ...

class Ping(_message.Message):
    __slots__ = ("number", "lease_in_doubt")
    NUMBER_FIELD_NUMBER: _ClassVar[int]
    LEASE_IN_DOUBT_FIELD_NUMBER: _ClassVar[int]
    number: int
    lease_in_doubt: bool
    def __init__(self, number: _Optional[int] = ..., lease_in_doubt: bool = ...) -> None: ...

class Rows(_message.Message):
    __slots__ = ("rows", "more", "rest", "group", "has_next_page", "more_of_value")
    ROWS_FIELD_NUMBER: _ClassVar[int]
    MORE_FIELD_NUMBER: _ClassVar[int]
    REST_FIELD_NUMBER: _ClassVar[int]
    GROUP_FIELD_NUMBER: _ClassVar[int]
    HAS_NEXT_PAGE_FIELD_NUMBER: _ClassVar[int]
    MORE_OF_VALUE_FIELD_NUMBER: _ClassVar[int]
    rows: _containers.RepeatedCompositeFieldContainer[Row]
    more: bool
    rest: bytes
    group: int
    has_next_page: bool
    more_of_value: bool
    def __init__(self, rows: _Optional[_Iterable[_Union[Row, _Mapping]]] = ..., more: bool = ..., rest: _Optional[bytes] = ..., group: _Optional[int] = ..., has_next_page: bool = ..., more_of_value: bool = ...) -> None: ...

class Row(_message.Message):
    __slots__ = ("key", "value")
    KEY_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    value: bytes
    def __init__(self, key: _Optional[bytes] = ..., value: _Optional[bytes] = ...) -> None: ...

class Committed(_message.Message):
    __slots__ = ("timestamp",)
    TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    timestamp: int
    def __init__(self, timestamp: _Optional[int] = ...) -> None: ...

class Error(_message.Message):
    __slots__ = ("kind", "message", "transient", "keys", "holder", "retry", "try_another_gateway")
    KIND_FIELD_NUMBER: _ClassVar[int]
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    TRANSIENT_FIELD_NUMBER: _ClassVar[int]
    KEYS_FIELD_NUMBER: _ClassVar[int]
    HOLDER_FIELD_NUMBER: _ClassVar[int]
    RETRY_FIELD_NUMBER: _ClassVar[int]
    TRY_ANOTHER_GATEWAY_FIELD_NUMBER: _ClassVar[int]
    kind: str
    message: str
    transient: bool
    keys: _containers.RepeatedScalarFieldContainer[bytes]
    holder: Holder
    retry: Retry
    try_another_gateway: bool
    def __init__(self, kind: _Optional[str] = ..., message: _Optional[str] = ..., transient: bool = ..., keys: _Optional[_Iterable[bytes]] = ..., holder: _Optional[_Union[Holder, _Mapping]] = ..., retry: _Optional[_Union[Retry, _Mapping]] = ..., try_another_gateway: bool = ...) -> None: ...

class Retry(_message.Message):
    __slots__ = ("after_ms", "state")
    AFTER_MS_FIELD_NUMBER: _ClassVar[int]
    STATE_FIELD_NUMBER: _ClassVar[int]
    after_ms: int
    state: bytes
    def __init__(self, after_ms: _Optional[int] = ..., state: _Optional[bytes] = ...) -> None: ...

class Holder(_message.Message):
    __slots__ = ("transaction", "name")
    TRANSACTION_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    transaction: str
    name: str
    def __init__(self, transaction: _Optional[str] = ..., name: _Optional[str] = ...) -> None: ...

class ExtendHoldRequest(_message.Message):
    __slots__ = ("handle", "ttl_ms", "restarts")
    HANDLE_FIELD_NUMBER: _ClassVar[int]
    TTL_MS_FIELD_NUMBER: _ClassVar[int]
    RESTARTS_FIELD_NUMBER: _ClassVar[int]
    handle: str
    ttl_ms: int
    restarts: bool
    def __init__(self, handle: _Optional[str] = ..., ttl_ms: _Optional[int] = ..., restarts: bool = ...) -> None: ...

class HoldExtended(_message.Message):
    __slots__ = ("error", "left_ms")
    ERROR_FIELD_NUMBER: _ClassVar[int]
    LEFT_MS_FIELD_NUMBER: _ClassVar[int]
    error: Error
    left_ms: int
    def __init__(self, error: _Optional[_Union[Error, _Mapping]] = ..., left_ms: _Optional[int] = ...) -> None: ...

class FindHoldRequest(_message.Message):
    __slots__ = ("key",)
    KEY_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    def __init__(self, key: _Optional[bytes] = ...) -> None: ...

class FoundHold(_message.Message):
    __slots__ = ("error", "value", "left_ms", "handle")
    ERROR_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    LEFT_MS_FIELD_NUMBER: _ClassVar[int]
    HANDLE_FIELD_NUMBER: _ClassVar[int]
    error: Error
    value: bytes
    left_ms: int
    handle: str
    def __init__(self, error: _Optional[_Union[Error, _Mapping]] = ..., value: _Optional[bytes] = ..., left_ms: _Optional[int] = ..., handle: _Optional[str] = ...) -> None: ...

class GetAvailableRequest(_message.Message):
    __slots__ = ("key",)
    KEY_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    def __init__(self, key: _Optional[bytes] = ...) -> None: ...

class Available(_message.Message):
    __slots__ = ("error", "amount")
    ERROR_FIELD_NUMBER: _ClassVar[int]
    AMOUNT_FIELD_NUMBER: _ClassVar[int]
    error: Error
    amount: int
    def __init__(self, error: _Optional[_Union[Error, _Mapping]] = ..., amount: _Optional[int] = ...) -> None: ...

class GetOutcomeRequest(_message.Message):
    __slots__ = ("token", "settle")
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    SETTLE_FIELD_NUMBER: _ClassVar[int]
    token: str
    settle: bool
    def __init__(self, token: _Optional[str] = ..., settle: bool = ...) -> None: ...

class Outcome(_message.Message):
    __slots__ = ("state", "timestamp", "cause")
    class State(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        STATE_UNSPECIFIED: _ClassVar[Outcome.State]
        COMMITTED: _ClassVar[Outcome.State]
        ROLLED_BACK: _ClassVar[Outcome.State]
        UNDECIDED: _ClassVar[Outcome.State]
        TOO_OLD: _ClassVar[Outcome.State]
    STATE_UNSPECIFIED: Outcome.State
    COMMITTED: Outcome.State
    ROLLED_BACK: Outcome.State
    UNDECIDED: Outcome.State
    TOO_OLD: Outcome.State
    STATE_FIELD_NUMBER: _ClassVar[int]
    TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    CAUSE_FIELD_NUMBER: _ClassVar[int]
    state: Outcome.State
    timestamp: int
    cause: Error
    def __init__(self, state: _Optional[_Union[Outcome.State, str]] = ..., timestamp: _Optional[int] = ..., cause: _Optional[_Union[Error, _Mapping]] = ...) -> None: ...

class Subscription(_message.Message):
    __slots__ = ("start", "end", "cursor", "after", "cluster", "part", "parts", "name", "keep_ms", "message_bytes", "manual_ack", "timeout_ms", "gateways", "resume", "handled")
    START_FIELD_NUMBER: _ClassVar[int]
    END_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    AFTER_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_FIELD_NUMBER: _ClassVar[int]
    PART_FIELD_NUMBER: _ClassVar[int]
    PARTS_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    KEEP_MS_FIELD_NUMBER: _ClassVar[int]
    MESSAGE_BYTES_FIELD_NUMBER: _ClassVar[int]
    MANUAL_ACK_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_MS_FIELD_NUMBER: _ClassVar[int]
    GATEWAYS_FIELD_NUMBER: _ClassVar[int]
    RESUME_FIELD_NUMBER: _ClassVar[int]
    HANDLED_FIELD_NUMBER: _ClassVar[int]
    start: bytes
    end: bytes
    cursor: str
    after: int
    cluster: str
    part: int
    parts: int
    name: str
    keep_ms: int
    message_bytes: int
    manual_ack: bool
    timeout_ms: int
    gateways: int
    resume: bytes
    handled: str
    def __init__(self, start: _Optional[bytes] = ..., end: _Optional[bytes] = ..., cursor: _Optional[str] = ..., after: _Optional[int] = ..., cluster: _Optional[str] = ..., part: _Optional[int] = ..., parts: _Optional[int] = ..., name: _Optional[str] = ..., keep_ms: _Optional[int] = ..., message_bytes: _Optional[int] = ..., manual_ack: bool = ..., timeout_ms: _Optional[int] = ..., gateways: _Optional[int] = ..., resume: _Optional[bytes] = ..., handled: _Optional[str] = ...) -> None: ...

class Commits(_message.Message):
    __slots__ = ("commits", "cursor", "ended", "resume", "again", "stalled", "stall", "heard", "stale")
    COMMITS_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    ENDED_FIELD_NUMBER: _ClassVar[int]
    RESUME_FIELD_NUMBER: _ClassVar[int]
    AGAIN_FIELD_NUMBER: _ClassVar[int]
    STALLED_FIELD_NUMBER: _ClassVar[int]
    STALL_FIELD_NUMBER: _ClassVar[int]
    HEARD_FIELD_NUMBER: _ClassVar[int]
    STALE_FIELD_NUMBER: _ClassVar[int]
    commits: _containers.RepeatedCompositeFieldContainer[Commit]
    cursor: str
    ended: Error
    resume: bytes
    again: bool
    stalled: Error
    stall: Stall
    heard: int
    stale: bool
    def __init__(self, commits: _Optional[_Iterable[_Union[Commit, _Mapping]]] = ..., cursor: _Optional[str] = ..., ended: _Optional[_Union[Error, _Mapping]] = ..., resume: _Optional[bytes] = ..., again: bool = ..., stalled: _Optional[_Union[Error, _Mapping]] = ..., stall: _Optional[_Union[Stall, _Mapping]] = ..., heard: _Optional[int] = ..., stale: bool = ...) -> None: ...

class Commit(_message.Message):
    __slots__ = ("commit_ts", "cursor", "writes", "more", "more_of_value")
    COMMIT_TS_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    WRITES_FIELD_NUMBER: _ClassVar[int]
    MORE_FIELD_NUMBER: _ClassVar[int]
    MORE_OF_VALUE_FIELD_NUMBER: _ClassVar[int]
    commit_ts: int
    cursor: str
    writes: _containers.RepeatedCompositeFieldContainer[Row]
    more: bool
    more_of_value: bool
    def __init__(self, commit_ts: _Optional[int] = ..., cursor: _Optional[str] = ..., writes: _Optional[_Iterable[_Union[Row, _Mapping]]] = ..., more: bool = ..., more_of_value: bool = ...) -> None: ...

class AdvanceRequest(_message.Message):
    __slots__ = ("subscription", "cursor")
    SUBSCRIPTION_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    subscription: Subscription
    cursor: str
    def __init__(self, subscription: _Optional[_Union[Subscription, _Mapping]] = ..., cursor: _Optional[str] = ...) -> None: ...

class Advanced(_message.Message):
    __slots__ = ("error", "again_ms", "resume")
    ERROR_FIELD_NUMBER: _ClassVar[int]
    AGAIN_MS_FIELD_NUMBER: _ClassVar[int]
    RESUME_FIELD_NUMBER: _ClassVar[int]
    error: Error
    again_ms: int
    resume: bytes
    def __init__(self, error: _Optional[_Union[Error, _Mapping]] = ..., again_ms: _Optional[int] = ..., resume: _Optional[bytes] = ...) -> None: ...

class WatchRequest(_message.Message):
    __slots__ = ("start", "end", "cursor", "after", "part", "parts", "name", "keep_ms", "message_bytes", "patient", "acknowledged", "heard", "quiet_since")
    START_FIELD_NUMBER: _ClassVar[int]
    END_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    AFTER_FIELD_NUMBER: _ClassVar[int]
    PART_FIELD_NUMBER: _ClassVar[int]
    PARTS_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    KEEP_MS_FIELD_NUMBER: _ClassVar[int]
    MESSAGE_BYTES_FIELD_NUMBER: _ClassVar[int]
    PATIENT_FIELD_NUMBER: _ClassVar[int]
    ACKNOWLEDGED_FIELD_NUMBER: _ClassVar[int]
    HEARD_FIELD_NUMBER: _ClassVar[int]
    QUIET_SINCE_FIELD_NUMBER: _ClassVar[int]
    start: bytes
    end: bytes
    cursor: str
    after: int
    part: int
    parts: int
    name: str
    keep_ms: int
    message_bytes: int
    patient: bool
    acknowledged: str
    heard: int
    quiet_since: str
    def __init__(self, start: _Optional[bytes] = ..., end: _Optional[bytes] = ..., cursor: _Optional[str] = ..., after: _Optional[int] = ..., part: _Optional[int] = ..., parts: _Optional[int] = ..., name: _Optional[str] = ..., keep_ms: _Optional[int] = ..., message_bytes: _Optional[int] = ..., patient: bool = ..., acknowledged: _Optional[str] = ..., heard: _Optional[int] = ..., quiet_since: _Optional[str] = ...) -> None: ...

class AcknowledgeRequest(_message.Message):
    __slots__ = ("watch", "last_commit", "id")
    WATCH_FIELD_NUMBER: _ClassVar[int]
    LAST_COMMIT_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    watch: WatchRequest
    last_commit: str
    id: int
    def __init__(self, watch: _Optional[_Union[WatchRequest, _Mapping]] = ..., last_commit: _Optional[str] = ..., id: _Optional[int] = ...) -> None: ...

class Acknowledged(_message.Message):
    __slots__ = ("error", "again_ms", "heard", "stale")
    ERROR_FIELD_NUMBER: _ClassVar[int]
    AGAIN_MS_FIELD_NUMBER: _ClassVar[int]
    HEARD_FIELD_NUMBER: _ClassVar[int]
    STALE_FIELD_NUMBER: _ClassVar[int]
    error: Error
    again_ms: int
    heard: int
    stale: bool
    def __init__(self, error: _Optional[_Union[Error, _Mapping]] = ..., again_ms: _Optional[int] = ..., heard: _Optional[int] = ..., stale: bool = ...) -> None: ...

class Stall(_message.Message):
    __slots__ = ("waited_ms", "why", "silent_ms")
    WAITED_MS_FIELD_NUMBER: _ClassVar[int]
    WHY_FIELD_NUMBER: _ClassVar[int]
    SILENT_MS_FIELD_NUMBER: _ClassVar[int]
    waited_ms: int
    why: str
    silent_ms: int
    def __init__(self, waited_ms: _Optional[int] = ..., why: _Optional[str] = ..., silent_ms: _Optional[int] = ...) -> None: ...
