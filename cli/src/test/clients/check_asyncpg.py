"""Migrates twice, inspects the schema and sells seats through an asyncpg pool with default settings."""

import asyncio

import asyncpg

SEAT_COUNT = 40
MIGRATIONS = [
    """CREATE TYPE async_state AS ENUM ('free', 'sold');
       CREATE TABLE async_seats (
         id serial PRIMARY KEY, state async_state NOT NULL DEFAULT 'free', buyer varchar(5), tags text[])""",
    """ALTER TABLE async_seats ALTER buyer TYPE text, ADD doors_open time DEFAULT '19:30';
       ALTER TYPE async_state ADD VALUE 'held' BEFORE 'sold'""",
]


async def migrate(pool, version):
    """Applies the migration once, however many connections try at the same time."""
    async with pool.acquire() as connection, connection.transaction():
        await connection.execute("SELECT pg_advisory_xact_lock(1)")
        await connection.execute("CREATE TABLE IF NOT EXISTS async_versions (version int PRIMARY KEY)")
        if not await connection.fetchval("SELECT true FROM async_versions WHERE version = $1", version):
            await connection.execute(MIGRATIONS[version])
            await connection.execute("INSERT INTO async_versions VALUES ($1)", version)


async def buy_seat(pool, buyer):
    return await pool.fetchval(
        """UPDATE async_seats SET state = $1, buyer = $2, tags = $3
           WHERE id = (SELECT id FROM async_seats WHERE state = ANY ($4) LIMIT 1 FOR UPDATE SKIP LOCKED)
           RETURNING id""",
        "sold", buyer, ["web"], ["free", "held"])


async def main():
    async with asyncpg.create_pool() as pool:
        for version in range(len(MIGRATIONS)):
            await asyncio.gather(*(migrate(pool, version) for _ in range(3)))
        columns = await pool.fetch(
            """SELECT column_name, udt_name FROM information_schema.columns
               WHERE table_name = 'async_seats' ORDER BY ordinal_position""")
        assert [tuple(column) for column in columns] == [
            ("id", "int4"), ("state", "async_state"), ("buyer", "text"), ("tags", "_text"), ("doors_open", "time")]
        await pool.executemany("INSERT INTO async_seats (state) VALUES ($1)", [("free",)] * SEAT_COUNT)
        seat_ids = await asyncio.gather(*(buy_seat(pool, f"buyer {i}") for i in range(SEAT_COUNT)))
        assert None not in seat_ids and len(set(seat_ids)) == SEAT_COUNT, seat_ids
        async with pool.acquire() as connection, connection.transaction():
            rows = [row async for row in connection.cursor("SELECT * FROM async_seats", prefetch=7)]
        assert [(row["state"], row["tags"], row["doors_open"].hour) for row in rows] == [("sold", ["web"], 19)] * SEAT_COUNT
        await pool.execute("TRUNCATE async_seats")
        await pool.copy_records_to_table("async_seats", records=rows)
        assert await pool.fetch("SELECT * FROM async_seats") == rows
    print("passed")


asyncio.run(main())
