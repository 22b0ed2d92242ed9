package roamlink;

import java.io.IOException;
import org.jetbrains.annotations.NotNull;

/** Ties the sockets that the library creates for an added link to that link's network. */
public interface SocketBinder {
  /**
   * Receives each UDP or TCP socket before it is bound or connected. An exception is logged, and
   * the socket is not used.
   *
   * <p>It runs within {@link Endpoint#addLink} or on a thread that may carry media. It must not
   * block, use the endpoint or close {@code descriptor}.
   */
  void bindSocket(@NotNull String linkName, int descriptor) throws IOException;
}
