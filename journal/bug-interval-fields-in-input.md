# COPY and loads ignored the fields of an interval column

A model that read the code found it. `5` in an `interval minute` column was read as five seconds.
Loaders refused such a table as invalid, because no column definition can declare its type.

Cause: Both parsed the text without the type modifier.

Fix: They use the function that reads literals. Only `CREATE TABLE AS` with a literal such as `interval '1' minute`
makes such a column; a column definition with fields is refused. Loaders accept the type.

Test: `test_fields_of_an_interval_column_apply_to_its_input`.
