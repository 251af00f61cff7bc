# Roles and privileges

## Problem

Users were a file on each node, with one of four roles. A support login could delete every event, an analyst read every email address, and a backup host
held the node's key, with which it could join and write.

Plans are shared between users, so each execution needs a check. A revocation must apply on every node, also to a write that runs on a provisional
snapshot from before it. The sale must not get dearer.

## Where privileges are, and how a statement learns of a change

| Option | Cost |
|---|---|
| ACLs in the table's entry, which each plan already reads | No further read for tables, but memberships and `USAGE` need two or more. Each `GRANT` gives `40001` to the table's writers, and an open transaction keeps a revoked privilege. |
| The same, and each revocation of a membership rewrites every entry | No further read, but 5,000 writes for one statement |
| A version that every change raises | One read. Each `CREATE ROLE` or `GRANT` aborts the running transactions, and the writers conflict with each other. |
| **Separate records, and a count that only revocations raise** | Chosen |

A node remembers only the checks that have *passed*, for one value of the count. A denial is evaluated anew each time, so a grant needs no invalidation.
A strict snapshot reads the count without validation; a provisional one validates it. `SharedKey` caches it for each log position, so that it costs one
read of the store for each batch, and none for each transaction.

A snapshot whose count is below the node's highest is also checked against the node's newest state. That is how a revocation reaches an open transaction.

Two drafts were wrong:

- With blind writes of a random version, two concurrent changes gave one version two meanings. The count is now read, and so revocations are serial.
- A transaction's own revocation raised the count that it saw, and so hid another's. The value now names its writer.

A transaction that has changed the schema bypasses the remembered checks, since it can see grants that never commit.

PostgreSQL omits a schema without `USAGE` from the path. A plan that the user may not run is therefore made again, and one that has skipped an object is not cached.

## A node that does not hear of a revocation

The node's newest state can be arbitrarily old on a node that is cut off or paused. A statement of a transaction that is older than 0.9 s
therefore needs a read index that the node requested in the last 0.9 s. A younger transaction's own snapshot is recent enough, so the sale pays
nothing, and a node requests about one a second for all others.

Validating the count at every writer's commit was built first. It needs no clock, but it does nothing for reads, and it gave `40001` to every
open writing transaction of a role at each unrelated revocation, which `RevocationTest.unrelatedChangesLeaveAnOpenTransactionAlone` forbids.
The promise is itself one of time. It fails only if the monotonic clock stops, as it can in a suspended virtual machine.

## The users file

Importing the file once would end the documented way to change a user, and nodes with different files would race. Adding catalog privileges to a line's would let
a demoted administrator keep what it owns. So the line alone decides while it exists, the upgrade writes nothing, and `export-users` is an explicit step.
The file also remains the way in without a majority, which a role's login needs.

A new kind of schema statement needs a superuser unless it says otherwise. Subscriptions had relied on the file's role, and would have been open to every role.

## The backup key

A second certificate, for client authentication only, whose connections reach a list of methods. `slots.change` could drop a change feed's slot, so archivers have a
narrower method. The token that adds a socket to a log connection came from a predictable generator, which was harmless only while all peers were equal.

## Results

Reads of the store for one prepared statement, averaged over 2,000 transactions of one client. Each write has a log position of its own here, which is the worst case for `SharedKey`.

| Statement | Before schemas and roles | A user of the file | A role |
|---|---|---|---|
| Read a seat | 2 | 2 | 2 |
| Update a seat; add to a counter | 3 | 3 | 4 |

The writes allocate 8.7 to 9.1 KB before, and 8.6 to 8.9 KB after, for either kind of user.
