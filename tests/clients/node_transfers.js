// The node-postgres clients of test_driver_failover.py. The argument is the URL.
const { setTimeout: sleep } = require("node:timers/promises");
const { Pool } = require("pg");

const pool = new Pool({ connectionString: process.argv[2] });
let isStopped = false;

// The pattern of the driver's manual.
async function runTransfer(name, number) {
  const client = await pool.connect();
  try {
    await client.query("BEGIN");
    for (const amount of [-100, 100]) {
      const statementName = name === "node-prepared" ? "insert_entry" : undefined;
      await client.query({ name: statementName, text: "INSERT INTO entries VALUES ($1, $2, $3)", values: [name, number, amount] });
      await sleep(5);
    }
    await client.query("COMMIT");
    return "committed";
  } catch (error) {
    await client.query("ROLLBACK");
    return error.code ?? error.message;
  } finally {
    client.release();
  }
}

async function runTransfers(name) {
  for (let number = 0; !isStopped; number++) {
    console.log(name, number, await runTransfer(name, number));
    await sleep(5);
  }
}

process.stdin.on("end", () => (isStopped = true)).resume();
Promise.all(["node-pool", "node-prepared"].map(runTransfers)).then(() => pool.end());
