import java.io.ByteArrayOutputStream;
import java.io.File;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import roamlink.Endpoint;
import roamlink.Event;
import roamlink.Transfer;
import roamlink.TransferFailure;
import roamlink.TransferStatus;

/** Files and streams. */
final class TransferCases extends Fixture {
  static void testFileArrivesUnderItsUnicodeName() throws Exception {
    File inbox = new File(outputDirectory, "inbox" + UNICODE_TEXT);
    Endpoint alice = openEndpoint("alice");
    Endpoint bob = openEndpoint("bob", options -> {
      options.receiveDirectory = inbox;
      options.refusedSenders.add("car*");
    });
    byte[] content = createContent();
    File file = Files.write(new File(outputDirectory, UNICODE_TEXT).toPath(), content).toFile();
    Transfer transfer = alice.sendFile("bob", file);
    Event.FileReceived received = waitForEvent(bob, Event.FileReceived.class);
    assertEquals(new File(inbox, UNICODE_TEXT).getPath(), received.path);
    assertEquals(content, Files.readAllBytes(new File(received.path).toPath()));
    assertEquals(transfer, waitForEvent(alice, Event.TransferCompleted.class).transfer);

    TransferStatus status = alice.listTransfers().get(0);
    assertEquals(Arrays.asList(transfer.getId(), TransferStatus.Direction.OUTGOING,
                     TransferStatus.State.COMPLETED, "bob", UNICODE_TEXT, file.length()),
        Arrays.asList(
            status.id, status.direction, status.state, status.peer, status.name, status.sizeBytes));
    transfer.confirm();
    alice.syncTransfers();
    assertTrue(alice.listTransfers().isEmpty());

    Endpoint carol = openEndpoint("carol");
    carol.sendFile("bob", file, "other");
    assertEquals(TransferFailure.REFUSED, waitForEvent(carol, Event.TransferFailed.class).reason);
  }

  static void testStreamArrivesWhole() throws Exception {
    Endpoint alice = openEndpoint("alice");
    Endpoint bob = openEndpoint("bob", options -> options.acceptsStreams = true);
    ByteBuffer content = ByteBuffer.wrap(createContent());
    Transfer outgoing = alice.openStream("bob", "log");
    waitForEvent(alice, Event.StreamWritable.class);
    waitUntil("the last write", () -> {
      outgoing.writeStream(content.position(), content);
      return !content.hasRemaining();
    });
    outgoing.finishStream();

    Event.IncomingStream incoming = waitForEvent(bob, Event.IncomingStream.class);
    assertEquals("log", incoming.name);
    ByteArrayOutputStream received = new ByteArrayOutputStream();
    Event.StreamData chunk;
    do {
      incoming.transfer.readStream(received.size(), 65_536);
      chunk = waitForEvent(bob, Event.StreamData.class);
      assertEquals((long) received.size(), chunk.offsetBytes);
      received.write(chunk.data);
    } while (!chunk.isEnd);
    assertEquals(content.array(), received.toByteArray());
  }

  static void testLongListAndCancellation() throws Exception {
    final int transferCount = 100;
    openEndpoint("bob").close();
    Endpoint alice = openEndpoint("alice");
    File file = Files.write(new File(outputDirectory, "file").toPath(), new byte[1]).toFile();
    for (int index = 0; index < transferCount; ++index) {
      alice.sendFile("bob", file, "name" + index);
    }
    List<TransferStatus> statuses = alice.listTransfers();
    assertEquals(transferCount, statuses.size());
    alice.getTransfer(statuses.get(0).id).cancel();
    assertEquals(TransferFailure.CANCELLED, waitForEvent(alice, Event.TransferFailed.class).reason);
  }

  private static byte[] createContent() {
    byte[] content = new byte[700_000];
    new Random(1).nextBytes(content);
    return content;
  }
}
