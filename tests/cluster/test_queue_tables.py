"""A read of a queue's head costs the same number of page server requests, however many jobs were deleted."""

import concurrent.futures

import pytest

DELETED_JOB_COUNT = 150_000
BATCH_ROW_COUNT = 25_000
WAITING_JOB_COUNT = 60
# The condition, the order, and the statement that finishes the jobs with ids in a range.
DELETE_JOBS = "DELETE FROM {table} WHERE id BETWEEN %s AND %s"
QUEUES = {
    "by_key": ("true", "id", DELETE_JOBS),
    "by_index": ("true", "run_at", DELETE_JOBS),
    "by_descending_index": ("true", "rank DESC", DELETE_JOBS),
    "by_state": ("state = 'new'", "id", "UPDATE {table} SET state = 'done' WHERE id BETWEEN %s AND %s"),
}
INDEXES = {"by_index": "run_at", "by_descending_index": "rank", "by_state": "state, id"}


def count_range_reads(cluster):
    return sum(node["metrics"].get("range_page_reads", 0) for node in cluster.list_nodes("primary"))


def insert_jobs(connection, table, first_id, last_id):
    connection.execute(f"INSERT INTO {table} SELECT g, g, -g, 'new' FROM generate_series({first_id}, {last_id}) g")


def create_queue(connection, table, index_columns):
    connection.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, run_at int, rank int, state text)")
    if index_columns:
        connection.execute(f"CREATE INDEX ON {table} ({index_columns})")


@pytest.mark.parametrize("table", QUEUES)
def test_dequeue_skips_the_deleted_jobs(cluster, table):
    condition, order, finish_jobs = QUEUES[table]
    finish_jobs = finish_jobs.format(table=table)
    dequeue = f"SELECT id FROM {table} WHERE {condition} ORDER BY {order} LIMIT 1 FOR UPDATE SKIP LOCKED"
    with cluster.connect_primary() as worker, cluster.connect_primary() as slow_worker:
        create_queue(worker, table, INDEXES.get(table))
        insert_jobs(worker, table, 0, 0)
        slow_worker.execute("BEGIN")
        assert slow_worker.execute(dequeue).fetchall() == [(0,)]
        for first_id in range(1, DELETED_JOB_COUNT, BATCH_ROW_COUNT):
            insert_jobs(worker, table, first_id, first_id + BATCH_ROW_COUNT - 1)
            worker.execute(finish_jobs, (first_id, first_id + BATCH_ROW_COUNT - 1))
        first_id = DELETED_JOB_COUNT + 1
        insert_jobs(worker, table, first_id, DELETED_JOB_COUNT + WAITING_JOB_COUNT)
        assert worker.execute(dequeue).fetchall() == [(first_id,)]

        read_count = count_range_reads(cluster)
        for job_id in range(first_id, first_id + WAITING_JOB_COUNT):
            assert worker.execute(dequeue).fetchall() == [(job_id,)]
            worker.execute(finish_jobs, (job_id, job_id))
        # One request passes at most 65,536 tombstones, and the first ones of a dequeue only 256.
        assert count_range_reads(cluster) - read_count <= 4 * WAITING_JOB_COUNT

        assert worker.execute(dequeue).fetchall() == []
        worker.execute(f"DELETE FROM {table} WHERE id = 777")
        insert_jobs(worker, table, 777, 777)
        assert worker.execute(dequeue).fetchall() == [(777,)]
        slow_worker.execute("ROLLBACK")
        assert worker.execute(dequeue).fetchall() == [(0,)]


def test_concurrent_workers_take_each_job_once(cluster):
    producer_count, jobs_per_producer = 3, 400
    with cluster.connect_primary() as connection:
        create_queue(connection, "shared", "run_at")
        insert_jobs(connection, "shared", 0, 19_999)
        connection.execute("DELETE FROM shared")

    def exchange_jobs(index):
        """Inserts jobs among the tombstones, and takes one after each."""
        taken_ids = []
        with cluster.connect_primary() as connection:
            for step in range(jobs_per_producer):
                job_id = (step * producer_count + index) * 7919 % 20_000
                insert_jobs(connection, "shared", job_id, job_id)
                taken_ids += connection.execute(
                    "DELETE FROM shared WHERE id = "
                    "(SELECT id FROM shared ORDER BY run_at LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id"
                ).fetchall()
        return taken_ids

    with concurrent.futures.ThreadPoolExecutor(producer_count) as pool:
        taken_ids = [row for rows in pool.map(exchange_jobs, range(producer_count)) for row in rows]
    with cluster.connect_primary() as connection:
        remaining_ids = connection.execute("SELECT id FROM shared ORDER BY run_at").fetchall()
    expected_ids = [(number * 7919 % 20_000,) for number in range(producer_count * jobs_per_producer)]
    assert sorted(taken_ids + remaining_ids) == sorted(expected_ids)
