#!/usr/bin/python3
"""Runs the sale on local nodes beside seeded, badly behaved clients. Needs psycopg 3.

Exits with 1 if a node exits, a write of the sale fails, its history check fails, or one of the
other clients gets an unexpected error. BASE_PORT (default 15432) is the first of 1,000 ports.
"""

import argparse
import json
import random
import selectors
import subprocess
import sys
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing

import psycopg
from local_cluster import start_local_cluster

SCHEMA = [
    "CREATE TABLE documents (id int PRIMARY KEY, body text)",
    *(f"INSERT INTO documents VALUES ({index}, repeat(md5('{index}'), {1 << index + 10}))" for index in range(9)),
    "CREATE TABLE numbers (id int PRIMARY KEY, token text)",
    "INSERT INTO numbers SELECT n, md5(n::text) FROM generate_series(1, 200000) n",
    "CREATE TABLE drafts (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), body text, "
    + ", ".join(f"extra_{index} text" for index in range(100))
    + ")",
]

# Out of memory, limit exceeded, too complex, invalid regular expression, and canceled.
EXPECTED_SQLSTATES = {"53200", "54000", "54001", "2201B", "57014"}
SUCCESS = "00000"

LARGE_TEXT = "repeat('ab€', 2000000)"
LARGE_ROW = "FROM documents WHERE id = 7"
MANY_BODIES = ", ".join(["body"] * 100)
LARGE_VALUE_STATEMENTS = [
    "SELECT body FROM documents WHERE id = 6",
    "SELECT length(body) FROM documents WHERE id = 8",
    "SELECT * FROM documents ORDER BY id DESC",
    "SELECT DISTINCT body FROM documents",
    "SELECT length(repeat('€', 16000000))",
    f"SELECT {LARGE_TEXT}",
    f"SELECT length(upper({LARGE_TEXT})), length(reverse({LARGE_TEXT}))",
    f"SELECT length(translate({LARGE_TEXT}, 'a', 'b')), md5({LARGE_TEXT})",
    "SELECT length(lpad('x', 16000000, '€'))",
    "SELECT length(replace(repeat('a', 4000), 'a', repeat('€', 4000)))",
    "SELECT cardinality(string_to_array(repeat('a,', 2000000), ','))",
    "SELECT cardinality(string_to_array(repeat('a', 2000000), NULL))",
    "SELECT ('[' || repeat('1,', 2000000) || '1]')::jsonb IS NULL",
    "SELECT length(to_jsonb(repeat(chr(1), 4000000))::text)",
    "SELECT length(string_agg(body, '')) FROM documents, generate_series(1, 200) n WHERE id < 8 GROUP BY n",
    "SELECT length(max(body || n)) FROM documents, generate_series(1, 500) n WHERE id = 6 GROUP BY n",
    "SELECT cardinality(array_agg(token)) FROM numbers, generate_series(1, 100) n GROUP BY n",
    "SELECT max(length(text)) FROM (SELECT string_agg(token, '') OVER (ORDER BY id) AS text FROM numbers WHERE id < 20000) prefixes",
    f"SELECT length(concat({MANY_BODIES})) {LARGE_ROW}",
    f"SELECT length(ARRAY[{MANY_BODIES}]::text) {LARGE_ROW}",
    f"SELECT length(jsonb_build_array({MANY_BODIES})::text) {LARGE_ROW}",
    f"SELECT {MANY_BODIES} {LARGE_ROW}",
    f"COPY (SELECT {MANY_BODIES} {LARGE_ROW}) TO STDOUT",
    f"BEGIN; INSERT INTO drafts SELECT gen_random_uuid(), {MANY_BODIES} {LARGE_ROW}; ROLLBACK",
    f"BEGIN; SAVEPOINT draft; INSERT INTO drafts (body) SELECT body {LARGE_ROW}; ROLLBACK",
    "SELECT count(*) FROM seats WHERE event_id = ANY(ARRAY(SELECT generate_series(-9000, -1)))"
    " AND seat_id = ANY(ARRAY(SELECT generate_series(1, 9000)))",
    "SELECT length('€'::char(10000000))",
    "SELECT array_agg(n ORDER BY body || n) FROM documents, generate_series(1, 500) n WHERE id = 6",
    "SELECT count(pg_advisory_unlock(n)) FROM generate_series(1, 100000000) n",
    "SELECT 1 IN (" + "1," * 8000 + "1)",
]
EXPENSIVE_STATEMENTS = [
    "SELECT count(*) FROM generate_series(1, 1000000000000)",
    "WITH RECURSIVE counter (n) AS (SELECT 1 UNION SELECT n + 1 FROM counter) SELECT count(*) FROM counter",
    "SELECT repeat('a', 2000000) LIKE '%' || repeat('a_', 20000) || 'b%'",
    "SELECT repeat('a', 2000000) ~ (repeat('(a|aa)', 400) || 'b')",
    "SELECT length(translate(repeat('a', 1000000), repeat('b', 1000000), ''))",
    "SELECT length(btrim(repeat('a', 1000000), repeat('b', 1000000) || 'a'))",
    "SELECT ARRAY(SELECT generate_series(1, 100000)) && ARRAY(SELECT generate_series(-100000, -1))",
    "SELECT elements @> elements FROM (SELECT jsonb_agg(n) AS elements FROM generate_series(1, 100000) n) document",
    "SELECT sum(length((repeat('7', 100000 + n)::numeric / repeat('3', 50000)::numeric)::text)) FROM generate_series(1, 1000) n",
    "SELECT " + "(" * 5000 + "1" + ")" * 5000,
]
SCAN_STATEMENTS = [
    "SELECT count(*) FROM numbers a, numbers b WHERE a.token < b.token",
    "SELECT count(DISTINCT token || n) FROM numbers, generate_series(1, 1000) n",
    "SELECT max(md5(seats.seat_id::text || n)) FROM seats, generate_series(1, 1000) n",
]
STREAMED_QUERIES = [
    "SELECT * FROM seats",
    "SELECT * FROM order_history",
    "SELECT * FROM numbers ORDER BY token",
    "SELECT * FROM documents, generate_series(1, 1000)",
]


class Client:
    """Runs one behavior after another, each on a group of new connections to one node."""

    def __init__(self, cluster, seed, stop_event, max_connection_count):
        self.cluster, self.stop_event, self.max_connection_count = cluster, stop_event, max_connection_count
        self.random = random.Random(seed)
        self.outcome_counts = Counter()
        self.behavior_name = ""

    def run_behaviors(self, first_index):
        behaviors = [
            self.pause_cursors,
            self.leave_results_unread,
            self.compute_large_values,
            self.evaluate_expensive_expressions,
            self.run_long_scans,
            self.abandon_transactions,
        ]
        behavior = behaviors[first_index % len(behaviors)]
        while not self.stop_event.is_set():
            self.run_behavior(behavior)
            behavior = self.random.choice(behaviors)
        return self.outcome_counts

    def run_behavior(self, behavior):
        self.behavior_name = behavior.__name__
        connection_string = self.cluster.get_connection_string(self.random.randrange(self.cluster.node_count))
        connection_count = round(self.max_connection_count ** self.random.random())
        options = f"-c statement_timeout={self.random.randrange(500, 5000)}"
        try:
            with ExitStack() as stack:
                behavior([
                    stack.enter_context(closing(psycopg.connect(connection_string, options=options))).pgconn
                    for _ in range(connection_count)
                ])
        except psycopg.OperationalError as error:
            self.outcome_counts[self.behavior_name, str(error).splitlines()[0]] += 1
        self.stop_event.wait(self.random.random())

    def pause_cursors(self, connections):
        self.execute_on_all(connections, "BEGIN")
        for index in range(self.random.randrange(1, 10)):
            query = self.random.choice(STREAMED_QUERIES)
            self.execute_on_all(connections, f"DECLARE cursor_{index} CURSOR FOR {query}; FETCH 1 FROM cursor_{index}")
            connections = [each for each in connections if each.transaction_status == psycopg.pq.TransactionStatus.INTRANS]
            self.stop_event.wait(self.random.uniform(0, 10))

    def leave_results_unread(self, connections):
        query = self.random.choice(STREAMED_QUERIES)
        for connection in connections:
            connection.send_query(f"SET statement_timeout = 0; {query}".encode())
        self.outcome_counts[self.behavior_name, SUCCESS] += len(connections)
        self.stop_event.wait(self.random.uniform(1, 30))

    def compute_large_values(self, connections):
        for statement in self.random.sample(LARGE_VALUE_STATEMENTS, 10):
            self.execute_on_all(connections, "ROLLBACK; " + statement)

    def evaluate_expensive_expressions(self, connections):
        self.execute_on_all(connections, self.random.choice(EXPENSIVE_STATEMENTS))

    def run_long_scans(self, connections):
        self.execute_on_all(connections, self.random.choice(["", "BEGIN; "]) + self.random.choice(SCAN_STATEMENTS))

    def abandon_transactions(self, connections):
        self.execute_on_all(
            connections,
            "BEGIN; SELECT id FROM numbers LIMIT 10 FOR UPDATE SKIP LOCKED; INSERT INTO drafts (body)"
            f" SELECT repeat('x', 1000) FROM generate_series(1, {round(2000 ** self.random.random())})",
        )
        self.stop_event.wait(self.random.uniform(1, 60))

    def execute_on_all(self, connections, statement):
        """Runs `statement` on all connections at once, and counts the SQLSTATEs."""
        with selectors.DefaultSelector() as selector:
            for connection in connections if not self.stop_event.is_set() else []:
                connection.nonblocking = 0
                connection.send_query(statement.encode())
                selector.register(connection.socket, selectors.EVENT_READ, connection)
            while selector.get_map() and not self.stop_event.is_set():
                for key, _ in selector.select(timeout=0.2):
                    if self.read_results(key.data):
                        selector.unregister(key.fd)

    def read_results(self, connection):
        """Returns whether the last result has been read."""
        connection.consume_input()
        while not connection.is_busy():
            result = connection.get_result()
            if result is None:
                return True
            while result.status == psycopg.pq.ExecStatus.COPY_OUT and connection.get_copy_data(0)[0] > 0:
                pass
            is_error = result.status == psycopg.pq.ExecStatus.FATAL_ERROR
            outcome = result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) or result.error_message
            self.outcome_counts[self.behavior_name, outcome.decode() if is_error else SUCCESS] += 1
        return False


def run_sale(command):
    """Prints the sale's output, and returns its exit code and its number of failed transactions."""
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as sale:
        for line in sale.stdout:
            print(line, end="", flush=True)
    load = json.loads(line)["load"]
    return sale.returncode, load["refusedWriteCount"] + load["unknownWriteCount"] + load["failedReadCount"]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--launcher", default="bin/turnstile")
    parser.add_argument("--seconds", type=int, default=1800)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--memory", default="2GiB")
    parser.add_argument("--rate", type=int, default=1000, help="transactions of the sale in each second")
    parser.add_argument("--clients", type=int, default=12)
    parser.add_argument("--max-connections", type=int, default=150, help="of each client")
    arguments = parser.parse_args()
    stop_event = threading.Event()
    with start_local_cluster(arguments.launcher, arguments.nodes, arguments.memory) as cluster:
        subprocess.run(cluster.get_workload_command("init", "--data-size=16MiB", "--events=4"), check=True)
        with psycopg.connect(cluster.get_connection_string(0), autocommit=True) as connection:
            for statement in SCHEMA:
                connection.execute(statement)
        clients = [
            Client(cluster, f"{arguments.seed}/{index}", stop_event, arguments.max_connections)
            for index in range(arguments.clients)
        ]
        sale_options = f"--rate={arguments.rate}", "--warmup=0s", f"--duration={arguments.seconds}s"
        with ThreadPoolExecutor(len(clients)) as executor:
            results = executor.map(Client.run_behaviors, clients, range(len(clients)))
            try:
                exit_code, failure_count = run_sale(cluster.get_workload_command("run", *sale_options))
            finally:
                stop_event.set()
            outcome_counts = sum(results, Counter())
        exited_node_count = cluster.report_exited_nodes()
    for (behavior_name, outcome), count in sorted(outcome_counts.items()):
        print(f"{behavior_name}: {count} x {outcome}")
    unexpected_outcomes = {outcome for _, outcome in outcome_counts} - EXPECTED_SQLSTATES - {SUCCESS}
    print(f"sale_exit_code={exit_code} sale_failure_count={failure_count}")
    print(f"exited_node_count={exited_node_count} unexpected_outcomes={sorted(unexpected_outcomes)}")
    sys.exit(1 if exit_code or failure_count or exited_node_count or unexpected_outcomes else 0)


if __name__ == "__main__":
    main()
