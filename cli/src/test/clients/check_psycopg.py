"""Checks psycopg 3 against the node that the libpq environment variables name."""

import datetime
import decimal
import uuid

import psycopg
from psycopg.types.json import Jsonb

VALUES = (
    True, 7, 2**40, -1.5e-300, decimal.Decimal("-12345.67890"), "O'Hara \U0001f600", b"\x00\xff", uuid.uuid4(),
    datetime.date(2024, 2, 29), datetime.datetime(1969, 7, 20, 20, 17, 40, 5),
    datetime.datetime(2024, 2, 29, 12, 0, tzinfo=datetime.timezone.utc), datetime.timedelta(days=-1, seconds=5),
    [1, None, 3],
)


def check_types(connection):
    for placeholder in ("%t", "%b"):
        for is_binary in (False, True):
            for value in VALUES:
                row = connection.execute(f"SELECT {placeholder}", [value], binary=is_binary).fetchone()
                assert row == (value,), (placeholder, is_binary, value, row)
            row = connection.execute(f"SELECT {placeholder}", [Jsonb({"a": [1]})], binary=is_binary).fetchone()
            assert row == ({"a": [1]},), row


def check_transactions(connection):
    connection.execute("CREATE TABLE python_rows (id int PRIMARY KEY, name text)")
    cursor = connection.cursor()
    with connection.transaction():
        cursor.executemany("INSERT INTO python_rows VALUES (%s, %s)", [(index, "a") for index in range(100)])
        try:
            with connection.transaction():
                cursor.execute("DELETE FROM python_rows WHERE id > 0")
                cursor.execute("INSERT INTO python_rows VALUES (0)")
        except psycopg.errors.UniqueViolation as error:
            assert error.diag.constraint_name == "python_rows_pkey"
    assert cursor.execute("SELECT count(*) FROM python_rows").fetchone() == (100,)


def check_copy_and_pipeline(connection):
    rows = [(100, "tab\tline\n\\"), (101, None)]
    cursor = connection.cursor()
    with cursor.copy("COPY python_rows FROM STDIN") as copy:
        for row in rows:
            copy.write_row(row)
    with cursor.copy("COPY (SELECT * FROM python_rows WHERE id >= 100 ORDER BY id) TO STDOUT") as copy:
        copy.set_types(["int4", "text"])
        assert list(copy.rows()) == rows
    binary_rows = [(200, "Zoë" * 200_000), (201, None), (202, "")]
    with cursor.copy("COPY python_rows FROM STDIN (FORMAT binary)") as copy:
        copy.set_types(["int4", "text"])
        for row in binary_rows:
            copy.write_row(row)
    with cursor.copy("COPY (SELECT * FROM python_rows WHERE id >= 200 ORDER BY id) TO STDOUT BINARY") as copy:
        copy.set_types(["int4", "text"])
        assert list(copy.rows()) == binary_rows
    header = b"PGCOPY\n\xff\r\n" + bytes(9)
    for data, expected_state in [(b"1\ttext\n", "22P04"), (header + b"\0\1", "22P04"), (header + b"\0\2\0\0\0\4\0", "22P04"),
                                 (header + b"\xff\xff\0", "22P04"), (header + b"\0\2\x7f\0\0\0", "54000")]:
        try:
            with connection.transaction(), cursor.copy("COPY python_rows FROM STDIN BINARY") as copy:
                copy.write(data)
            raise AssertionError(f"data={data} was accepted")
        except psycopg.Error as error:
            assert error.sqlstate == expected_state, error
    with connection.pipeline():
        cursors = [connection.execute("DELETE FROM python_rows WHERE id = %s RETURNING id", [index]) for index in range(20)]
    assert [cursor.fetchone()[0] for cursor in cursors] == list(range(20))


def check_reply_sizes(connection):
    """libpq polls only its socket, so it hangs if a reply's end stays in its TLS buffer."""
    for row_count in range(1, 700):
        assert len(connection.execute(f"SELECT repeat('x', 100) FROM generate_series(1, {row_count})").fetchall()) == row_count


with psycopg.connect(autocommit=True) as opened_connection:
    check_reply_sizes(opened_connection)
    check_types(opened_connection)
    check_transactions(opened_connection)
    check_copy_and_pipeline(opened_connection)
print("passed")
