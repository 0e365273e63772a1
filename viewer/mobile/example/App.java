import java.nio.file.*;
import java.util.concurrent.ConcurrentSkipListSet;
import mobile.*;

/**
 * An app with no screen, for a desktop's JVM. It opens the venue at an address, with a file of roots, prints what a player and a user
 * interface would be given, and then serves that player.
 */
public class App implements Listener {
  public static void main(String[] args) throws Exception {
    var bound = new ConcurrentSkipListSet<String>();
    Config config = new Config();
    config.setURL(args[0]);
    config.setRoots(Files.readString(Path.of(args[1])));
    config.setNetworks("wifi, cellular");
    config.setBinder((network, socket) -> { // on Android: Network.bindSocket
      bound.add(network);
      if (network.equals("cellular")) throw new Exception("no signal");
    });
    config.setListener(new App());
    Client client = Mobile.open(config);
    System.out.println("all feeds " + client.feeds());
    System.out.println("networks " + bound);
    System.out.println("tracks " + client.tracks("main"));
    System.out.println("rewound at " + client.rewound("main", 6));
    System.out.println("live at " + client.address("main"));
    Thread.sleep(Long.MAX_VALUE);
  }

  // On Android, post each of these to the main thread.

  @Override
  public void onFeeds(String json) {
    System.out.println("feeds are now " + json);
  }

  @Override
  public void onProblem(String text) {
    System.out.println(text.isEmpty() ? "all is well again" : "no video: " + text);
  }

  @Override
  public void onBitrate(int kbps) {
    System.out.println("playing at " + kbps + " kbit/s");
  }
}
