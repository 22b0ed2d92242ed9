import java.io.File;
import java.nio.ByteBuffer;
import java.util.Arrays;
import roamlink.Call;
import roamlink.Endpoint;
import roamlink.EndpointOptions;
import roamlink.Event;

/** The Java form of frame_cost_probe.cc. */
public final class FrameCostProbe {
  private FrameCostProbe() {}

  public static void main(String[] arguments) throws InterruptedException {
    try (Endpoint sender = openEndpoint(arguments[0]);
         Endpoint receiver = openEndpoint(arguments[1])) {
      waitForEvent(receiver, Event.Registered.class);
      Call outgoing = sender.openCall(receiver.getName());
      Call incoming = waitForEvent(receiver, Event.IncomingCall.class).call;
      ByteBuffer payload = ByteBuffer.allocateDirect(80);
      ByteBuffer destination = ByteBuffer.allocateDirect(Call.MAX_FRAME_SIZE);
      long[] costsNs = new long[Integer.parseInt(arguments[2])];
      int count = 0;
      while (count < costsNs.length) {
        payload.clear();
        destination.clear();
        waitForInterval(Long.parseLong(arguments[3]));
        long startNs = System.nanoTime();
        boolean hasFrame = receiver.pollEvent() != null && incoming.pollFrame(destination) != null;
        outgoing.sendFrame(payload);
        long costNs = System.nanoTime() - startNs;
        if (hasFrame) {
          costsNs[count++] = costNs;
        }
      }
      Arrays.stream(costsNs).forEach(System.out::println);
    }
  }

  private static void waitForInterval(long intervalUs) throws InterruptedException {
    long endNs = System.nanoTime() + intervalUs * 1000;
    if (intervalUs >= 1000) {
      Thread.sleep(intervalUs / 1000);
    }
    while (System.nanoTime() < endNs) {
    }
  }

  private static Endpoint openEndpoint(String stateDirectory) {
    EndpointOptions options = new EndpointOptions();
    options.stateDirectory = new File(stateDirectory);
    return Endpoint.open(options);
  }

  private static <T> T waitForEvent(Endpoint endpoint, Class<T> type) throws InterruptedException {
    while (true) {
      Event event = endpoint.waitEvent();
      if (type.isInstance(event)) {
        return type.cast(event);
      }
    }
  }
}
