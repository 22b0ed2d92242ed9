import java.io.BufferedReader;
import java.io.DataInputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.Scanner;
import roamlink.AudioSession;
import roamlink.Endpoint;
import roamlink.EndpointOptions;
import roamlink.Event;
import roamlink.LinkKind;
import roamlink.LinkOptions;

/**
 * A telephone that is told of its networks, as an Android application is. It answers every call.
 * Its sound devices are those of PulseAudio or PipeWire.
 *
 * <p>Each line of stdin stands for a method of Android's NetworkCallback, or for the user:
 * "available NAME KIND IP", "lost NAME" or "call PEER". The end of stdin ends the program.
 */
public final class NetworkHandover {
  private static final int SAMPLE_RATE = 48_000;
  private static final int BLOCK_SAMPLE_COUNT = SAMPLE_RATE / 100;

  private final Endpoint endpoint;
  private final AudioSession session;
  private volatile boolean isRunning = true;

  private NetworkHandover(Endpoint endpoint, AudioSession session) {
    this.endpoint = endpoint;
    this.session = session;
  }

  public static void main(String[] arguments) throws IOException {
    EndpointOptions options = new EndpointOptions();
    options.discoversLinks = false;
    // On Android, also set options.socketBinder; see docs/jvm.md.
    try (Endpoint endpoint = Endpoint.open(options);
         AudioSession session = new AudioSession(endpoint, SAMPLE_RATE)) {
      NetworkHandover telephone = new NetworkHandover(endpoint, session);
      Thread callbackThread = new Thread(telephone::readCommands);
      callbackThread.setDaemon(true);
      callbackThread.start();
      telephone.transferAudio();
    }
  }

  /** Android repeats this callback when the addresses change, which replaces the link. */
  private void onLinkPropertiesChanged(String network, LinkKind kind, String address) {
    LinkOptions link = new LinkOptions(network, kind);
    link.addresses.add(new InetSocketAddress(address, 0));
    link.isMetered = kind == LinkKind.CELLULAR;
    endpoint.addLink(link);
  }

  private void onLost(String network) {
    endpoint.removeLink(network);
  }

  private void readCommands() {
    try (BufferedReader reader =
             new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8))) {
      reader.lines().forEach(line -> runCommand(line.trim().split("\\s+")));
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    } finally {
      isRunning = false;
    }
  }

  private void runCommand(String[] words) {
    if (words[0].equals("available") && words.length == 4) {
      onLinkPropertiesChanged(
          words[1], LinkKind.valueOf(words[2].toUpperCase(Locale.ROOT)), words[3]);
    } else if (words[0].equals("lost") && words.length == 2) {
      onLost(words[1]);
    } else if (words[0].equals("call") && words.length == 2) {
      session.addCall(endpoint.openCall(words[1], AudioSession.createCallOptions()));
    } else {
      System.err.println("expected 'available NAME KIND IP', 'lost NAME' or 'call PEER'");
    }
  }

  /** The microphone sets the pace. On Android, use AudioRecord and AudioTrack. */
  private void transferAudio() throws IOException {
    short[] samples = new short[BLOCK_SAMPLE_COUNT];
    ByteBuffer bytes =
        ByteBuffer.allocate(samples.length * Short.BYTES).order(ByteOrder.nativeOrder());
    Process player = startSoundDevice("echo $$; exec pacat"); // Java 8 has no Process.pid.
    int playerId = new Scanner(player.getInputStream(), "US-ASCII").nextInt();
    try (DataInputStream microphone =
             new DataInputStream(startSoundDevice("exec parec").getInputStream());
         OutputStream speaker = player.getOutputStream();
         InputStream speakerBacklog = new FileInputStream("/proc/" + playerId + "/fd/0")) {
      while (isRunning) {
        microphone.readFully(bytes.array());
        bytes.asShortBuffer().get(samples);
        session.writeSamples(samples);
        session.readSamples(samples);
        // After a stall of either device, a backlog in the pipe would delay the rest of the call.
        if (speakerBacklog.available() < 2 * bytes.capacity()) {
          bytes.asShortBuffer().put(samples);
          speaker.write(bytes.array());
          speaker.flush();
        }
        handleEvents();
      }
    }
  }

  private void handleEvents() {
    for (Event event = endpoint.pollEvent(); event != null; event = endpoint.pollEvent()) {
      if (event instanceof Event.IncomingCall) {
        session.addCall(((Event.IncomingCall) event).call);
      }
      if (!(event instanceof Event.FrameReady)) {
        System.out.println(event);
      }
    }
  }

  private static Process startSoundDevice(String shellCommand) throws IOException {
    String format = " --raw --format=s16ne --channels=1 --latency-msec=10 --rate=" + SAMPLE_RATE;
    return new ProcessBuilder("sh", "-c", shellCommand + format)
        .redirectError(ProcessBuilder.Redirect.INHERIT)
        .start();
  }
}
