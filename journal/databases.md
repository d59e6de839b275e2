# Several databases

Test runners create a database, use it and drop it. Until then every name in a URL denoted the one database, and those URLs must keep working.

| Option | Verdict |
| --- | --- |
| A catalog for each database | Page servers, loaders and the controller would each need all of them |
| Prefixed schema names, translated at the session | Copies each table's definition, whose identity the plan cache and the statistics rely on |
| **A database id on each schema and object** | Chosen. A session sees a filtered copy of the catalog, which shares the definitions. A cluster without a second database makes no copy |

A name that no created database has denotes the default one. That has two dangers. After `DROP DATABASE test`, a test suite would run in the default database, so the
last 1,000 dropped names are kept and refused at login. And `CREATE DATABASE app` would hide the tables from clients that use `app` as an alias, so it is refused while such a
session exists. A session resolves its name to an id once.

At first all databases shared advisory locks, notification channels, the privileges on the database, default privileges, parameter defaults and the connection limit. Two
test suites would have blocked each other on a migration lock, and `ALTER DATABASE sidedb SET` silently changed both. Now each of those has the database's id in its key. The privileges
are stored under the greatest object id minus that id, which for the default database is where earlier releases stored them. The commands of `sidedb` name only tables of the default database.

The first version had a serious bug: `COPY FROM` on the scan endpoint reads the catalog itself instead of through its snapshot, so it loaded into the default database's table of the same name. Any
code that resolves a session's names must call `select_database()` first.
