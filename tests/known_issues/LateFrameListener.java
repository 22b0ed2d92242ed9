import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.LinkedList;
import java.util.List;
import roamlink.Call;
import roamlink.Endpoint;
import roamlink.EndpointOptions;
import roamlink.Event;
import roamlink.Frame;

/** Prints the true age of each frame of one call, while another thread collects garbage. */
public final class LateFrameListener {
  private static final int LIVE_OBJECT_COUNT = 6_000_000;
  private static final List<Object> LIVE_OBJECTS = new LinkedList<>();

  /** The argument is "wait" for receiveFrame, or "poll" for pollFrame after each FrameReady. */
  public static void main(String[] arguments) throws InterruptedException {
    for (int index = 0; index < LIVE_OBJECT_COUNT; ++index) {
      LIVE_OBJECTS.add(new Object());
    }
    try (Endpoint endpoint = Endpoint.open(new EndpointOptions())) {
      while (!(endpoint.waitEvent() instanceof Event.Registered)) {
      }
      System.out.println("{\"event\": \"registered\"}");
      Event event = endpoint.waitEvent();
      while (!(event instanceof Event.IncomingCall)) {
        event = endpoint.waitEvent();
      }
      Call call = ((Event.IncomingCall) event).call;
      new Thread(LateFrameListener::collectGarbage).start();
      boolean isPolling = arguments[0].equals("poll");
      ByteBuffer buffer = ByteBuffer.allocateDirect(Call.MAX_FRAME_SIZE);
      while (true) {
        buffer.clear();
        Frame frame =
            isPolling ? call.pollFrame(buffer) : call.receiveFrame(buffer, Duration.ofSeconds(1));
        long receiveTimeNs = System.nanoTime();
        if (frame != null) {
          System.out.println("{\"event\": \"frame\", \"reported_age_ms\": " + frame.age.toMillis()
              + ", \"true_age_ms\": " + (receiveTimeNs - buffer.getLong(0)) / 1_000_000 + "}");
        } else if (isPolling) {
          endpoint.waitEvent();
        }
      }
    }
  }

  private static void collectGarbage() {
    try {
      for (int index = 0; index < 6; ++index) {
        Thread.sleep(700);
        System.gc();
      }
      Thread.sleep(500);
      System.out.println("{\"event\": \"finished\"}");
    } catch (InterruptedException error) {
      throw new IllegalStateException(error);
    }
  }
}
