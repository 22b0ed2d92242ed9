package roamlink;

import org.jetbrains.annotations.NotNull;
import org.jetbrains.annotations.Nullable;

/** A call or a transfer. Two objects are equal if they denote the same one. */
public abstract class Session {
  final Handle handle;
  final long id;
  private final String kind;

  Session(String kind, Handle handle, long id) {
    this.kind = kind;
    this.handle = handle;
    this.id = id;
  }

  @Override
  public final boolean equals(@Nullable Object other) {
    if (!(other instanceof Session)) {
      return false;
    }
    Session session = (Session) other;
    return kind.equals(session.kind) && handle == session.handle && id == session.id;
  }

  @Override
  public final int hashCode() {
    return Long.hashCode(id);
  }

  @Override
  public final @NotNull String toString() {
    return kind + "(" + Long.toHexString(id) + ")";
  }
}
