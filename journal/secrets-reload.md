# Reloading users and certificates

## Problem

A new user needed a rolling restart. New certificates needed a restart of all nodes at once, which stopped writes for 9 s, because
the command-line client read only the first CA of a bundle. An expired certificate gave "General OpenSslEngine problem".

## Trigger

| Option | Verdict |
|---|---|
| SIGHUP, or an admin endpoint | Every deployment tool needs a hook, and the endpoint is unreachable once the certificate has expired. |
| `WatchService` | Misses a mounted secret that is replaced through a link, and network file systems. |
| Compare the contents each second | Chosen. The four files have about 3 KB. |
| Keep users in the replicated catalog | One place to change, but nobody could log in to see why a node does not serve. |

`cp` truncates before it writes, and a certificate and its key are two files. So contents must be equal in two polls, and a node checks
the key against the certificate, and that against `ca.crt`, before it swaps. Users and certificates reload separately, so that a
half-finished rotation does not delay the deletion of a user.

An expired certificate does not stop a node from starting: it would then need a restart for the replacement, and a single node
whose clients do not verify it would stop for no gain.

Reloading exposed two races. A SQL login read the user twice, so a user deleted in between would have got the read-only role of an
unknown one. The HTTP cache of accepted passwords is now tied to the verifier that accepted them.

## Open sessions

They first kept their rights after their user was deleted or demoted. Each reload now ends every session whose user is missing or has a lower role, and a login
checks again after its session is registered, because a client can hold a SCRAM exchange open for 30 s.

Checking the role at each statement instead would leave a running export, and the session's locks, in place. A new password ends no session, as in PostgreSQL: a user has
only one password, so a pool could not reconnect until it had the new one.
