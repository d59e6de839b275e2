import java.math.BigDecimal;
import java.sql.*;
import java.time.*;
import java.util.*;

/** Prints what the JDBC driver reports for the database at the URL in the first argument, which has schema.sql. */
public class JdbcClient {
  public static void main(String[] arguments) throws SQLException {
    try (Connection connection = DriverManager.getConnection(arguments[0])) {
      if (arguments[1].equals("metadata")) {
        printMetadata(connection.getMetaData());
        return;
      }
      connection.setAutoCommit(false);
      connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
      System.out.println(connection.getTransactionIsolation() + " " + connection.getSchema() + " " + connection.isValid(0));
      insertBatch(connection);
      recoverFromViolation(connection);
      fetchInParts(connection);
      connection.createStatement().execute("DROP TABLE parcels");
      connection.commit();
    }
  }

  static void printRows(String title, ResultSet rows) throws SQLException {
    ResultSetMetaData columns = rows.getMetaData();
    while (rows.next()) {
      StringJoiner line = new StringJoiner(", ", title + ": ", "");
      for (int i = 1; i <= columns.getColumnCount(); ++i) line.add(columns.getColumnLabel(i) + "=" + rows.getObject(i));
      System.out.println(line);
    }
  }

  static void printMetadata(DatabaseMetaData metadata) throws SQLException {
    System.out.println(metadata.getDatabaseMajorVersion() + " " + metadata.getMaxTableNameLength() + " "
        + metadata.getMaxColumnsInIndex() + " " + metadata.getDefaultTransactionIsolation());
    printRows("schema", metadata.getSchemas());
    for (String schema : List.of("public", "archive")) {
      printRows("table", metadata.getTables(null, schema, "%", null));
      printRows("column", metadata.getColumns(null, schema, "%", "%"));
      printRows("function", metadata.getFunctions(null, schema, "%"));
      printRows("procedure", metadata.getProcedures(null, schema, "%"));
      for (String table : List.of("customers", "orders", "Old Orders")) {
        printRows("primary key", metadata.getPrimaryKeys(null, schema, table));
        printRows("imported key", metadata.getImportedKeys(null, schema, table));
        printRows("exported key", metadata.getExportedKeys(null, schema, table));
        printRows("row identifier", metadata.getBestRowIdentifier(null, schema, table, 0, true));
        // The other columns are statistics.
        for (ResultSet index = metadata.getIndexInfo(null, schema, table, false, true); index.next();) {
          for (String name : List.of("INDEX_NAME", "NON_UNIQUE", "ORDINAL_POSITION", "COLUMN_NAME", "ASC_OR_DESC"))
            System.out.println("index: " + name + "=" + index.getString(name));
        }
      }
    }
    for (ResultSet type = metadata.getTypeInfo(); type.next();) {
      if (type.getString("TYPE_NAME").equals("numeric")) System.out.println("type: " + type.getInt("DATA_TYPE"));
    }
  }

  static void insertBatch(Connection connection) throws SQLException {
    connection.createStatement().execute("CREATE TABLE parcels (id bigserial PRIMARY KEY, code varchar(9) NOT NULL UNIQUE,"
        + " price numeric(8,2), sent_at timestamptz, due_on date, token uuid, sizes int[], weight float8)");
    PreparedStatement insert = connection.prepareStatement(
        "INSERT INTO parcels (code, price, sent_at, due_on, token, sizes, weight) VALUES (?, ?, ?, ?, ?, ?, ?)",
        Statement.RETURN_GENERATED_KEYS);
    for (int i = 0; i < 300; ++i) {
      insert.setString(1, "code " + i);
      insert.setBigDecimal(2, i % 7 == 0 ? null : BigDecimal.valueOf(i, 1));
      insert.setTimestamp(3, new Timestamp(1_700_000_000_123L + i));
      insert.setObject(4, LocalDate.ofEpochDay(i));
      insert.setObject(5, new UUID(i, i));
      insert.setArray(6, connection.createArrayOf("int4", new Integer[] {i, null}));
      insert.setDouble(7, i / 3.0);
      insert.addBatch();
    }
    System.out.println("batch: " + Arrays.stream(insert.executeBatch()).sum());
    printRows("generated key", insert.getGeneratedKeys());
    connection.commit();
  }

  static void recoverFromViolation(Connection connection) throws SQLException {
    Savepoint savepoint = connection.setSavepoint();
    try (Statement batch = connection.createStatement()) {
      batch.addBatch("DELETE FROM parcels WHERE id = 9");
      batch.addBatch("INSERT INTO parcels (code) VALUES ('code 1')");
      batch.executeBatch();
    } catch (BatchUpdateException error) {
      System.out.println("violation: " + error.getSQLState());
      connection.rollback(savepoint);
    }
  }

  static void fetchInParts(Connection connection) throws SQLException {
    PreparedStatement select = connection.prepareStatement("SELECT * FROM parcels WHERE id > ? ORDER BY id");
    select.setFetchSize(40);
    // From the fifth execution on, the driver uses a named statement and binary results.
    for (int i = 0; i < 7; ++i) {
      select.setInt(1, i * 40);
      printRows("fetched", select.executeQuery());
    }
    ResultSetMetaData columns = select.getMetaData();
    for (int i = 1; i <= columns.getColumnCount(); ++i) {
      System.out.println("result column: " + columns.getColumnTypeName(i) + " " + columns.getPrecision(i) + " "
          + columns.getTableName(i) + " " + columns.isNullable(i) + " " + columns.isAutoIncrement(i));
    }
  }
}
