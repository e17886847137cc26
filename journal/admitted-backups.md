# What the manual admitted about backups

| Admitted | State |
|---|---|
| A backup may keep a later change and lack an earlier one | Shown and fixed: [bug 110](bugs/110-backup-crosses-order.md) |
| Some backups of 76422ca leave the root token working | Narrowed by [bug 47](bugs/47-restore-spares-revoked-root.md). It remains for a file that lists no token and is restored with the root token. That file cannot say whose credentials it is from, and the command says what to do |
| A new cluster under old credentials accepts revoked tokens until its restore begins | No fix is possible. Only the backup knows of the revocations, and the cluster has not seen it. The restore also ends any token that was made meanwhile. `--keep-tokens` is the operator's choice |
| A world with a shard down cannot be backed up | Kept. Such a file would lack the other halves of transfers |
| A world whose owners change more often than a backup takes cannot be backed up | Since mended by [logging the cut](logged-cut.md). Before that, a backup of 300,000 objects on five nodes took 2 s. With a node paused for 0.6 s every 3 s it passed. With one every 0.8 s it failed after eight tries, in 13 s. A capture lives in its owner's memory. Taking one shard again would give another moment, so a fix must log the cut and keep the old state on every member until it is read. The failure is loud, and spares the earlier file |
| A restore that stops needs a new cluster | Kept. It now waits out failovers and overload, goes past bad records, and marks the cluster. Resuming would have to tell which handlers and letters had already been restored, and posting one twice would apply it twice |
