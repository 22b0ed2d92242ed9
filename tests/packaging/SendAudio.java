import roamlink.AudioSession;
import roamlink.Endpoint;
import roamlink.EndpointOptions;

/** Sends a minute of silence to bob. */
public final class SendAudio {
  public static void main(String[] arguments) {
    try (Endpoint endpoint = Endpoint.open(new EndpointOptions());
         AudioSession session = new AudioSession(endpoint, 8_000)) {
      session.addCall(endpoint.openCall("bob"));
      session.writeSamples(new short[8_000 * 60]);
    }
  }
}
