import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import roamlink.AudioSession;
import roamlink.Call;
import roamlink.CallOptions;
import roamlink.CandidateKind;
import roamlink.CloseReason;
import roamlink.Endpoint;
import roamlink.ErrorCode;
import roamlink.Event;
import roamlink.Frame;
import roamlink.FrameOptions;
import roamlink.GroupCall;
import roamlink.Member;
import roamlink.PathStatus;
import roamlink.Priority;
import roamlink.Speaker;

/** Calls, group calls and audio. */
final class CallCases extends Fixture {
  static void testFramesCrossInEveryKindOfBuffer() throws Exception {
    Endpoint alice = openEndpoint("alice");
    Endpoint bob = openEndpoint("bob");
    CallOptions options = relaxDeadline(new CallOptions());
    options.label = UNICODE_TEXT;
    options.priority = Priority.HIGH;
    options.minBitrate = 100_000;
    options.maxBitrate = 384_000;
    Call call = alice.openCall("bob", options);
    Event.IncomingCall incoming = waitForEvent(bob, Event.IncomingCall.class);
    assertEquals(Arrays.asList("alice", UNICODE_TEXT, Priority.HIGH, options.deadline, 100_000,
                     384_000, false),
        Arrays.asList(incoming.peer, incoming.label, incoming.priority, incoming.deadline,
            incoming.minBitrate, incoming.maxBitrate, incoming.isGroup));
    assertEquals(call, waitForEvent(alice, Event.CallConnected.class).call);
    assertTrue(call.getTargetBitrate() >= options.minBitrate);

    Random random = new Random(1);
    for (int size : new int[] {1, 80, Call.MAX_FRAME_SIZE}) {
      for (boolean isDirect : new boolean[] {false, true}) {
        byte[] payload = new byte[size];
        random.nextBytes(payload);
        Frame frame = deliverFrame(call, incoming.call, payload, isDirect);
        assertEquals(Arrays.asList(size, true, false, null, options.deadline),
            Arrays.asList(
                frame.size, frame.endsTalkspurt, frame.isFallback, frame.speaker, frame.deadline));
        assertTrue(frame.age.toMillis() >= 200);
      }
    }
    assertTrue(incoming.call.getStats().deliveredFrameCount >= 6);
    assertEquals(0L, call.getStats().deliveredFrameCount);
    waitUntil("an active path",
        ()
            -> alice.listPaths("bob").stream().anyMatch(
                path -> path.role == PathStatus.Role.ACTIVE && path.kind != CandidateKind.UNKNOWN));

    call.close();
    call.close();
    assertEquals(CloseReason.PEER_CLOSE, waitForEvent(bob, Event.CallClosed.class).reason);
    assertEquals(
        null, call.receiveFrame(ByteBuffer.allocate(Call.MAX_FRAME_SIZE), Duration.ofDays(1)));
  }

  static void testCalleeEndsCallWithReason() throws Exception {
    Endpoint alice = openEndpoint("alice");
    Endpoint bob = openEndpoint("bob");
    alice.openCall("bob");
    waitForEvent(bob, Event.IncomingCall.class).call.decline();
    assertEquals(CloseReason.DECLINED, waitForEvent(alice, Event.CallClosed.class).reason);
    alice.openCall("bob");
    waitForEvent(bob, Event.IncomingCall.class).call.rejectFormat();
    assertEquals(
        CloseReason.UNSUPPORTED_FORMAT, waitForEvent(alice, Event.CallClosed.class).reason);
  }

  static void testGroupCallFollowsItsMemberList() throws Exception {
    Endpoint alice = openEndpoint("alice");
    Endpoint bob = openEndpoint("bob");
    Endpoint carol = openEndpoint("carol");
    GroupCall group = alice.openGroupCall(Arrays.asList("bob"), relaxDeadline(new CallOptions()));
    Event.IncomingCall invitation = waitForEvent(bob, Event.IncomingCall.class);
    assertTrue(invitation.isGroup);
    assertEquals("bob", waitForEvent(alice, Event.GroupMember.class).member.name);
    group.addMember("carol");
    Call listener = waitForEvent(carol, Event.IncomingCall.class).call;
    assertEquals("bob", deliverFrame(invitation.call, listener, new byte[] {7}, true).speaker);
    waitUntil("two connected members",
        ()
            -> listener.asGroupCall()
                   .listMembers()
                   .stream()
                   .filter(
                       member -> member.state == Member.State.CONNECTED && member.reason == null)
                   .count()
            == 2);
    group.removeMember("carol");
    assertEquals(listener, waitForEvent(carol, Event.CallClosed.class).call);
  }

  static void testAudioReachesThePeerUntilTheSessionCloses() throws Exception {
    final int sampleRate = 16_000;
    Endpoint alice = openEndpoint("alice");
    Endpoint bob = openEndpoint("bob");
    AudioSession talker = new AudioSession(alice, sampleRate);
    AudioSession listener = new AudioSession(bob, sampleRate);
    Call outgoing = alice.openCall("bob", relaxDeadline(AudioSession.createCallOptions()));
    talker.addCall(outgoing);
    Call incoming = waitForEvent(bob, Event.IncomingCall.class).call;
    listener.addCall(incoming, true);
    assertFails(ErrorCode.INVALID_ARGUMENT, "another endpoint", () -> listener.addCall(outgoing));
    assertFails(
        ErrorCode.INVALID_ARGUMENT, "count", () -> listener.readSamples(new short[9], 5, 5));

    short[] recording = new short[sampleRate * 300];
    for (int index = 0; index < recording.length; ++index) {
      recording[index] = (short) (10_000 * Math.sin(2 * Math.PI * 440 * index / sampleRate));
    }
    FutureTask<ErrorCode> writer = repeatUntilFailure(() -> {
      talker.writeSamples(recording);
      throw new AssertionError("the recording was not sent in real time");
    });
    Speaker speaker =
        waitUntil("a speaker", () -> listener.listSpeakers().stream().findAny().orElse(null));
    assertEquals(incoming.getId(), speaker.callId);
    short[] block = new short[161];
    waitUntil("the tone", () -> {
      listener.readSamples(block, 1, 160);
      return IntStream.range(0, block.length).anyMatch(index -> block[index] > 5_000);
    });
    assertEquals((short) 0, block[0]);

    talker.endTalkspurt();
    talker.close();
    assertEquals(ErrorCode.CLOSED, getResult(writer));
    listener.removeCall(incoming);
    bob.close();
    listener.readSamples(block);
    listener.close();
    listener.close();
    assertFails(ErrorCode.CLOSED, "audio session", () -> listener.readSamples(block));
    assertFails(ErrorCode.CLOSED, "endpoint", () -> new AudioSession(bob, sampleRate));
  }

  /** Repeats {@code payload} until it arrives. Both buffers have an offset and a position. */
  private static Frame deliverFrame(Call sender, Call receiver, byte[] payload, boolean isDirect)
      throws Exception {
    FrameOptions options = new FrameOptions();
    options.endsTalkspurt = true;
    options.age = Duration.ofMillis(200);
    return waitUntil("a frame", () -> {
      ByteBuffer source = allocateBuffer(isDirect);
      ByteBuffer view = source.asReadOnlyBuffer();
      view.limit(source.put(payload).position());
      sender.sendFrame(view, options);
      assertEquals(0, view.remaining());

      ByteBuffer destination = allocateBuffer(isDirect);
      destination.mark();
      Frame frame = receiver.receiveFrame(destination, Duration.ofMillis(100));
      destination.limit(destination.position()).reset();
      return destination.equals(ByteBuffer.wrap(payload)) ? frame : null;
    });
  }

  private static ByteBuffer allocateBuffer(boolean isDirect) {
    ByteBuffer buffer = isDirect ? ByteBuffer.allocateDirect(1024) : ByteBuffer.allocate(1024);
    return buffer.put(new byte[3]).slice().put(new byte[5]);
  }
}
