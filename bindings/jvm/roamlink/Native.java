package roamlink;

import java.nio.ByteBuffer;
import java.util.ArrayList;

/** The functions of roamlink.h. A failure is a RoamlinkException, and a timeout is null. */
final class Native {
  static {
    System.loadLibrary("roamlink_jni");
  }

  private Native() {}

  static native String getVersion();
  static native long openEndpoint(String stateDirectory, String receiveDirectory,
      long maxTransferSize, boolean acceptsStreams, String[] allowedSenders,
      String[] refusedSenders, int maxTransfersPerSender, long maxBytesPerSender,
      boolean discoversLinks, int port, String[] meteredLinks, String[] excludedLinks,
      boolean usesTcpFallback, boolean usesPortMapping, boolean forwardsForNeighbors,
      boolean forwardsFilesOverCellular, int gatewayRateBitsPerSecond, long binderKey);
  static native void closeEndpoint(long endpoint);
  static native void freeEndpoint(long endpoint);
  static native String getDeviceName(long endpoint);
  static native int addLink(long endpoint, String name, String kind, String[] addresses,
      int[] sockets, int mtu, boolean isMetered);
  static native void removeLink(long endpoint, int link);
  static native void addPeerCandidate(long endpoint, String peer, String address);
  static native void setTimeReference(long endpoint, long unixTimeUs, long maxErrorUs);
  static native long startLookup(long endpoint, String peer);
  static native ArrayList<PathStatus> listPaths(long endpoint, String peer);

  static native long openCall(long endpoint, String[] peers, boolean isGroup, String label,
      String priority, long deadlineUs, int minBitrate, int maxBitrate);
  static native void sendFrame(long endpoint, long call, ByteBuffer payload, int offset, int size,
      long ageUs, boolean endsTalkspurt, byte[] fallbackPayload);
  static native Frame receiveFrame(
      long endpoint, long call, long timeoutUs, ByteBuffer destination, int offset);
  static native int getTargetBitrate(long endpoint, long call);
  static native void setCallDeadline(long endpoint, long call, long deadlineUs);
  static native CallStats getCallStats(long endpoint, long call);
  static native void closeCall(long endpoint, long call);
  static native void declineCall(long endpoint, long call);
  static native void rejectCallFormat(long endpoint, long call);
  static native void addMember(long endpoint, long call, String peer);
  static native void removeMember(long endpoint, long call, String peer);
  static native ArrayList<Member> listMembers(long endpoint, long call);

  static native long sendFile(long endpoint, String peer, String path, String name);
  static native void syncTransfers(long endpoint);
  static native void cancelTransfer(long endpoint, long transfer);
  static native void confirmTransfer(long endpoint, long transfer);
  static native long openStream(long endpoint, String peer, String name);
  static native int writeStream(long endpoint, long transfer, long offset, byte[] data);
  static native void finishStream(long endpoint, long transfer);
  static native void readStream(long endpoint, long transfer, long offset, int maxSize);
  static native ArrayList<TransferStatus> listTransfers(long endpoint);

  static native Event waitEvent(long endpoint, Endpoint owner, long timeoutUs);
  static native int getEventDescriptor(long endpoint);
}
