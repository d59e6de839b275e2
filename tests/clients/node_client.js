// Prints what node-postgres returns from the database at the URL in the first argument.
const { Pool } = require("pg");

async function printResult(client, query, values) {
  try {
    const { command, rowCount, rows, fields } = await client.query(query, values);
    console.log(JSON.stringify([command, rowCount, rows, fields.map((field) => field.dataTypeID)]));
  } catch (error) {
    console.log(JSON.stringify([error.code, error.table, error.constraint, error.detail]));
  }
}

async function main() {
  const pool = new Pool({ connectionString: process.argv[2] });
  const client = await pool.connect();
  await client.query(`CREATE TABLE events (id serial PRIMARY KEY, name text UNIQUE, amount numeric, at timestamptz,
                                           tags text[], payload jsonb, content bytea, is_done boolean)`);
  const insert = { name: "insert", text: "INSERT INTO events VALUES (DEFAULT, $1, $2, $3, $4, $5, $6, $7) RETURNING *" };
  for (const name of ["first", "it's ü", null, "first"]) {
    await printResult(client, insert, [name, 1.25, new Date(1e12), ["a", 'b"', null], { a: [1] }, Buffer.of(0, 255), true]);
  }
  await client.query("BEGIN");
  await printResult(client, "UPDATE events SET amount = amount * $1 WHERE id = ANY ($2)", [2, [1, 3]]);
  await printResult(pool, "SELECT count(*), sum(amount), max(at) - $1::timestamptz AS age FROM events", [new Date(0)]);
  await client.query("COMMIT");
  await printResult(client, { text: "SELECT id, amount FROM events ORDER BY id LIMIT $1", rows: 2 }, [10]);
  await printResult(client, "SELECT column_name FROM information_schema.columns WHERE table_name = $1 ORDER BY 1", ["events"]);
  await client.query("DROP TABLE events");
  client.release();
  await pool.end();
}

main();
