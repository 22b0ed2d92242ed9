package roamlink;

import java.io.File;
import java.nio.ByteBuffer;

/**
 * Handles frames alternately through the C API and the binding, and prints each pair of times. It
 * is in the binding's package to get the native endpoints.
 *
 * <p>Usage: FrameCostProbe SENDER_STATE_DIRECTORY RECEIVER_STATE_DIRECTORY PAIR_COUNT INTERVAL_US
 */
public final class FrameCostProbe {
  private static final ByteBuffer PAYLOAD = ByteBuffer.allocateDirect(80);
  private static final ByteBuffer DESTINATION = ByteBuffer.allocateDirect(Call.MAX_FRAME_SIZE);

  private FrameCostProbe() {}

  public static void main(String[] arguments) throws InterruptedException {
    System.loadLibrary("frame_cost_probe");
    long[][] pairs = new long[Integer.parseInt(arguments[2])][];
    long intervalUs = Long.parseLong(arguments[3]);
    try (Endpoint sender = openEndpoint(arguments[0]);
         Endpoint receiver = openEndpoint(arguments[1])) {
      waitForEvent(receiver, Event.Registered.class);
      Call outgoing = sender.openCall(receiver.getName());
      Call incoming = waitForEvent(receiver, Event.IncomingCall.class).call;
      for (int index = 0; index < pairs.length;) {
        waitForInterval(intervalUs);
        long cApiNs = sender.handle.apply(senderPointer
            -> receiver.handle.apply(receiverPointer
                -> measureCApiNs(senderPointer, outgoing.id, receiverPointer, incoming.id)));
        waitForInterval(intervalUs);
        long bindingNs = measureBindingNs(outgoing, receiver, incoming);
        if (cApiNs >= 0 && bindingNs >= 0) {
          pairs[index++] = new long[] {cApiNs, bindingNs};
        }
      }
    }
    for (long[] pair : pairs) {
      System.out.println(pair[0] + " " + pair[1]);
    }
  }

  /**
   * Takes a frame's event, receives the frame and sends the next. Returns -1 if none was queued.
   */
  private static long measureBindingNs(Call outgoing, Endpoint receiver, Call incoming) {
    PAYLOAD.clear();
    DESTINATION.clear();
    long startNs = System.nanoTime();
    boolean hasFrame = receiver.pollEvent() != null && incoming.pollFrame(DESTINATION) != null;
    outgoing.sendFrame(PAYLOAD);
    return hasFrame ? System.nanoTime() - startNs : -1;
  }

  private static native long measureCApiNs(
      long sender, long outgoing, long receiver, long incoming);

  /** Spins for less than 1 ms, which keeps the caches warm. */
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
