import java.nio.file.*;
import java.util.concurrent.ConcurrentSkipListSet;
import mobile.*;

/** Opens the venue at an address with a file of roots, prints what a player needs, and then serves that player. */
public class App {
  public static void main(String[] args) throws Exception {
    var bound = new ConcurrentSkipListSet<String>();
    Config config = new Config();
    config.setURL(args[0]);
    config.setRoots(Files.readString(Path.of(args[1])));
    config.setNetworks("wifi, cellular");
    config.setBinder((network, socket) -> {
      bound.add(network);
      if (network.equals("cellular")) throw new Exception("no signal");
    });
    Client client = Mobile.open(config);
    System.out.println(client.feeds().contains("\"main\"") + " " + bound + " at " + client.address("main"));
    Thread.sleep(Long.MAX_VALUE);
  }
}
