# The migration guide exported only the stored columns of plain tables

**Found** by a model tester who followed the guide on public schemas.

**Cause.** The guide ran `COPY table TO STDOUT` for each row of the source's `pg_stat_user_tables`. That form omits generated
columns, so the plain column that the guide recommends in their place was loaded as NULL. It also refuses partitioned tables and
materialized views. Beyond 32 tables the guide said "load parents first", which no order satisfies for a cycle of foreign keys.

**Fix.** The list of tables and columns comes from the destination, and each is exported by a query. Foreign keys and `NOT VALID`
constraints are dropped before the loads and added afterwards, so groups of 32 tables load in any order. The verification used
two process substitutions, whose failures the shell ignores; it now uses pipelines, and also reports tables that the destination lacks.

**Wrong guess.** The first version queried each table without `ONLY`. A model reviewer found that the rows of an inheriting table
were then loaded into its parent too, and that the verification accepted this.

**Rejected.** Sorting the tables by foreign key depth fails for a cycle that crosses two groups.

**Test.** `tests/cluster/test_migration.py` runs the guide's code blocks on a source with all these cases and a cycle of 40 tables.
