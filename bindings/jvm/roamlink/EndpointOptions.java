package roamlink;

import java.io.File;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jetbrains.annotations.NotNull;
import org.jetbrains.annotations.Nullable;

/** The settings of {@link Endpoint#open}. Zero selects the default of roamlink.h for a number. */
public final class EndpointOptions {
  /** Null means $ROAMLINK_STATE_DIR, else the XDG state directory. */
  public @Nullable File stateDirectory;
  /** Null refuses files. */
  public @Nullable File receiveDirectory;
  /** In bytes. */
  public long maxTransferSize;
  public boolean acceptsStreams;
  /** Shell patterns of the devices whose files and streams are accepted. Empty means all. */
  public @NotNull List<@NotNull String> allowedSenders = new ArrayList<>();
  public @NotNull List<@NotNull String> refusedSenders = new ArrayList<>();
  /** Each sender's quota within 14 days, as is the next field. */
  public int maxTransfersPerSender;
  public long maxBytesPerSender;
  /** False uses only the links of {@link Endpoint#addLink}, as an Android application must. */
  public boolean discoversLinks = true;
  /** Null leaves the sockets of added links to the routing table. */
  public @Nullable SocketBinder socketBinder;
  /** The UDP port of every discovered link. */
  public int port;
  /** Shell patterns, such as "lte*", of discovered links. File data avoids the metered ones. */
  public @NotNull List<@NotNull String> meteredLinks = new ArrayList<>();
  public @NotNull List<@NotNull String> excludedLinks = new ArrayList<>();
  public boolean usesTcpFallback = true;
  public boolean usesPortMapping = true;
  public boolean forwardsForNeighbors = true;
  public boolean forwardsFilesOverCellular;
  /** The limit of the forwarding for neighbors. */
  public int gatewayRateBitsPerSecond;

  long openEndpoint(long binderKey) {
    Conversion.checkUnsigned("maxTransferSize", maxTransferSize);
    Conversion.checkUnsigned("maxTransfersPerSender", maxTransfersPerSender);
    Conversion.checkUnsigned("maxBytesPerSender", maxBytesPerSender);
    Conversion.checkUnsigned("gatewayRateBitsPerSecond", gatewayRateBitsPerSecond);
    Conversion.checkRange("port", port, 0, 0xffff);
    return Native.openEndpoint(Objects.toString(stateDirectory, ""),
        Objects.toString(receiveDirectory, ""), maxTransferSize, acceptsStreams,
        Conversion.toArray(allowedSenders), Conversion.toArray(refusedSenders),
        maxTransfersPerSender, maxBytesPerSender, discoversLinks, port,
        Conversion.toArray(meteredLinks), Conversion.toArray(excludedLinks), usesTcpFallback,
        usesPortMapping, forwardsForNeighbors, forwardsFilesOverCellular, gatewayRateBitsPerSecond,
        binderKey);
  }
}
