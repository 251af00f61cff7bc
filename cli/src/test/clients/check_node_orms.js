// Migrates twice, introspects and queries with TypeORM, Kysely and Drizzle, at their defaults.
const assert = require("node:assert/strict");
const { execFileSync } = require("node:child_process");
const fs = require("node:fs");
const os = require("node:os");
const path = require("node:path");
const { Pool } = require("pg");

const connection = {
  host: process.env.PGHOST,
  port: Number(process.env.PGPORT),
  user: process.env.PGUSER,
  password: process.env.PGPASSWORD,
  database: process.env.PGDATABASE,
  ssl: { ca: fs.readFileSync(process.env.PGSSLROOTCERT, "utf8"), host: process.env.PGHOST },
};

async function checkTypeOrm() {
  const { DataSource, EntitySchema } = require("typeorm");
  const order = new EntitySchema({
    name: "typeorm_order",
    columns: {
      id: { type: "uuid", primary: true, generated: "uuid" },
      address: { type: "inet", nullable: true },
      state: { type: "enum", enum: ["held", "sold"], default: "held" },
      price: { type: "int" },
      tax: { type: "int", asExpression: "price / 5", generatedType: "STORED" },
    },
    indices: [{ columns: ["state", "price"] }],
  });
  const source = new DataSource({ type: "postgres", ...connection, username: connection.user, entities: [order], synchronize: true });
  await source.initialize();
  assert.deepEqual((await source.driver.createSchemaBuilder().log()).upQueries, []);
  const orders = source.getRepository(order);
  const { id } = await orders.save({ address: "10.0.0.1", price: 50 });
  assert.deepEqual(await orders.findOneBy({ id }), { id, address: "10.0.0.1", state: "held", price: 50, tax: 10 });
  await source.destroy();
}

async function checkKysely() {
  const { Kysely, Migrator, PostgresDialect } = await import("kysely");
  const database = new Kysely({ dialect: new PostgresDialect({ pool: new Pool(connection) }) });
  const createTable = (migrated) =>
    migrated.schema.createTable("kysely_seat").addColumn("id", "serial", (column) => column.primaryKey()).addColumn("code", "text").execute();
  const migrator = new Migrator({ db: database, provider: { getMigrations: async () => ({ first: { up: createTable } }) } });
  for (const expectedCount of [1, 0]) {
    const { error, results } = await migrator.migrateToLatest();
    assert.ifError(error);
    assert.equal(results.length, expectedCount);
  }
  const table = (await database.introspection.getTables()).find(({ name }) => name === "kysely_seat");
  assert.deepEqual(table.columns.map(({ isAutoIncrementing }) => isAutoIncrementing), [true, false]);
  assert.deepEqual(await database.insertInto("kysely_seat").values({ code: "A1" }).returning("code").execute(), [{ code: "A1" }]);
  await database.destroy();
}

async function checkDrizzle() {
  const directory = fs.mkdtempSync(path.join(os.tmpdir(), "drizzle-"));
  try {
    fs.symlinkSync(path.dirname(path.dirname(require.resolve("drizzle-orm"))), path.join(directory, "node_modules"));
    fs.writeFileSync(
      path.join(directory, "schema.js"),
      `const { pgTable, integer, text, unique } = require("drizzle-orm/pg-core");
       exports.seats = pgTable("drizzle_seats", { id: integer().primaryKey().generatedAlwaysAsIdentity(), code: text() },
         (table) => [unique().on(table.code).nullsNotDistinct()]);`,
    );
    const configuration = { dialect: "postgresql", schema: "schema.js", dbCredentials: connection, tablesFilter: "drizzle_*" };
    fs.writeFileSync(path.join(directory, "drizzle.config.json"), JSON.stringify(configuration));
    const runKit = (command) => execFileSync("node", ["node_modules/drizzle-kit/bin.cjs", command], { cwd: directory, encoding: "utf8" });
    ["generate", "migrate", "migrate", "pull"].forEach(runKit);
    assert.match(fs.readFileSync(path.join(directory, "drizzle/schema.ts"), "utf8"), /generatedAlwaysAsIdentity.*startWith: 1/);
    const { seats } = require(path.join(directory, "schema.js"));
    const pool = new Pool(connection);
    const database = require("drizzle-orm/node-postgres").drizzle(pool);
    assert.equal((await database.insert(seats).values([{}, {}]).onConflictDoNothing().returning()).length, 1);
    await pool.end();
  } finally {
    fs.rmSync(directory, { recursive: true });
  }
}

({ typeorm: checkTypeOrm, kysely: checkKysely, drizzle: checkDrizzle })[process.argv[2]]().then(() => console.log("passed"));
