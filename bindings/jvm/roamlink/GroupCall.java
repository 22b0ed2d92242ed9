package roamlink;

import java.util.List;
import org.jetbrains.annotations.NotNull;

/** A call among up to 64 devices. The member list of its owner applies to all. */
public final class GroupCall extends Call {
  GroupCall(Handle handle, long id) {
    super(handle, id);
  }

  public void addMember(@NotNull String peer) {
    handle.run(pointer -> Native.addMember(pointer, id, peer));
  }

  /** {@code peer} can decrypt no later frame of this device. */
  public void removeMember(@NotNull String peer) {
    handle.run(pointer -> Native.removeMember(pointer, id, peer));
  }

  /** Returns the other members. */
  public @NotNull List<@NotNull Member> listMembers() {
    return handle.apply(pointer -> Native.listMembers(pointer, id));
  }
}
