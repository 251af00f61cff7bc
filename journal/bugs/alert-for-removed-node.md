# `TurnstileNodeDown` fired for a removed node

**Found by** reading, and reproduced with Prometheus and real processes.

**How it showed.** A node that was also one of the three discovery URLs was removed, and the alert fired for it.

**Cause.** Prometheus keeps the last targets of a URL that does not answer. That list has the node itself, and any that are removed later.

**Fix.** Each node exports its members' addresses as `turnstile_cluster_member_address`, and the alert ignores a target that no node lists. If no node answers,
or no listed address is an `instance` label, it fires for every silent target as before.

**Rejected.** An empty list from a leaving node. It can exit between two refreshes, and a killed node sends none.

**Cost.** One series for each member on each node.

**Test.** `PrometheusFilesTest`, with two new cases in `alerts-test.yml`.
