import java.io.File;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.logging.Level;
import java.util.logging.Logger;
import roamlink.AudioSession;
import roamlink.Call;
import roamlink.CallOptions;
import roamlink.Endpoint;
import roamlink.EndpointOptions;
import roamlink.ErrorCode;
import roamlink.Event;
import roamlink.Frame;
import roamlink.FrameOptions;
import roamlink.LinkKind;
import roamlink.LinkOptions;
import roamlink.RoamlinkException;

/** Lifetimes, threads, links, lookups and errors. */
final class EndpointCases extends Fixture {
  static void testConcurrentClosesEndEveryThread() throws Exception {
    openEndpoint("bob");
    for (int round = 0; round < 5; ++round) {
      Endpoint alice = openEndpoint("alice");
      Call call = alice.openCall("bob");
      AudioSession session = new AudioSession(alice, 8_000);
      FutureTask<Frame> receiver = startThread(
          () -> call.receiveFrame(ByteBuffer.allocate(Call.MAX_FRAME_SIZE), Duration.ofDays(1)));
      List<FutureTask<ErrorCode>> users = Arrays.asList(repeatUntilFailure(alice::waitEvent),
          repeatUntilFailure(() -> alice.listPaths("bob")),
          repeatUntilFailure(alice::getEventDescriptor), repeatUntilFailure(session::listSpeakers));
      Thread.sleep(10 * round);
      Callable<Void> closeAll = () -> {
        alice.close();
        session.close();
        call.close();
        return null;
      };
      FutureTask<Void> closer = startThread(closeAll);
      closeAll.call();
      getResult(closer);
      assertEquals(null, getResult(receiver));
      for (FutureTask<ErrorCode> user : users) {
        assertEquals(ErrorCode.CLOSED, getResult(user));
      }
      assertFails(ErrorCode.CLOSED, "endpoint", () -> alice.openCall("bob"));
      assertEquals("alice", alice.getName());
    }
  }

  static void testInterruptEndsWait() throws Exception {
    EndpointOptions options = createOptions("alice");
    options.discoversLinks = false;
    Endpoint alice = Endpoint.open(options);
    assertEquals(null, alice.waitEvent(Duration.ofMillis(250)));
    assertEquals(null, alice.waitEvent(Duration.ofSeconds(Long.MIN_VALUE)));
    Thread waiter = Thread.currentThread();
    startThread(() -> {
      Thread.sleep(50);
      waiter.interrupt();
      return null;
    });
    try {
      throw new AssertionError("expected an interrupt, got " + alice.waitEvent());
    } catch (InterruptedException expected) {
      assertEquals(null, alice.pollEvent());
    }
  }

  static void testLogHandlerMayCloseTheEndpoint() throws Exception {
    EndpointOptions options = createOptions("alice");
    options.discoversLinks = false;
    Endpoint alice = Endpoint.open(options);
    Logger logger = Logger.getLogger("roamlink");
    logger.setLevel(Level.ALL);
    logger.setFilter(record -> {
      alice.close();
      throw new IllegalStateException("an exception of the application");
    });
    FutureTask<ErrorCode> waiter = repeatUntilFailure(alice::waitEvent);
    FutureTask<ErrorCode> adder = repeatUntilFailure(() -> {
      alice.addLink(createLoopbackLink());
      Thread.sleep(100);
      return null;
    });
    assertEquals(ErrorCode.CLOSED, getResult(waiter));
    assertEquals(ErrorCode.CLOSED, getResult(adder));
  }

  static void testAddedLinkRegistersAndIsFound() throws Exception {
    EndpointOptions options = createOptions("alice");
    options.discoversLinks = false;
    Endpoint alice = Endpoint.open(options);
    alice.addLink(createLoopbackLink());
    alice.addLink(createLoopbackLink());
    waitForEvent(alice, Event.Registered.class);
    alice.setTimeReference(Instant.now(), Duration.ofSeconds(1));

    Endpoint bob = openEndpoint("bob");
    long lookupId = bob.startLookup("alice");
    Event.LookupCompleted lookup = waitForEvent(bob, Event.LookupCompleted.class);
    assertEquals(Arrays.asList(lookupId, "alice", null),
        Arrays.asList(lookup.lookupId, lookup.peer, lookup.error));
    assertTrue(lookup.candidates.get(0).address.startsWith("127.0.0.1:"));
    bob.startLookup("nobody");
    assertEquals(ErrorCode.NOT_FOUND, waitForEvent(bob, Event.LookupCompleted.class).error);

    alice.addPeerCandidate("bob", new InetSocketAddress("::1", 9));
    alice.openCall("bob");
    waitForEvent(alice, Event.CallConnected.class);
    assertEquals("loopback", alice.listPaths("bob").get(0).link);
    alice.removeLink("loopback");
    alice.removeLink("loopback");
    waitForEvent(alice, Event.CallHeld.class);
    alice.addLink(createLoopbackLink());
    waitForEvent(alice, Event.CallResumed.class);
  }

  static void testSocketBinderDecidesOnEachSocket() throws Exception {
    List<String> linkNames = new CopyOnWriteArrayList<>();
    EndpointOptions options = createOptions("alice");
    options.discoversLinks = false;
    options.socketBinder = (linkName, descriptor) -> {
      assertTrue(Files.readSymbolicLink(new File("/proc/self/fd/" + descriptor).toPath())
                     .toString()
                     .startsWith("socket:"));
      linkNames.add(linkName);
      if (!linkName.equals("loopback")) {
        throw new IOException("the network is gone");
      }
    };
    Endpoint alice = Endpoint.open(options);
    LinkOptions lost = new LinkOptions("lost", LinkKind.WIFI);
    lost.addresses = createLoopbackLink().addresses;
    assertThrows(RoamlinkException.class, () -> alice.addLink(lost));
    alice.addLink(createLoopbackLink());
    waitForEvent(alice, Event.Registered.class);
    assertEquals(Arrays.asList("lost", "loopback"), new ArrayList<>(linkNames).subList(0, 2));
  }

  static void testBadArgumentsGetClearErrors() throws Exception {
    final ErrorCode invalid = ErrorCode.INVALID_ARGUMENT;
    assertFails(
        ErrorCode.NOT_FOUND, UNICODE_TEXT, () -> Endpoint.open(createOptions(UNICODE_TEXT)));
    EndpointOptions options = createOptions("alice");
    options.port = 65_536;
    assertFails(invalid, "port must be from 0 to 65535, got 65536", () -> Endpoint.open(options));

    openEndpoint("bob");
    Endpoint alice = openEndpoint("alice");
    assertFails(invalid, "NUL", () -> alice.openCall("bob\0by"));
    assertFails(invalid, "surrogate", () -> alice.sendFile("bob", new File("\ud83d")));
    assertThrows(NullPointerException.class, () -> alice.listPaths(null));
    assertThrows(NullPointerException.class,
        () -> alice.openGroupCall(Arrays.asList("bob", null), new CallOptions()));
    assertFails(invalid, "unresolved",
        () -> alice.addPeerCandidate("bob", InetSocketAddress.createUnresolved("host", 1)));
    assertFails(invalid, "", () -> alice.setTimeReference(Instant.now(), Duration.ofSeconds(-1)));
    LinkOptions link = new LinkOptions("stdin", LinkKind.WIRED);
    link.socketDescriptors = new int[] {0};
    assertFails(ErrorCode.IO_ERROR, "non-socket", () -> alice.addLink(link));
    CallOptions callOptions = new CallOptions();
    callOptions.deadline = Duration.ZERO;
    assertFails(invalid, "deadline", () -> alice.openCall("bob", callOptions));

    Call call = alice.openCall("bob");
    ByteBuffer large = ByteBuffer.allocateDirect(Call.MAX_FRAME_SIZE + 1);
    assertFails(ErrorCode.LIMIT_EXCEEDED, "size 961", () -> call.sendFrame(large));
    assertEquals(0, large.position());
    FrameOptions frameOptions = new FrameOptions();
    frameOptions.fallbackPayload = new byte[Call.MAX_FRAME_SIZE + 1];
    assertFails(ErrorCode.LIMIT_EXCEEDED, "size 961",
        () -> call.sendFrame(ByteBuffer.allocate(1), frameOptions));
    assertFails(invalid, "writable", () -> call.pollFrame(large.asReadOnlyBuffer()));
    assertFails(invalid, "960 bytes", () -> call.pollFrame(ByteBuffer.allocateDirect(959)));
    assertFails(invalid, "deadline", () -> call.setDeadline(Duration.ofDays(1)));
    assertFails(invalid, "sampleRate", () -> new AudioSession(alice, 100));
  }

  private static LinkOptions createLoopbackLink() {
    LinkOptions link = new LinkOptions("loopback", LinkKind.WIRED);
    link.addresses.add(new InetSocketAddress("127.0.0.1", 0));
    return link;
  }
}
