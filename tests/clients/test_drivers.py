"""Each driver runs the same program on SideDB and on PostgreSQL, with the same results."""

import datetime
import decimal
import os
import uuid
from pathlib import Path

import psycopg
import pytest
import sqlalchemy
from psycopg.types import TypeInfo
from psycopg.types.json import Jsonb
from sqlalchemy import orm
from sqlalchemy.dialects import postgresql
from support.cluster import DEPENDENCY_DIRECTORY, run_program, run_psql
from support.known_bugs import check_result, mark_known_bug

DIRECTORY = Path(__file__).parent


def get_server_address(url):
    """Of the host that libpq selects, because the other drivers spell lists of hosts differently."""
    with psycopg.connect(url) as connection:
        return f"{connection.info.host}:{connection.info.port}"


def run_jdbc_client(url, mode, cluster=None):
    """With cluster, the driver verifies its certificate and sends its password."""
    driver = DEPENDENCY_DIRECTORY / "debian/usr/share/java/postgresql.jar"
    options = ["-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-Duser.timezone=Europe/Berlin", "-cp", driver]
    jdbc_url = f"jdbc:postgresql://{get_server_address(url)}/sidedb?user=sidedb"
    if cluster:
        root_certificate = cluster.credentials_directory / "root.crt"
        jdbc_url += f"&password={cluster.read_password()}&sslmode=verify-full&sslrootcert={root_certificate}"
    return run_program("java", *options, DIRECTORY / "JdbcClient.java", jdbc_url, mode).stdout.splitlines()


def test_jdbc_metadata(cluster, reference, endpoint_url):
    assert run_jdbc_client(endpoint_url, "metadata", cluster) == run_jdbc_client(reference.url, "metadata")


def test_jdbc_batches_generated_keys_and_fetch_size(cluster, reference):
    lines = run_jdbc_client(cluster.primary_url, "rows", cluster)
    assert lines == run_jdbc_client(reference.url, "rows")
    assert {"batch: 300", "violation: 23505"} <= set(lines)


def test_node_postgres(cluster, reference):
    def run_client(url):
        environment = {**os.environ, "NODE_PATH": str(DEPENDENCY_DIRECTORY / "node/node_modules")}
        return run_program("node", DIRECTORY / "node_client.js", url, env=environment).stdout.splitlines()

    url = cluster.run_command("url", "stable-primary", "--with-password").stdout.strip()
    tls_parameters = f"sslmode=verify-full&sslrootcert={cluster.credentials_directory}/root.crt"
    lines = run_client(url.replace("sslmode=disable", tls_parameters))
    assert lines == run_client(url)
    assert lines == run_client(reference.url)
    assert len(lines) == 8


def make_sample_row(number):
    time = datetime.datetime(2024, 2, 29, tzinfo=datetime.UTC) + datetime.timedelta(seconds=number / 8)
    price = decimal.Decimal(number) / 4
    return (number, f"ü\t{number}", price, time, uuid.UUID(int=number), [number, None], Jsonb({"a": number}), b"\0\xff")


def run_psycopg_client(url, is_binary):
    types = ["int4", "text", "numeric", "timestamptz", "uuid", "int8[]", "jsonb", "bytea"]
    copy_options = "(FORMAT binary)" if is_binary else ""
    with psycopg.connect(url) as connection, connection.cursor(binary=is_binary) as cursor:
        cursor.execute(
            f"CREATE TABLE samples ({', '.join(f'c{i} {t}' for i, t in enumerate(types))}, PRIMARY KEY (c0))"
        )
        insert = f"INSERT INTO samples VALUES ({', '.join(['%b' if is_binary else '%t'] * len(types))})"
        with connection.pipeline():
            cursor.executemany(insert, map(make_sample_row, range(100)))
            with pytest.raises(psycopg.errors.UniqueViolation), connection.transaction():
                cursor.executemany(insert, map(make_sample_row, [500, 1, 501]))
        with cursor.copy(f"COPY samples FROM STDIN {copy_options}") as copy:
            copy.set_types(types)
            for number in range(100, 200):
                copy.write_row(make_sample_row(number))
        connection.commit()
        results = [cursor.execute("SELECT * FROM samples WHERE c0 = ANY (%s) ORDER BY 1", [[1, 150, 500]]).fetchall()]
        with cursor.copy(f"COPY (SELECT * FROM samples ORDER BY 1) TO STDOUT {copy_options}") as copy:
            copy.set_types(types)
            results.append(list(copy.rows()))
        with connection.cursor("parts", binary=is_binary) as server_cursor:
            server_cursor.execute("SELECT * FROM samples WHERE c0 >= %s ORDER BY 1", [20])
            server_cursor.scroll(5)
            results += [server_cursor.fetchmany(7), list(server_cursor)]
        type_info = TypeInfo.fetch(connection, "timestamptz")
        results += [(type_info.oid, type_info.array_oid, type_info.regtype), TypeInfo.fetch(connection, "hstore")]
        cursor.execute("DROP TABLE samples")
    return results


@pytest.mark.parametrize("is_binary", [False, True], ids=["text", "binary"])
def test_psycopg_pipeline_copy_and_server_cursor(cluster, reference, is_binary):
    assert run_psycopg_client(cluster.primary_url, is_binary) == run_psycopg_client(reference.url, is_binary)


class Model(orm.DeclarativeBase):
    pass


class Author(Model):
    __tablename__ = "authors"
    id: orm.Mapped[int] = orm.mapped_column(primary_key=True)
    name: orm.Mapped[str] = orm.mapped_column(sqlalchemy.String(30), unique=True, comment="As printed")
    created_at: orm.Mapped[datetime.datetime] = orm.mapped_column(server_default=sqlalchemy.func.now())
    books: orm.Mapped[list["Book"]] = orm.relationship(cascade="all, delete-orphan", order_by="Book.id")


class Book(Model):
    __tablename__ = "books"
    id: orm.Mapped[int] = orm.mapped_column(sqlalchemy.Identity(), primary_key=True)
    author_id: orm.Mapped[int] = orm.mapped_column(sqlalchemy.ForeignKey("authors.id"), index=True)
    price: orm.Mapped[decimal.Decimal] = orm.mapped_column(sqlalchemy.Numeric(6, 2))
    details: orm.Mapped[dict] = orm.mapped_column(sqlalchemy.JSON)


def run_orm_client(url):
    engine = sqlalchemy.create_engine("postgresql+psycopg://", creator=lambda: psycopg.connect(url))
    Model.metadata.create_all(engine)
    Model.metadata.create_all(engine)
    with orm.Session(engine) as session:
        for i in range(5):
            session.add(Author(name=f"author {i}", books=[Book(price=j + 0.5, details={"n": j}) for j in range(i)]))
        session.commit()
        session.get(Author, 3, with_for_update=True).books[0].price += 10
        session.delete(session.get(Author, 4))
        session.commit()
        query = sqlalchemy.select(Author).where(Author.books.any()).order_by(Author.name).limit(3)
        results = [
            (author.name, [(book.id, book.price, book.details) for book in author.books])
            for author in session.scalars(query.options(orm.joinedload(Author.books))).unique()
        ]
        total = sqlalchemy.select(sqlalchemy.func.sum(Book.price)).where(Book.details["n"].as_integer() < 2)
        results.append(session.scalar(total))
    Model.metadata.drop_all(engine)
    engine.dispose()
    return results


def test_sqlalchemy_orm_round_trip(cluster, reference):
    assert run_orm_client(cluster.primary_url) == run_orm_client(reference.url)


def run_migration_client(url):
    """Reflects a table after a migration, as Alembic's comparison with a model does."""
    engine = sqlalchemy.create_engine("postgresql+psycopg://", creator=lambda: psycopg.connect(url))
    metadata = sqlalchemy.MetaData()
    holds = sqlalchemy.Table(
        "holds",
        metadata,
        sqlalchemy.Column("id", sqlalchemy.BigInteger, sqlalchemy.Identity(), primary_key=True),
        sqlalchemy.Column("owner", sqlalchemy.Text, unique=True),
        sqlalchemy.Column("state", sqlalchemy.Enum("held", "booked", name="hold_state"), server_default="held"),
        sqlalchemy.Column("weight", sqlalchemy.Integer, server_default="1"),
    )
    with engine.begin() as connection:
        metadata.create_all(connection)
        connection.execute(postgresql.insert(holds).on_conflict_do_nothing(), [{"owner": "Ann"}, {"owner": "Ann"}])
        connection.exec_driver_sql("ALTER TABLE holds ADD lane text NOT NULL DEFAULT 'none'")
    with engine.begin() as connection:
        inspector = sqlalchemy.inspect(connection)
        results = [repr(inspector.get_columns("holds")), inspector.get_enums()]
        results.append(connection.execute(holds.select().where(holds.c.owner == "Ann")).all())
        metadata.drop_all(connection)
    engine.dispose()
    return results


def test_sqlalchemy_migration_with_user_types(cluster, reference):
    assert run_migration_client(cluster.primary_url) == run_migration_client(reference.url)


def test_psql_copies_a_file_in_and_out(cluster, endpoint_url, tmp_path):
    content = 'id,note\n1,"a, ""b""\nc"\n2,\n3,""\n'
    (tmp_path / "input.csv").write_text(content)
    run_psql(cluster.primary_url, "-c", "CREATE TABLE notes (id int PRIMARY KEY, note text)")
    assert run_psql(endpoint_url, "-c", r"\copy notes FROM input.csv CSV HEADER", cwd=tmp_path) == "COPY 3\n"
    run_psql(endpoint_url, "-c", r"\copy (SELECT * FROM notes ORDER BY id) TO output.csv CSV HEADER", cwd=tmp_path)
    run_psql(cluster.primary_url, "-c", "DROP TABLE notes")
    assert (tmp_path / "output.csv").read_text() == content


def close_undeclared_cursor(url):
    """Returns the error's message, or None."""
    with psycopg.connect(url, autocommit=True) as connection:
        try:
            connection.cursor("undeclared", withhold=True).close()
        except psycopg.errors.FeatureNotSupported as error:
            assert "pg_cursors" in str(error)
            return error.diag.message_primary
    return None


@mark_known_bug("pg_cursors is not supported")
@pytest.mark.filterwarnings("ignore::ResourceWarning")
def test_psycopg_closes_a_named_cursor_that_it_has_not_declared(endpoint_url, reference):
    assert close_undeclared_cursor(reference.url) is None
    check_result(close_undeclared_cursor(endpoint_url), None)
