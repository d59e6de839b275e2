// The JDBC clients of test_driver_failover.py. The argument is the URL.
import java.sql.*;
import org.postgresql.ds.PGConnectionPoolDataSource;

public class JdbcTransfers {
  static volatile boolean isStopped;

  static String runTransfer(javax.sql.PooledConnection pooled, String name, int number) {
    // Closing a pooled connection rolls its transaction back.
    try (Connection connection = pooled.getConnection();
        PreparedStatement insert = connection.prepareStatement("INSERT INTO entries VALUES (?, ?, ?)")) {
      connection.setAutoCommit(false);
      for (int amount : new int[] {-100, 100}) {
        insert.setString(1, name);
        insert.setInt(2, number);
        insert.setInt(3, amount);
        if (name.equals("jdbc-batch")) {
          insert.addBatch();
        } else {
          insert.execute();
        }
        Thread.sleep(5);
      }
      insert.executeBatch();
      connection.commit();
      Thread.sleep(5);
      return "committed";
    } catch (SQLException error) {
      return error.getSQLState();
    } catch (Exception error) {
      return error.getClass().getSimpleName();
    }
  }

  public static void main(String[] arguments) throws Exception {
    for (String mode : new String[] {"never", "always", "conservative", "batch"}) {
      PGConnectionPoolDataSource source = new PGConnectionPoolDataSource();
      source.setURL(arguments[0] + (mode.equals("batch") ? "" : "&autosave=" + mode));
      javax.sql.PooledConnection pooled = source.getPooledConnection();
      String name = "jdbc-" + mode;
      new Thread(() -> {
        for (int number = 0; !isStopped; number++)
          System.out.println(name + " " + number + " " + runTransfer(pooled, name, number));
      }).start();
    }
    System.in.read();
    isStopped = true;
  }
}
