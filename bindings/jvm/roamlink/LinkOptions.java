package roamlink;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jetbrains.annotations.NotNull;

/** One network of the device, for {@link Endpoint#addLink}. */
public final class LinkOptions {
  public final @NotNull String name;
  public final @NotNull LinkKind kind;
  /**
   * At most one per address family. Without sockets, the library binds them; port 0 selects a free
   * port.
   */
  public @NotNull List<@NotNull InetSocketAddress> addresses = new ArrayList<>();
  /** Bound, unconnected UDP sockets, at most one per address family. They are duplicated. */
  public @NotNull int[] socketDescriptors = {};
  /** Zero means 1500. */
  public int mtu;
  /** File data avoids a metered link. */
  public boolean isMetered;

  public LinkOptions(@NotNull String name, @NotNull LinkKind kind) {
    this.name = name;
    this.kind = kind;
  }

  int addLink(long endpoint) {
    Conversion.checkRange("mtu", mtu, 0, 0xffff);
    String[] texts = addresses.stream().map(Conversion::formatAddress).toArray(String[] ::new);
    return Native.addLink(endpoint, name, Conversion.formatName(kind), texts,
        Objects.requireNonNull(socketDescriptors, "socketDescriptors"), mtu, isMetered);
  }
}
